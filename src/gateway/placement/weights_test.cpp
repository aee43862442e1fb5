#include "gateway/placement/weights.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

double fastest_over_slowest(double data_bytes) {
  const PlacementWeights weights(/*mean_speed=*/4, data_bytes, /*cache_bytes=*/1e9);
  return weights.of(10) / weights.of(1);
}

TEST(PlacementWeights, FollowSpeedWhileTheDataFitsInMemoryAndFlattenAsItGrows) {
  EXPECT_DOUBLE_EQ(fastest_over_slowest(0), 10);
  EXPECT_DOUBLE_EQ(fastest_over_slowest(1e9), 10);
  EXPECT_LT(fastest_over_slowest(2e9), 4);
  EXPECT_LT(fastest_over_slowest(1e12), fastest_over_slowest(2e9));
  EXPECT_GT(fastest_over_slowest(1e12), 1.5);
}

}  // namespace
}  // namespace dlvr
