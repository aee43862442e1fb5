// What the ranking must see in a tree with splits, whose leaves are small and differ in tier.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "image/score/ranking.h"
#include "image/score/test_volume.h"

namespace dlvr {
namespace {

constexpr int kEdge = 16;

// Its values ripple by `height` about `middle`.
Summary rippling(float middle, float height) {
  const auto field = [=](int x, int y, int z) { return middle + height * std::sin(0.9F * x) * std::sin(0.7F * y + z); };
  return summarize_field({{kEdge, kEdge, kEdge}, kEdge}, field).front();
}

View parallel_view(const Vec3& target, const Vec3& from, double height) {
  const Transfer transfer{Scale::linear, kEdge, {{0, {1, 0, 0}, 0}, {1, {1, 1, 0}, 1}, {100, {1, 1, 1}, 400}}};
  return {1024, 1024, {target + from, target, {{0, 1, 0}}, Lens::orthographic, height}, transfer};
}

TEST(RankingOfLeaves, ACoarseLevelErrsByWhatItTakesInFromFinerNeighbours) {
  for (const auto& [split, coarse] : {std::pair("0100000000", 0U), std::pair("1000000000", 8U)}) {
    const BlockTree tree = BlockTree::parse({{2 * kEdge, kEdge, kEdge}, kEdge}, split);
    const auto error_beside = [&, coarse = coarse](const Summary& fine) {
      std::vector summaries(tree.leaf_count(), fine);
      summaries[coarse] = rippling(0.001F, 0.0005F);
      const Ranking ranking = Ranker(tree, summaries).rank(parallel_view({{16, 8, 8}}, {{0, 0, 100}}, 40));
      return std::ranges::find(ranking, coarse, &RankedBlock::id)->error[kCoarsest];
    };
    EXPECT_GT(error_beside(rippling(1, 1)), 10 * error_beside(rippling(0.5F, 0.0005F))) << split;
  }
}

// The slats are opaque, and rays lean so that every leaf behind them shows in part. The survey meets each about once.
TEST(RankingOfLeaves, ALeafThatShowsThroughAGapCountsWhereverTheSurveysRaysFall) {
  constexpr int kRoots = 32, kSide = kRoots * kEdge;
  std::string split;
  for (int root = 0; root < kRoots * kRoots; ++root) split += "100000000";
  const BlockTree tree = BlockTree::parse({{kSide, kSide, kEdge}, kEdge}, split);
  const Summary slat = rippling(90, 1), gap = rippling(-2, 1), behind = rippling(0.5F, 0.5F);
  std::vector<Summary> summaries;
  for (BlockId id = 0; id < tree.leaf_count(); ++id) {
    const Index3 at = tree.leaf(id).at;
    summaries.push_back(at[2] == 0 ? behind : at[0] % 2 ? gap : slat);
  }
  const View view = parallel_view({{kSide / 2.0, kSide / 2.0, 8}}, {{400, 0, 1000}}, 1.1 * kSide);
  std::vector<float> weights;
  for (const RankedBlock& block : Ranker(tree, summaries).rank(view)) {
    if (tree.leaf(block.id).at[2] == 0) weights.push_back(block.weight);
  }
  ASSERT_EQ(weights.size(), 4 * kRoots * kRoots);
  std::ranges::sort(weights);
  EXPECT_GT(weights[weights.size() / 5], 0.05 * weights[weights.size() * 9 / 10]);
}

}  // namespace
}  // namespace dlvr
