#include "tools/source/star.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "common/base/fault.h"

namespace dlvr {
namespace {

constexpr Geometry kGrid{{64, 64, 50}, 16};

TEST(Star, SpreadsItsLeavesOverItsTiersAndMovesThemWithTime) {
  const LeafTree tree = star_tree(kGrid, 0, 8, 3000);
  EXPECT_LE(tree.leaf_count(), 3000);
  EXPECT_GT(tree.leaf_count(), 2990);
  std::array<int, 8> by_tier{};
  for (BlockId id = 0; id < tree.leaf_count(); ++id) ++by_tier.at(tree.leaf(id).tier);
  for (int tier = 1; tier < 8; ++tier) EXPECT_GT(by_tier[tier], 200) << tier;
  EXPECT_NE(star_tree(kGrid, 1, 8, 3000).split(), tree.split());
}

TEST(Star, RefusesTiersThatItCannotReach) {
  EXPECT_EQ(star_tree(kGrid, 0, 25, 300).finest_tier(), 24);
  EXPECT_THROW(star_tree(kGrid, 0, 26, 300), Fault);
  EXPECT_THROW(star_tree(kGrid, 0, 25, 200), Fault);
  EXPECT_THROW(star_tree(kGrid, 0, 1, 63), Fault);
}

TEST(Star, IsDensestInItsFinestTierAndHasTheSameBitsOnEveryProcessor) {
  const LeafTree tree = star_tree({{16, 16, 1}, 16}, 3, 20, 100);
  const auto leaves = [&] {
    const std::unique_ptr<VolumeSource> star = make_star(tree, 3, 1, 1e9);
    std::vector<std::vector<float>> values(tree.leaf_count());
    for (BlockId id = 0; id < tree.leaf_count(); ++id)
      values[id] = read_voxels(*star, tree.voxels_of(tree.leaf(id)), tree.leaf(id).tier).values;
    return values;
  };
  const auto best = leaves();
  const auto densest = std::ranges::max_element(best, {}, [](const auto& leaf) { return std::ranges::max(leaf); });
  EXPECT_EQ(tree.leaf(densest - best.begin()).tier, 19);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_EQ(leaves(), best) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace dlvr
