#include "gateway/blending/seal_times.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart = Time() + 1h;

TEST(SealTimes, QuickSealsCountAtOnceAndAStallDoesNot) {
  SealTimes times;
  times.note(80ms, kStart);
  EXPECT_EQ(times.usual(kStart), 80ms);
  times.note(80ms, kStart);
  times.note(900ms, kStart);
  EXPECT_EQ(times.usual(kStart), 80ms);
}

TEST(SealTimes, SlowSealsCountUntilTheyAreOld) {
  SealTimes times;
  const Duration first = times.usual(kStart);
  times.note(900ms, kStart);
  times.note(900ms, kStart);
  EXPECT_EQ(times.usual(kStart + 30s), 900ms);
  EXPECT_EQ(times.usual(kStart + 61s), first);
}

}  // namespace
}  // namespace dlvr
