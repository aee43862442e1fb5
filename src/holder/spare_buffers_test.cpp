#include "holder/spare_buffers.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

// Its capacity tells it from a fresh one.
std::vector<float> used(size_t count) { return std::vector<float>(count + 1); }

TEST(SpareBuffers, GivesOutABufferOnceEmptiedAndOnlyIfItFitsClosely) {
  SpareBuffers spares(1 << 20);
  spares.give(used(1000));
  EXPECT_EQ(spares.take(2000).capacity(), 2000);
  EXPECT_EQ(spares.take(500).capacity(), 500);
  const std::vector<float> again = spares.take(1000);
  EXPECT_EQ(again.capacity(), 1001);
  EXPECT_TRUE(again.empty());
  EXPECT_EQ(spares.take(1000).capacity(), 1000);
}

TEST(SpareBuffers, DropsTheOldestBeyondItsLimit) {
  SpareBuffers spares(3500 * sizeof(float));
  for (const size_t count : {1000, 2000, 700}) spares.give(used(count));
  EXPECT_EQ(spares.take(1000).capacity(), 1000);
  EXPECT_EQ(spares.take(2000).capacity(), 2001);
}

}  // namespace
}  // namespace dlvr
