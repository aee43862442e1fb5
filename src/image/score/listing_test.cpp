#include "image/score/listing.h"

#include <gtest/gtest.h>

#include <set>

#include "common/view/stripe.h"
#include "common/volume/test_trees.h"
#include "image/score/ranking.h"
#include "image/score/test_volume.h"

namespace dlvr {
namespace {

const Transfer kFog{Scale::linear, 64, {{-2, {0, 0, 1}, 0.1}, {2, {1, 1, 0}, 1}}};

float ripples(int x, int y, int z) { return std::sin(0.9f * x) * std::sin(0.7f * y + 0.3f * z) + 0.01f * z; }

Summary rippled_summary() { return summarize_field({{16, 16, 16}, 16}, ripples).front(); }

// The rows in which a pixel's ray meets the box.
std::set<int> rows_meeting(const Box& box, const View& view) {
  const CameraAxes axes(view.camera);
  const bool perspective = view.camera.lens == Lens::perspective;
  std::set<int> rows;
  for (int pixel = 0; pixel < view.width * view.height; ++pixel) {
    const int row = pixel / view.width;
    const double x = (2 * (pixel % view.width) + 1.0 - view.width) / view.height, y = 1 - (2 * row + 1.0) / view.height;
    const Vec3 offset = axes.half_height * (x * axes.right + y * axes.up);
    const Vec3 start = perspective ? view.camera.position : view.camera.position + offset;
    const Vec3 direction = perspective ? unit(axes.forward + offset) : axes.forward;
    double enter = 0, leave = HUGE_VAL;
    for (int axis = 0; axis < 3; ++axis) {
      const double low = (box.min[axis] - start[axis]) / direction[axis];
      const double high = (box.max[axis] - start[axis]) / direction[axis];
      enter = std::max(enter, std::min(low, high));
      leave = std::min(leave, std::max(low, high));
    }
    if (enter < leave) rows.insert(row);
  }
  return rows;
}

TEST(BlockListing, HasEveryLeafThatARayMeetsAndFewOthersAtAnyZoom) {
  const Summary summary = rippled_summary();
  size_t needed = 0, listed = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    const PlainTree plain = random_tree(seed);
    const std::vector<Summary> summaries(plain.leaves.size(), summary);
    const Ranker ranker(BlockTree::parse(plain.geometry, plain.split), summaries);
    std::mt19937_64 random(seed);
    for (int n = 0; n < 4; ++n) {
      const Box around = plain.leaves[random() % plain.leaves.size()].bounds;
      const double size = length(around.max - around.min);
      const Camera camera{random_point(around, random, 4),
                          random_point(around, random),
                          {{0, 0, 1}},
                          n % 2 ? Lens::perspective : Lens::orthographic,
                          n % 2 ? 50 : 3 * size};
      const View view{9, 20, camera, kFog};
      const Ranking ranking = ranker.rank(view);
      listed += ranking.size();
      for (BlockId id = 0; id < plain.leaves.size(); ++id) {
        const std::set<int> rows = rows_meeting(plain.leaves[id].bounds, view);
        if (rows.empty()) continue;
        ++needed;
        const auto block = std::ranges::find(ranking, id, &RankedBlock::id);
        ASSERT_NE(block, ranking.end()) << "seed " << seed << ", view " << n << ", leaf " << id;
        ASSERT_LE(block->first_stripe, *rows.begin() / kStripeRows);
        ASSERT_GT(block->end_stripe, *rows.rbegin() / kStripeRows);
        ASSERT_TRUE(std::isfinite(block->score + block->error[kCoarsest] + block->effort[0]));
      }
    }
  }
  EXPECT_GT(needed, 2000);
  EXPECT_LT(listed, 1.15 * needed);
}

// The same blocks lie in the low corner of a volume that is millions of times as wide, and otherwise empty.
TEST(BlockListing, DeepLeavesErrAsTheSameBlocksOfAUniformDatasetDo) {
  constexpr int kTier = 22;
  const Geometry uniform{{64, 64, 64}, 16};
  const auto of_blocks =
      summarize_field(uniform, [](int x, int y, int z) { return x % 16 < 9 ? ripples(x, y, z) : -2.0f; });
  const PlainTree plain({{16, 16, 16}, 16, {}, Vec3{{1 << kTier, 1 << kTier, 1 << kTier}}}, [](const PlainLeaf& block) {
    return block.tier < kTier && std::ranges::max(block.bounds.min) < 64;
  });
  std::vector<Summary> of_leaves;
  of_leaves.reserve(plain.leaves.size());
  for (const PlainLeaf& leaf : plain.leaves)
    of_leaves.push_back(leaf.tier == kTier ? of_blocks[uniform.block_id(leaf.at)] : Summary{.min = 1});
  const Transfer dense{Scale::linear, 12, {{-1, {0, 0, 1}, 0}, {2, {1, 1, 0}, 2}}};
  const View view{96, 96, {{{150, 110, 90}}, {{32, 32, 32}}, {{0, 0, 1}}}, dense};

  const Ranking wanted = Ranker(uniform, of_blocks).rank(view);
  const Ranking got = Ranker(BlockTree::parse(plain.geometry, plain.split), of_leaves).rank(view);
  ASSERT_EQ(got.size(), wanted.size());
  for (const RankedBlock& leaf : got) {
    const auto block = std::ranges::find(wanted, uniform.block_id(plain.leaves[leaf.id].at), &RankedBlock::id);
    ASSERT_NE(block, wanted.end());
    EXPECT_NEAR(leaf.error[2], block->error[2], 0.06 * block->error[2]) << leaf.id;
    EXPECT_NEAR(leaf.pixels, block->pixels, 0.06 * block->pixels) << leaf.id;
  }
}

class ListingInParts : public testing::Test {
 protected:
  Ranking rank(const Geometry& geometry, const View& view) const {
    return Ranker(geometry, std::vector(geometry.block_count(), summary_)).rank(view);
  }

  static std::set<int> parts_of(const Ranking& ranking, BlockId id) {
    std::set<int> parts;
    for (const RankedBlock& block : ranking) {
      EXPECT_TRUE(block.id != id || parts.insert(block.part).second);
    }
    return parts;
  }

  const Summary summary_ = rippled_summary();
};

TEST_F(ListingInParts, TakesOnlyLargeBlocksThatCoverManyPixels) {
  const auto parts_seen_from = [&](int block, double blocks_away) {
    const Vec3 middle{{block / 2.0, block / 2.0, block / 2.0}};
    const Camera camera{middle + Vec3{{blocks_away * block, 3, 5}}, middle, {{0, 0, 1}}};
    return parts_of(rank({{block, block, block}, block}, {512, 512, camera, kFog}), 0);
  };
  EXPECT_EQ(parts_seen_from(128, 3), (std::set{0, 1, 2, 3, 4, 5, 6, 7}));
  EXPECT_EQ(parts_seen_from(128, 30), std::set<int>{kWholeBlock});
  EXPECT_EQ(parts_seen_from(32, 3), std::set<int>{kWholeBlock});
}

TEST_F(ListingInParts, LeavesAnOverviewOfManyBlocksWholeHoweverLargeThePicture) {
  const Camera camera{{{9000, 5000, 3000}}, {{1024, 1024, 1024}}, {{0, 0, 1}}, Lens::perspective, 20};
  const Ranking ranking = rank({{2048, 2048, 2048}, 256}, {4096, 4096, camera, kFog});
  EXPECT_EQ(std::ranges::count(ranking, kWholeBlock, &RankedBlock::part), 512);
}

TEST_F(ListingInParts, LeavesOutPartsBeyondTheVolumeTheClipBoxAndTheCut) {
  const Geometry geometry{{128, 128, 64}, 128};
  View view{512, 512, {{{300, 200, 150}}, {{64, 64, 32}}, {{0, 0, 1}}}, kFog};
  EXPECT_EQ(parts_of(rank(geometry, view), 0), (std::set{0, 1, 2, 3}));
  view.clip = Box{{{64, 0, 0}}, {{128, 128, 128}}};
  EXPECT_EQ(parts_of(rank(geometry, view), 0), (std::set{1, 3}));
  view.cut.planes = {{{{0, 60, 0}}, {{0, 1, 0}}}};
  EXPECT_EQ(parts_of(rank(geometry, view), 0), std::set{1});
}

TEST_F(ListingInParts, PutsHiddenPartsLast) {
  Transfer dense = kFog;
  dense.unit_length = 12;
  const Ranking ranking =
      rank({{128, 128, 128}, 128}, {512, 512, {{{500, 64, 64}}, {{64, 64, 64}}, {{0, 0, 1}}}, dense});
  ASSERT_EQ(ranking.size(), 8);
  for (int rank = 0; rank < 8; ++rank) EXPECT_EQ(ranking[rank].part & 1, rank < 4) << rank;
}

TEST(ListingOfParts, PutsThePartWithTheDetailFirst) {
  const Geometry geometry{{128, 128, 128}, 128};
  const auto summaries = summarize_field(geometry, [](int x, int y, int z) {
    return x < 64 && y >= 64 && z >= 64 && std::sin(0.4f * x) * std::sin(0.3f * y) > 0.2f ? 2.0f : -2.0f;
  });
  const Transfer transfer{Scale::linear, 32, {{0, {0, 0, 1}, 0}, {2, {1, 1, 0}, 1}}};
  const Ranking ranking =
      Ranker(geometry, summaries).rank({512, 512, {{{400, 300, 200}}, {{64, 64, 64}}, {{0, 0, 1}}}, transfer});
  EXPECT_EQ(ranking.front().part, 6);
  EXPECT_GT(ranking[0].error[2], 5 * ranking[1].error[2]);
}

}  // namespace
}  // namespace dlvr
