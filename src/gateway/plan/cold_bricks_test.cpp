#include <gtest/gtest.h>

#include "gateway/plan/planner.h"
#include "gateway/plan/test_fleet.h"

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
    HolderLoad load{.speed = 1e9, .bricks = std::move(bricks)};
    load.reads.cold.fill({3e-9, 0, 1});
    fleet.note_load(id, load, kTestStart);
  }

  BrickTag tag(const Index3& block, Level region, Level level) const {
    return tag_of(brick_around(timestep.facts->key, timestep.facts->geometry, block, region, level));
  }

  PassPlan cover_all(const RankedView& ranked_view, Level level) {
    Assigner assigner(ranked_view, timestep, fleet, fleet.holders(), 1);
    const Cuts cuts = Cuts::all_at(level);
    return cover(assigner, cuts, {Priority::normal, kTestStart, kTestStart + 300ms, kTestStart + 10s});
  }

  const ReadyTimestep timestep = test_timestep(256);
  FleetModel fleet;
};

TEST_F(ColdBricksTest, ABlockGoesToWhicheverHolderHasItInMemory) {
  const RankedView ranked_view = test_ranked_view(timestep, 1);
  const BlockId block = ranked_view.ranking()[0].id;
  for (const HolderId home : (*timestep.replicas)[block]) {
    report(home, {.warm = {tag(timestep.facts->geometry.block_at(block), 0, 0)}});
    const Share share = cover_all(ranked_view, 0).assignments.at(0).sharing.shares.at(0);
    EXPECT_EQ(share.by.holder, home);
    EXPECT_EQ(share.disk_seconds, 0);
    report(home, {});
  }
}

TEST_F(ColdBricksTest, AReadIsBookedOnceUntilAReportSaysThatItIsNotComing) {
  const RankedView ranked_view = test_ranked_view(timestep, 1);
  const auto next_share = [&] { return cover_all(ranked_view, 0).assignments.at(0).sharing.shares.at(0); };
  const Share first = next_share();
  EXPECT_NEAR(first.disk_seconds, 0.2, 0.01);
  EXPECT_EQ(next_share().disk_seconds, 0);
  report(first.by.holder, {});
  EXPECT_EQ(next_share().disk_seconds, first.disk_seconds);
}

TEST_F(ColdBricksTest, ALargeRegionIsDrawnWholeOnlyIfItIsWarm) {
  const RankedView ranked_view = test_ranked_view(timestep);
  for (const HolderId holder : {3, 4, 5}) fleet.add_region(timestep.facts->region(2, 0), holder);
  EXPECT_GT(cover_all(ranked_view, 2).assignments.size(), 1);
  report(4, {.warm = {tag({0, 0, 0}, 2, 2)}});
  EXPECT_EQ(cover_all(ranked_view, 2).assignments.size(), 1);
}

}  // namespace
}  // namespace dlvr
