#include "common/volume/voxels.h"

#include <gmock/gmock.h>

#include <random>

namespace dlvr {
namespace {

Voxels random_volume(const Index3& shape) {
  std::mt19937 random(1);
  Voxels volume{0, {{}, shape}, {}};
  for (int64_t n = 0; n < volume.box.count(); ++n) {
    const auto [x, y, z] = volume.box.at(n);
    const bool is_hole = x >= 8 && x < 19 && y < 8 && z < 8;
    const float odd_one = n % 2 ? INFINITY : NAN;
    volume.values.push_back(is_hole || random() % 20 == 0 ? odd_one : random() % 2000 / 7.F - 100);
  }
  return volume;
}

float plain_mean(const Voxels& volume, const Index3& at, Level level) {
  const int side = 1 << level;
  const IndexBox cube{{at[0] * side, at[1] * side, at[2] * side},
                      {(at[0] + 1) * side, (at[1] + 1) * side, (at[2] + 1) * side}};
  double total = 0, count = 0;
  for (int64_t n = 0; n < cube.count(); ++n) {
    if (!volume.box.contains(IndexBox::of(cube.at(n))) || !std::isfinite(volume.at(cube.at(n)))) continue;
    total += volume.at(cube.at(n));
    ++count;
  }
  return count > 0 ? total / count : NAN;
}

BlockLevels levels_of(const Geometry& geometry, const Voxels& volume, BlockId block) {
  const IndexBox box = geometry.voxels_of(IndexBox::of(geometry.block_at(block)), 0, kUploadMargin);
  std::vector<float> upload(box.count());
  copy_overlap(volume.box, volume.values, box, upload);
  return make_levels(geometry, block, upload);
}

class MakeLevels : public testing::TestWithParam<Index3> {};

TEST_P(MakeLevels, EveryVoxelAndBorderIsThePlainMeanOfItsFiniteVoxels) {
  const Geometry geometry{GetParam(), 16};
  const Voxels volume = random_volume(geometry.shape);
  for (BlockId block = 0; block < geometry.block_count(); ++block) {
    for (const Voxels& voxels : levels_of(geometry, volume, block)) {
      ASSERT_EQ(voxels.box, geometry.voxels_of(IndexBox::of(geometry.block_at(block)), voxels.level, kBorder));
      for (int64_t n = 0; n < voxels.box.count(); ++n) {
        const Index3 at = voxels.box.at(n);
        const float expected = voxels.level ? plain_mean(volume, at, voxels.level) : volume.at(at);
        ASSERT_THAT(voxels.values[n], testing::NanSensitiveFloatEq(expected))
            << "block " << block << ", level " << int{voxels.level} << ", voxel " << testing::PrintToString(at);
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, MakeLevels,
                         testing::Values(Index3{1, 1, 1}, Index3{16, 16, 16}, Index3{17, 15, 1}, Index3{1, 49, 7},
                                         Index3{50, 37, 41}));

TEST(Levels, TheLargestFloatsDoNotOverflow) {
  constexpr float kLargest = std::numeric_limits<float>::max();
  const Geometry geometry{{8, 8, 8}, 16};
  EXPECT_THAT(make_levels(geometry, 0, std::vector(512, kLargest))[kCoarsest].values, testing::ElementsAre(kLargest));
}

TEST(CopyOverlap, CopiesWhatBothBoxesHoldAndNothingElse) {
  const std::vector<float> from{1, 2, 3, 4};
  std::vector<float> to(4);
  copy_overlap({{0, 0, 0}, {2, 2, 1}}, from, {{2, 0, 0}, {4, 2, 1}}, to);
  EXPECT_THAT(to, testing::Each(0));
  copy_overlap({{0, 0, 0}, {2, 2, 1}}, from, {{1, 0, 0}, {3, 2, 1}}, to);
  EXPECT_THAT(to, testing::ElementsAre(2, 0, 4, 0));
}

}  // namespace
}  // namespace dlvr
