#include "gateway/plan/link_model.h"

#include <gtest/gtest.h>

#include "gateway/plan/test_fleet.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr double kPeak = 100e6;

class Link : public testing::Test {
 protected:
  Link() { link.set_peak(kPeak); }

  void receive(double bytes_per_s, Duration time, int holders, Duration delay) {
    for (int ms = 0; ms < time / 1ms; ++ms) {
      link.note_answer(ms % holders, bytes_per_s / 1000, delay, now += 1ms);
      link.note_bytes(bytes_per_s / 1000, now);
      link.note_queue(ms % holders, delay, now);
    }
  }

  LinkModel link;
  Time now = kTestStart;
};

TEST_F(Link, IsFullOnlyWhileItCarriesNearlyAllThatItCan) {
  receive(0.5 * kPeak, 500ms, 50, 0ms);
  EXPECT_FALSE(link.is_full(now));
  receive(0.9 * kPeak, 500ms, 50, 0ms);
  EXPECT_TRUE(link.is_full(now));
  EXPECT_FALSE(link.is_full(now + 100ms));
}

TEST_F(Link, AnExportThatFillsItHoldsUpASketchOnlyByTheQueueThatItHasMade) {
  link.expect(Priority::patient, 60 * kPeak);
  receive(0.9 * kPeak, 500ms, 5, 300ms);
  EXPECT_NEAR(link.backlog_s(Priority::urgent, now), 0.3, 0.01);
  EXPECT_NEAR(link.backlog_s(Priority::patient, now), 60, 0.01);
  link.expect(Priority::background, kPeak);
  EXPECT_NEAR(link.backlog_s(Priority::urgent, now), 1.3, 0.01);
}

TEST_F(Link, BytesThatNobodyExpectsHoldUpASketchToo) {
  receive(0.9 * kPeak, 400ms, 5, 700ms);
  EXPECT_NEAR(link.queue_s(now), 0.7, 0.01);
}

TEST_F(Link, AShortBurstThatQueuesBelowThePeakIsRememberedForMinutes) {
  receive(0.1 * kPeak, 300ms, 200, 70ms);
  EXPECT_EQ(link.bytes_per_s(), kPeak);
  receive(0.6 * kPeak, 200ms, 200, 70ms);
  EXPECT_NEAR(link.bytes_per_s(), 0.48 * kPeak, 0.01 * kPeak);
  receive(0.55 * kPeak, 1s, 200, 0ms);
  link.recover(1min);
  EXPECT_LT(link.bytes_per_s(), 0.55 * kPeak);
  link.recover(10min);
  EXPECT_EQ(link.bytes_per_s(), kPeak);
}

TEST_F(Link, ABurstThatLeavesItPartlyIdleDoesNotNarrowIt) {
  receive(kPeak, 200ms, 200, 70ms);
  now += 1s;
  receive(0.5 * kPeak, 200ms, 200, 70ms);
  EXPECT_NEAR(link.bytes_per_s(), LinkModel::kTrustedShare * kPeak, 0.01 * kPeak);
}

TEST_F(Link, OneHoldersOwnDelayIsNoQueue) {
  link.expect(Priority::patient, 60 * kPeak);
  receive(0.9 * kPeak, 400ms, 5, 0ms);
  link.note_queue(0, 3s, now);
  link.note_queue(0, 3s, now);
  EXPECT_EQ(link.backlog_s(Priority::urgent, now), 0);
}

TEST_F(Link, IsFullThoughNoLargeAnswerHasEndedYet) {
  for (int tick = 0; tick < 100; ++tick) link.note_bytes(0.005 * kPeak, now += 5ms);
  EXPECT_TRUE(link.is_full(now));
}

TEST_F(Link, FollowsALastingCollapseAllTheWayDownAndSoonBackUp) {
  receive(0.02 * kPeak, 3s, 50, 300ms);
  EXPECT_TRUE(link.is_congested(now));
  EXPECT_LT(link.bytes_per_s(), 0.02 * kPeak);
  for (int second = 0; second < 10; ++second) link.recover(1s);
  EXPECT_GT(link.bytes_per_s(), 0.08 * kPeak);
  EXPECT_FALSE(link.is_congested(now + 2s));
}

TEST_F(Link, GrowsWithItsTrafficUpToItsStatedLimit) {
  receive(3 * kPeak, 3s, 50, 0ms);
  EXPECT_NEAR(link.bytes_per_s(), LinkModel::kTrustedShare * 3 * kPeak, 0.01 * kPeak);
  link.limit_to(kPeak);
  EXPECT_EQ(link.bytes_per_s(), kPeak);
}

TEST_F(Link, FallsToWhatItCarriesWhileManyHoldersAnswersComeLateAndThenRecovers) {
  receive(0.3 * kPeak, 2s, 50, 300ms);
  EXPECT_LT(link.bytes_per_s(), 0.3 * kPeak);
  EXPECT_GT(link.bytes_per_s(), 0.2 * kPeak);
  link.recover(60s);
  EXPECT_EQ(link.bytes_per_s(), kPeak);
}

TEST_F(Link, RisesAtOnceWhenItCarriesMoreAgain) {
  receive(0.3 * kPeak, 2s, 50, 300ms);
  receive(kPeak, 2100ms, 50, 0ms);
  EXPECT_GT(link.bytes_per_s(), 0.8 * kPeak);
}

TEST_F(Link, IsNotBlamedForAFewSlowHoldersAStallOrLittleTraffic) {
  receive(0.1 * kPeak, 2s, 3, 300ms);
  now += 1s;
  receive(0.3 * kPeak, 100ms, 50, 1s);
  receive(0.01 * kPeak, 5s, 50, 10ms);
  EXPECT_EQ(link.bytes_per_s(), kPeak);
}

TEST(TransitMeter, FindsDelaysByAClockThatIsHoursOffAndDrifts) {
  for (const Duration offset : {-5h, 5h}) {
    TransitMeter meter;
    const auto delay_of = [&](int second, Duration transit) {
      return meter.delay_of(offset + second * 999ms, kTestStart + second * 1s + transit);
    };
    for (int second = 0; second < 1000; ++second) ASSERT_EQ(delay_of(second, 40ms), 0s);
    EXPECT_NEAR(to_seconds(delay_of(1000, 240ms)), 0.2, 0.01);
  }
}

}  // namespace
}  // namespace dlvr
