#include "api/send_meter.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

TEST(SendMeter, BelievesTwoSlowAnswersButNotOneAndNotForEver) {
  SendMeter meter;
  const Time now;
  for (int n = 0; n < 3; ++n) meter.record(1'000'000, 100ms, now);
  meter.record(1'000'000, 5s, now);
  meter.record(100, 5s, now);
  EXPECT_EQ(meter.cautious_bytes_per_s(now), 1e7);
  meter.record(1'000'000, 2s, now);
  EXPECT_EQ(meter.cautious_bytes_per_s(now), 5e5);
  EXPECT_EQ(meter.usual_bytes_per_s(), 1e7);
  EXPECT_EQ(meter.cautious_bytes_per_s(now + 1min), std::nullopt);
}

TEST(SendMeter, ANewConnectionFarAwayPaysForItsSmallWindow) {
  EXPECT_NEAR(to_seconds(delivery_time(1'000'000, 1e8, {100ms, 14'000})), 0.7, 1e-6);
  EXPECT_NEAR(to_seconds(delivery_time(1'000'000, 1e8, {100ms, 4'000'000})), 0.11, 1e-6);
}

}  // namespace
}  // namespace dlvr
