#include "gateway/placement/attendance.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr GracePeriods kPeriods{10min, 96h};

class AttendanceTest : public testing::Test {
 protected:
  void away_for(Duration length) {
    now += length;
    add_absence(holder, length, now / 1ms);
  }
  bool is_part_time() const { return Attendance(holder).is_part_time(now / 1ms); }
  Duration grace() const { return Attendance(holder).grace(now / 1ms, kPeriods); }

  record::Holder holder;
  Duration now = 500'000h;
};

TEST_F(AttendanceTest, ARecordOfAnEarlierReleaseIsSteady) {
  EXPECT_FALSE(is_part_time());
  EXPECT_EQ(grace(), 10min);
}

TEST_F(AttendanceTest, TheOwnersWordCountsAtOnce) {
  holder.set_part_time(true);
  EXPECT_TRUE(is_part_time());
  EXPECT_EQ(grace(), 96h);
  EXPECT_EQ(Attendance(holder).grace(0, {10min, 0s}), 10min);
}

TEST_F(AttendanceTest, WaitsOutTheSecondNightAndTheFirstWeekend) {
  for (int night = 1; night <= 4; ++night) {
    away_for(14h);
    now += 10h;
    EXPECT_GT(grace(), night < 3 ? 14h : 62h);
    EXPECT_EQ(is_part_time(), night >= 2);
  }
  away_for(62h);
  EXPECT_EQ(grace(), 96h);
}

TEST_F(AttendanceTest, KnowsOneThatIsOffOnlyAtWeekends) {
  for (int week = 1; week <= 20; ++week) {
    away_for(62h);
    now += 106h;
    EXPECT_GT(grace(), 62h);
    EXPECT_EQ(is_part_time(), week >= 2);
  }
  EXPECT_EQ(holder.absences_size(), 8);
}

TEST_F(AttendanceTest, ForgetsSlowRebootsInADayAndWeekendsInThreeWeeks) {
  away_for(30min);
  away_for(30min);
  now += 24h;
  EXPECT_FALSE(is_part_time());
  EXPECT_EQ(grace(), 10min);

  away_for(62h);
  away_for(62h);
  now += 21 * 24h;
  EXPECT_FALSE(is_part_time());
  EXPECT_EQ(grace(), 10min);
}

TEST(ShortestTellingAbsence, IsUnderANightHoweverLongTheGracePeriod) {
  EXPECT_EQ(shortest_telling_absence(kPeriods), 20min);
  EXPECT_EQ(shortest_telling_absence({24h, 96h}), 1h);
}

}  // namespace
}  // namespace dlvr
