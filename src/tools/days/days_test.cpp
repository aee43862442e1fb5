#include "tools/days/days.h"

#include <gtest/gtest.h>

#include <span>

namespace dlvr {
namespace {

void expect_quiet(std::span<const DayFigures> days) {
  for (const DayFigures& day : days) {
    EXPECT_EQ(day.most_unreadable, 0);
    EXPECT_LT(day.copied, 3 * day.blocks / 100);
    EXPECT_EQ(day.unsafe, 0);
  }
}

TEST(Days, ThreeThousandHoldersAreKnownAfterTwoNightsAndTheirWeekendMovesLittle) {
  const std::vector<DayFigures> days = simulate_days({.holders = 3000, .days = 7, .timesteps = 1});
  EXPECT_GT(days[0].copied, days[0].blocks / 2);
  EXPECT_GT(days[1].most_unreadable, days[1].blocks / 50);
  EXPECT_LT(days[1].copied, days[0].copied / 8);
  EXPECT_GT(days[1].on_leavers, days[1].blocks * 3 / 4) << "they had about as many copies as there are blocks";
  EXPECT_NEAR(days[1].part_time_holders, 1000, 60);
  expect_quiet(std::span(days).subspan(2));
}

TEST(Days, OwnersWhoSaySoSpareTheClusterBothNights) {
  expect_quiet(simulate_days({.holders = 3000, .days = 3, .timesteps = 1, .declared = true, .loads = true}));
}

TEST(Days, AnyShareOfPartTimeHoldersLeavesEveryBlockReadable) {
  for (const double share : {0.1, 0.5, 0.8}) {
    for (const bool by_groups : {false, true}) {
      SCOPED_TRACE(testing::Message() << share << (by_groups ? " by groups" : ""));
      const std::vector<DayFigures> days =
          simulate_days({.holders = 120, .days = 12, .grid_edge = 8, .part_time_share = share, .by_groups = by_groups});
      expect_quiet(std::span(days).subspan(4));
    }
  }
}

TEST(Days, EveryBlockHasTwoCopiesAtNightAfterAMonth) {
  const std::vector<DayFigures> days = simulate_days({.holders = 300, .days = 34, .grid_edge = 12});
  EXPECT_GT(days[2].most_with_one_copy, days[2].blocks / 10);
  EXPECT_EQ(days.back().most_with_one_copy, 0);
  EXPECT_EQ(days.back().copied, 0);
  expect_quiet(std::span(days).subspan(2));
}

TEST(Days, DeathsAndOutagesNeverLeaveABlockUnsafeAndTheSeedDecidesAll) {
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    const DaysScenario scenario{
        .seed = seed, .holders = 120, .days = 8, .grid_edge = 8, .deaths = 0.01, .outages = 0.05, .loads = true};
    const std::vector<DayFigures> days = simulate_days(scenario);
    for (const DayFigures& day : days) EXPECT_EQ(day.unsafe, 0) << "seed " << seed;
    EXPECT_EQ(days, simulate_days(scenario));
  }
}

}  // namespace
}  // namespace dlvr
