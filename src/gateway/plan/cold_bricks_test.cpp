#include <gtest/gtest.h>

#include "gateway/plan/read_ahead.h"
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
    return tag_of(brick_around(timestep.facts->key, timestep.facts->tree, {block}, region, level));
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

TEST_F(ColdBricksTest, AnEighthOfARegionTakesLittleMoreThanAnEighthOfTheReading) {
  const RankedView ranked_view = test_ranked_view(timestep);
  const Assigner assigner(ranked_view, timestep, fleet, fleet.holders(), 1);
  const auto reading_s = [&](const Piece& piece) {
    const PieceEstimate estimate = assigner.estimate(piece, Cuts::all_at(2));
    return assigner.share(estimate, estimate.stripes, {{4, 2}}, Priority::normal, kTestStart).shares.at(0).disk_seconds;
  };
  EXPECT_NEAR(reading_s(ranked_view.split(ranked_view.whole()).front()) / reading_s(ranked_view.whole()), 0.16, 0.035);
}

TEST_F(ColdBricksTest, WorkThatHasAChoiceLeavesHoldersThatAreUsuallyWantedOrBusyWithSketches) {
  const RankedView ranked_view = test_ranked_view(timestep, 1);
  const Assigner assigner(ranked_view, timestep, fleet, fleet.holders(), 1);
  const PieceEstimate estimate = assigner.estimate(ranked_view.whole(), Cuts::all_at(0));
  const auto chosen = [&](Priority priority) {
    return assigner.share(estimate, estimate.stripes, {{0}, {1}}, priority, kTestStart).shares.at(0).by.holder;
  };
  fleet.prices.note_arrival({1});
  for (const HolderId dear : {0, 1}) {
    HolderModel& holder = fleet.holders()[dear];
    holder.usual_wait_s[kHolders] = 0.3;
    EXPECT_NE(chosen(Priority::normal), dear);
    EXPECT_NE(chosen(Priority::urgent), dear);
    holder.usual_wait_s = {};
    holder.urgent_share = 0.5;
    EXPECT_NE(chosen(Priority::normal), dear);
    holder.urgent_share = 0;
  }
}

TEST_F(ColdBricksTest, WithNoTimeForTheDisksAPassBuysWhatIsInMemory) {
  const RankedView ranked_view = test_ranked_view(timestep, 1);
  const Planner planner(ranked_view, timestep, fleet);
  const Tariff tariff{.room = {10, 1e-6, 10, 10}};
  EXPECT_TRUE(planner.best_cuts(tariff).is_coarsest());
  const BlockId block = ranked_view.ranking()[0].id;
  report((*timestep.replicas)[block][1], {.warm = {tag(timestep.facts->geometry.block_at(block), 0, 0)}});
  EXPECT_EQ(planner.best_cuts(tariff).level(0), 0);
}

TEST_F(ColdBricksTest, OneHolderReadsABlockAheadUnlessOneHasIt) {
  const RankedView ranked_view = test_ranked_view(timestep, 1);
  const auto tasks = plan_reading(ranked_view, timestep, fleet, 2s, 2s, kTestStart);
  ASSERT_EQ(tasks.size(), 1);
  const auto& [holder, own] = *tasks.begin();
  EXPECT_EQ(*own.at(0).levels, std::vector<Level>{0});
  report(holder, {.warm = {tag(own[0].scenes[0].places.low, 0, 0)}});
  EXPECT_TRUE(plan_reading(ranked_view, timestep, fleet, 2s, 2s, kTestStart).empty());
}

TEST(RequestPredictor, FollowsPlaybackEitherWayAndADragOnceASecond) {
  RequestPredictor predictor;
  Time now = kTestStart + 1h;
  const auto next_after = [&](uint32_t timestep, Duration pause) {
    const std::optional<Forecast> forecast = predictor.next_after({7, timestep}, now += pause);
    return forecast ? static_cast<int>(forecast->timestep) : -1;
  };
  EXPECT_EQ(next_after(3, 2s), -1);
  EXPECT_EQ(next_after(5, 2s), 7);
  EXPECT_EQ(next_after(4, 2s), 3);
  EXPECT_EQ(next_after(1, 2s), -1);
  EXPECT_EQ(next_after(1, 2s), -1);
  EXPECT_EQ(next_after(1, 100ms), 1);
  EXPECT_EQ(next_after(1, 100ms), -1);
}

}  // namespace
}  // namespace dlvr
