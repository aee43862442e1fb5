#include "catalog/records/packed_tree.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

std::string full(int tiers) {
  if (tiers == 0) return "0";
  std::string split = "1";
  for (int child = 0; child < 8; ++child) split += full(tiers - 1);
  return split;
}

const Geometry kOneBlock{.shape = {16, 16, 16}, .block = 16};

// Trees that share their memory have their bits at one address.
const char* memory_of(const BlockTree& tree) { return tree.packed().data(); }

TEST(PackedTree, GivesItsTreeBackOnItsOwnGeometry) {
  Geometry moved = kOneBlock;
  moved.origin = {{1, 2, 3}};
  for (const BlockTree& tree :
       {BlockTree(kOneBlock), BlockTree::parse(kOneBlock, full(2)), BlockTree::parse(moved, full(2))}) {
    const PackedTree packed(tree);
    EXPECT_EQ(packed.unpacked(), tree);
    EXPECT_EQ(packed.leaf_count(), tree.leaf_count());
    EXPECT_EQ(packed.finest_geometry(), tree.geometry(tree.finest_tier()));
  }
}

TEST(PackedTree, RemembersOnlyTheLatestTrees) {
  const PackedTree first(BlockTree::parse(kOneBlock, full(3)));
  const BlockTree kept = first.unpacked();
  EXPECT_EQ(memory_of(PackedTree(kept).unpacked()), memory_of(kept));

  const BlockTree large = BlockTree::parse(kOneBlock, full(6));
  for (size_t leaves = 0; leaves <= PackedTree::kMostUnpackedLeaves;) {
    leaves += PackedTree(large.moved_to({{static_cast<double>(leaves), 0, 0}})).unpacked().leaf_count();
  }
  EXPECT_EQ(first.unpacked(), kept);
  EXPECT_NE(memory_of(first.unpacked()), memory_of(kept));
}

}  // namespace
}  // namespace dlvr
