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
  // 63 windows take six doublings.
  EXPECT_NEAR(to_seconds(delivery_time(63 * 14'000, 1e8, {100ms, 14'000})), 0.1 + 6 * 0.125, 1e-6);
  EXPECT_LT(delivery_time(63 * 14'000, 1e8, {100ms, 4'000'000}), 140ms);
}

TEST(SendMeter, PresumesThatOnlyANearbyClientCanTakeTheLargestFrameInASecond) {
  constexpr size_t kBytes = 25'000'000;
  const TcpPath near{200us, 14'000}, far{20ms, 14'000};
  EXPECT_LT(delivery_time(kBytes, presumed_bytes_per_s(near), near), 300ms);
  EXPECT_GT(delivery_time(kBytes, presumed_bytes_per_s(far), far), 2s);
}

}  // namespace
}  // namespace dlvr
