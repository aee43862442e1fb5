#include "holder/drawing/spare_buffers.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

// Its capacity tells it from a fresh one.
std::vector<float> used(size_t count) { return std::vector<float>(count + 1); }

TEST(SpareBuffers, GivesOutTheSmallestThatFitsOnce) {
  SpareBuffers spares(1 << 20);
  spares.give(used(1500));
  spares.give(used(1000));
  EXPECT_EQ(spares.take(2000).capacity(), 2000);
  EXPECT_EQ(spares.take(500).capacity(), 1001);
  EXPECT_EQ(spares.take(500).capacity(), 1501);
  EXPECT_EQ(spares.take(1000).capacity(), 1000);
}

TEST(SpareBuffers, DropsTheSmallestBeyondItsLimit) {
  SpareBuffers spares(3500 * sizeof(float));
  for (const size_t count : {2000, 700, 1000}) spares.give(used(count));
  EXPECT_EQ(spares.take(2000).capacity(), 2001);
  EXPECT_EQ(spares.take(700).capacity(), 1001);
  EXPECT_EQ(spares.take(700).capacity(), 700);
}

TEST(SpareBuffers, StocksUpInStepsOnceAndWithinItsLimit) {
  constexpr size_t kCount = 2 << 20;
  SpareBuffers spares(3 * kCount * sizeof(float) / 2);
  int steps = 0;
  while (spares.stock_up(kCount)) ASSERT_LT(++steps, 100);
  EXPECT_GT(steps, 3);
  EXPECT_EQ(spares.take(kCount).size(), kCount);
  EXPECT_EQ(spares.take(kCount).size(), 0);
}

}  // namespace
}  // namespace dlvr
