#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>

#include "tools/source/synthetic.h"

namespace dlvr {
namespace {

const IndexBox kWhole{{}, {45, 40, 37}};

TEST(Nova, AVoxelHasTheSameBitsInAnyBoxOnEveryProcessor) {
  const Nova nova(kWhole.high);
  const Voxels whole = read_voxels(nova, kWhole);
  const IndexBox part{{7, 3, 11}, {30, 31, 29}};
  std::vector<float> expected(part.count());
  copy_overlap(whole.box, whole.values, part, expected);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_EQ(read_voxels(nova, part).values, expected) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Nova, IsPositiveOverFiveDecadesAndChangesWithTimeAndSeed) {
  const std::vector<float> values = read_voxels(Nova(kWhole.high), kWhole).values;
  EXPECT_GT(std::ranges::min(values), 0);
  EXPECT_GT(std::ranges::max(values) / std::ranges::min(values), 1e5);
  EXPECT_NE(read_voxels(Nova(kWhole.high, 1), kWhole).values, values);
  EXPECT_NE(read_voxels(Nova(kWhole.high, 0, 2), kWhole).values, values);
}

}  // namespace
}  // namespace dlvr
