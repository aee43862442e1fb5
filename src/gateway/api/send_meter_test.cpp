#include "gateway/api/send_meter.h"

#include <gtest/gtest.h>

#include <cmath>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

TEST(SendMeter, BelievesASlowAnswerAtOnceButOneStallNotForLong) {
  SendMeter meter;
  const Time now;
  EXPECT_EQ(meter.bytes_per_s(now), std::nullopt);
  for (int n = 0; n < 2; ++n) meter.record(1'000'000, 100ms, now);
  meter.record(1'000'000, 2s, now);
  EXPECT_EQ(meter.bytes_per_s(now), 5e5);
  EXPECT_EQ(meter.bytes_per_s(now + 6s), 1e7);
  for (int n = 0; n < 2; ++n) meter.record(1'000'000, 2s, now);
  EXPECT_EQ(meter.bytes_per_s(now + 1h), 5e5) << "a steady link is not forgotten";
}

TEST(SendMeter, ASmallAnswerThatWaitedForAThreadDoesNotCount) {
  SendMeter meter;
  meter.record(1'000'000, 10ms, {});
  meter.record(50'000, 30ms, {});
  EXPECT_EQ(meter.bytes_per_s({}), 1e8);
}

TEST(SendMeter, ANewConnectionFarAwayPaysForItsSmallWindow) {
  // 63 windows take six doublings.
  EXPECT_NEAR(to_seconds(slow_start_time(63 * 14'000, {100ms, 14'000})), 6 * 0.125, 1e-6);
  EXPECT_LT(slow_start_time(63 * 14'000, {100ms, 4'000'000}), 40ms);
}

TEST(SharedSendMeter, BlamesTheGatewaysLinkOnlyWhenDifferentClientsInARowSlowDown) {
  SharedSendMeter meter;
  const Time now;
  const auto first = boost::asio::ip::make_address("192.0.2.1"), second = boost::asio::ip::make_address("192.0.2.2");
  const auto send = [&](const boost::asio::ip::address& client, Duration took) {
    meter.record(client, 1'000'000, meter.written(), took, 10ms, now);
  };
  send(first, 500ms);
  send(first, 500ms);
  send(second, 10ms);
  send(first, 500ms);
  EXPECT_EQ(meter.bytes_per_s(now), HUGE_VAL);
  send(second, 500ms);
  EXPECT_EQ(meter.bytes_per_s(now), 2e6);
  EXPECT_EQ(meter.bytes_per_s(now + 10s), 4e6);
  send(first, 10ms);
  EXPECT_EQ(meter.bytes_per_s(now), 1e8);
}

TEST(SharedSendMeter, ColleaguesWhoSlowEachOtherDownSetNoLimitForAFastClientElsewhere) {
  SharedSendMeter meter;
  const auto address = [](int host) { return boost::asio::ip::make_address("192.0.2." + std::to_string(host)); };
  for (const int host : {1, 2}) meter.record(address(host), 1'000'000, meter.written(), 1s, 10ms, {});
  EXPECT_EQ(meter.bytes_per_s_for(address(1), 1e8, {}), 1e6);
  EXPECT_EQ(meter.bytes_per_s_for(address(3), 1e6, {}), 1e6);
  EXPECT_EQ(meter.bytes_per_s_for(address(3), 1e8, {}), HUGE_VAL);
}

}  // namespace
}  // namespace dlvr
