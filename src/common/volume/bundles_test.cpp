#include "common/volume/bundles.h"

#include <gmock/gmock.h>

#include <set>

namespace dlvr {
namespace {

TEST(Bundles, HoldEachPartInTheVolumeOnce) {
  for (const Geometry& geometry : {Geometry{{128, 128, 128}, 128}, Geometry{{700, 300, 64}, 128},
                                   Geometry{{1, 1, 9000}, 128}, Geometry{{2000, 1900, 2100}, 128}}) {
    const BlockTree tree(geometry);
    const Bundles bundles(tree);
    std::multiset<std::pair<BlockId, int>> parts, bundled;
    tree.for_each_leaf([&](BlockId id, const TreeBox& leaf) {
      for (const TreeBox& part : tree.octants(leaf)) parts.emplace(id, part.octant_number());
    });
    for (const BlockId bundle : bundles.all()) {
      const std::vector<BlockId> blocks = bundles.blocks_in(bundle);
      EXPECT_THAT(blocks.size(), testing::AllOf(testing::Gt(0), testing::Le(Bundles::kMostParts)));
      for (const BlockId block : blocks) {
        bundled.emplace(block, Bundles::octant_of(bundle));
        EXPECT_EQ(bundles.bundle_of(block, Bundles::octant_of(bundle)), bundle);
      }
    }
    EXPECT_EQ(bundled, parts);
  }
}

TEST(Bundles, AreFewAtFullSizeAndKeepNeighboursApart) {
  const BlockTree tree(Geometry{{8192, 8192, 8192}, 256});
  const Bundles bundles(tree);
  EXPECT_LT(bundles.all().size(), 8400);
  std::set<BlockId> seen;
  tree.for_each_leaf_in(0, {{9, 9, 9}, {13, 13, 13}}, [&](BlockId id, const TreeBox& /*leaf*/) {
    for (int octant = 0; octant < 8; ++octant) seen.insert(bundles.bundle_of(id, octant));
  });
  EXPECT_EQ(seen.size(), 8 * 64);
}

}  // namespace
}  // namespace dlvr
