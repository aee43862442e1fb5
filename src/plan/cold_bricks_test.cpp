#include <gtest/gtest.h>

#include "plan/planner.h"
#include "plan/test_fleet.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

class ColdBricksTest : public testing::Test {
 protected:
  ColdBricksTest() {
    add_test_holders(fleet);
    for (HolderId id = 0; id < kTestHolders; ++id) report(id, {});
  }

  void report(HolderId id, LargeBricks bricks) {
    fleet.note_load(id, {.speed = 1e9, .cold_s_per_byte = 3e-9, .bricks = std::move(bricks)}, kTestStart);
  }

  BrickTag tag(const Index3& block, Level region, Level level) const {
    return tag_of(brick_around(timestep.facts->key, timestep.facts->geometry, block, region, level));
  }

  PassPlan cover_all(const Lineup& lineup, Level level) {
    Assigner assigner(lineup, timestep, fleet, fleet.holders(), 1);
    return cover(assigner, {lineup.whole()}, Cuts::all_at(level), {Priority::normal, kTestStart, kTestStart + 10s});
  }

  const ReadyTimestep timestep = test_timestep(256);
  FleetModel fleet;
};

TEST_F(ColdBricksTest, ABlockGoesToWhicheverHolderHasItInMemory) {
  const Lineup lineup = test_lineup(timestep, 1);
  const BlockId block = lineup.ranking()[0].id;
  for (const HolderId home : (*timestep.homes)[block]) {
    report(home, {.warm = {tag(timestep.facts->geometry.block_at(block), 0, 0)}});
    const Share share = cover_all(lineup, 0).allotments.at(0).sharing.shares.at(0);
    EXPECT_EQ(share.by.holder, home);
    EXPECT_EQ(share.disk_seconds, 0);
    report(home, {});
  }
}

TEST_F(ColdBricksTest, AReadIsBookedOnceUntilAReportSaysThatItIsNotComing) {
  const Lineup lineup = test_lineup(timestep, 1);
  const auto next_share = [&] { return cover_all(lineup, 0).allotments.at(0).sharing.shares.at(0); };
  const Share first = next_share();
  EXPECT_NEAR(first.disk_seconds, 0.2, 0.01);
  EXPECT_EQ(next_share().disk_seconds, 0);
  report(first.by.holder, {});
  EXPECT_EQ(next_share().disk_seconds, first.disk_seconds);
}

TEST_F(ColdBricksTest, ALargeRegionIsDrawnWholeOnlyIfItIsWarm) {
  const Lineup lineup = test_lineup(timestep);
  fleet.add_region(timestep.facts->region(2, 0), 4);
  EXPECT_GT(cover_all(lineup, 2).allotments.size(), 1);
  report(4, {.warm = {tag({0, 0, 0}, 2, 2)}});
  EXPECT_EQ(cover_all(lineup, 2).allotments.size(), 1);
}

}  // namespace
}  // namespace dlvr
