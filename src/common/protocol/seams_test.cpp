#include "common/protocol/seams.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "common/volume/cut_levels.h"

namespace dlvr {
namespace {

// Its last blocks are 1, 8 and 11 voxels thick.
const Geometry kGeometry{.shape = {33, 40, 43}, .block = 16};
const IndexBox kWhole{{}, kGeometry.shape};

std::vector<float> noise(unsigned seed) {
  std::mt19937 random(seed);
  std::vector<float> values(kWhole.count());
  for (float& value : values) value = static_cast<float>(random() % 2001) - 1000.5F;
  return values;
}

bool has_seams(const std::vector<float>& most, BlockId odd_block, const std::vector<float>& odd,
               Margins margins = Margins::rounded) {
  SeamSums all;
  for (BlockId block = 0; block < kGeometry.block_count(); ++block)
    all += seam_sums(kGeometry, block, cut_levels(kGeometry, block, kWhole, block == odd_block ? odd : most));
  return shows_seams(kGeometry, all, margins);
}

TEST(Seams, AnyBlockOfAnotherVolumeShows) {
  EXPECT_FALSE(has_seams(noise(1), 0, noise(1)));
  for (BlockId block = 0; block < kGeometry.block_count(); ++block) EXPECT_TRUE(has_seams(noise(1), block, noise(2)));
}

TEST(Seams, OneVoxelOfAMarginShowsAtAFaceACornerOrOnlyInACoarseLevel) {
  for (const Index3& voxel : {Index3{16, 3, 3}, Index3{16, 16, 16}, Index3{23, 23, 23}}) {
    std::vector<float> odd = noise(1);
    odd[kWhole.offset(voxel)] += 100;
    EXPECT_TRUE(has_seams(noise(1), 0, odd));
  }
}

TEST(Seams, AFaintVoxelCountsBesideBrightOnes) {
  std::vector<float> most = noise(1), odd = most;
  most[kWhole.offset({16, 3, 3})] = 1e-20F;
  odd[kWhole.offset({16, 3, 3})] = 1.001e-20F;
  EXPECT_TRUE(has_seams(most, 0, odd));
}

TEST(Seams, RoundingAndOtherSpellingsOfZeroOrNoDataAreNone) {
  std::vector<float> most = noise(1);
  for (float& value : most) value += 2000;
  std::vector<float> odd = most;
  for (float& value : odd) value = std::nextafter(value, 0.0F);
  most[16] = 0.0F, odd[16] = -0.0F;
  most[15] = NAN, odd[15] = -INFINITY;
  EXPECT_FALSE(has_seams(most, 0, odd));
}

TEST(Seams, ExactMarginsShowOneStepInAnyTwoVoxels) {
  std::vector<float> most = noise(1), odd = most;
  most[16] = 0.0F, odd[16] = -0.0F;
  most[15] = NAN, odd[15] = -INFINITY;
  EXPECT_FALSE(has_seams(most, 0, odd, Margins::exact));
  // Two equal differences often cancel in the sums.
  for (int n = 0; n < 64; ++n) {
    odd = most;
    for (const int z : {1 + n / 16, 9}) {
      float& value = odd[kWhole.offset({16, n % 16, z})];
      value = std::nextafter(value, INFINITY);
    }
    EXPECT_TRUE(has_seams(most, 0, odd, Margins::exact));
    EXPECT_FALSE(has_seams(most, 0, odd, Margins::rounded));
  }
}

TEST(Seams, SomeBlocksAloneShowNone) {
  EXPECT_FALSE(
      shows_seams(kGeometry, seam_sums(kGeometry, 0, cut_levels(kGeometry, 0, kWhole, noise(1))), Margins::exact));
}

// The catalog keeps the sums of a timestep that is half saved.
TEST(Seams, TheSumsNeverChange) {
  const SeamSums seams = seam_sums(kGeometry, 13, cut_levels(kGeometry, 13, kWhole, noise(1)));
  EXPECT_EQ(seams.sums[3], 115992205312U);
  EXPECT_EQ(seams.digest, 5100845402622565807U);
}

TEST(Seams, LeavesAreComparedWithinTheirTierAlone) {
  const BlockTree tree = BlockTree::parse({{32, 16, 16}, 16}, "0100000000");
  const auto differs = [&](std::optional<BlockId> odd) {
    SeamSums all;
    for (BlockId id = 0; id < tree.leaf_count(); ++id) {
      const TreeBox leaf = tree.leaf(id);
      const std::vector<float> upload(tree.voxels_of(leaf, 0, kUploadMargin).count(), id == odd ? 9.F : leaf.tier);
      all += seam_sums(tree, id, make_levels(tree, id, upload));
    }
    return shows_seams(tree, all, Margins::exact);
  };
  EXPECT_FALSE(differs(std::nullopt));
  EXPECT_FALSE(differs(0));
  EXPECT_TRUE(differs(8));
}

}  // namespace
}  // namespace dlvr
