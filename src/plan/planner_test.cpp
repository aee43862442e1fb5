#include "plan/planner.h"

#include <gtest/gtest.h>

#include "plan/test_fleet.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

class PlannerTest : public testing::Test {
 protected:
  PlannerTest() { add_test_holders(fleet); }

  PassPlan cover_all(const Lineup& lineup, const Cuts& cuts, Priority priority = Priority::normal,
                     Duration time = 10s) {
    Assigner assigner(lineup, timestep, fleet, fleet.holders(), 1);
    return cover(assigner, {lineup.whole()}, cuts, {priority, kTestStart, kTestStart + time});
  }

  PassPlan refine(const Lineup& lineup, Duration time) const {
    return plan_refinement(lineup, timestep, fleet, {.pass = {Priority::normal, kTestStart, kTestStart + time}});
  }

  RegionKey region_around(const Index3& at, Level finest) const {
    const IndexBox cell = geometry.cell_around(at, region_edge(geometry.block, finest));
    return timestep.facts->region(finest, geometry.block_id(cell.low));
  }

  bool can_draw(const Drawer& drawer, const Index3& at, Level level) const {
    if (fleet.holders()[drawer.holder].standing == Standing::failed || level < drawer.region) return false;
    return drawer.region ? std::ranges::count(fleet.region_holders(region_around(at, drawer.region)), drawer.holder)
                         : std::ranges::count((*timestep.homes)[geometry.block_id(at)], drawer.holder);
  }

  // Every stripe of the block goes to one holder that can draw it, unless there is no such holder.
  void expect_shared_out(const Sharing& sharing, const RankedBlock& block, Level level) const {
    const Index3 at = geometry.block_at(block.id);
    for (const Share& share : sharing.shares) EXPECT_TRUE(can_draw(share.by, at, level));
    if (sharing.shares.empty()) {
      for (HolderId holder = 0; holder < kTestHolders; ++holder) {
        for (Level region = 0; region < kLevels; ++region) EXPECT_FALSE(can_draw({holder, region}, at, level));
      }
      return;
    }
    for (int stripe = block.first_stripe; stripe < block.end_stripe; ++stripe) {
      const auto draws_it = [&](const Share& share) { return share.stripes & stripe_bit(stripe); };
      EXPECT_EQ(std::ranges::count_if(sharing.shares, draws_it), 1);
    }
  }

  void expect_partition(const Lineup& lineup, const PassPlan& plan) const {
    std::vector<int> times_covered(lineup.ranking().size());
    for (const Allotment& allotment : plan.allotments) {
      for (const Lineup::Entry& entry : lineup.entries(allotment.sketch.piece)) {
        ++times_covered[entry.rank];
        expect_shared_out(allotment.sharing, lineup.ranking()[entry.rank], plan.cuts.level(entry.rank));
      }
    }
    EXPECT_EQ(times_covered, std::vector(times_covered.size(), 1));
  }

  static std::array<double, kTestHolders> effort_by_holder(const PassPlan& plan) {
    std::array<double, kTestHolders> efforts{};
    for (const Allotment& allotment : plan.allotments) {
      for (const Share& share : allotment.sharing.shares) {
        efforts[share.by.holder] += share.part * allotment.sketch.raw_effort;
      }
    }
    return efforts;
  }

  const ReadyTimestep timestep = test_timestep();
  const Geometry geometry = timestep.facts->geometry;
  FleetModel fleet;
};

TEST_F(PlannerTest, ACoverIsAPartitionOnHoldersThatHaveTheData) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    fleet = {};
    add_test_holders(fleet);
    for (HolderId id = 0; id < kTestHolders; ++id) {
      set_standing(fleet, id, static_cast<Standing>(random() % 3));
      fleet.holders()[id].speed = 1e5 * (1 << random() % 10);
      if (random() % 3 == 0) fleet.add_region(region_around({0, 0, 0}, 1 + random() % 3), id);
    }
    const Lineup lineup = test_lineup(timestep, random() % 65, seed);
    Cuts cuts;
    for (Rank& end : cuts.ends) end = random() % 2 * (random() % 65);
    std::ranges::sort(cuts.ends);
    const auto priority = static_cast<Priority>(random() % kPriorities);
    expect_partition(lineup, cover_all(lineup, cuts, priority, seed % 2 ? 200ms : 5000ms));
  }
}

TEST_F(PlannerTest, ARegionMakesFewerPartialImages) {
  const Lineup lineup = test_lineup(timestep);
  const size_t without = cover_all(lineup, {}).allotments.size();
  fleet.add_region(region_around({0, 0, 0}, kCoarsest), 4);
  EXPECT_LT(cover_all(lineup, {}).allotments.size(), without);
}

TEST_F(PlannerTest, WorkGoesToFastIdleHoldersThatAreWell) {
  fleet.holders()[0].speed /= 20;
  fleet.note_load(3, {.speed = 1e7, .backlog_s = {5, 5, 5}}, kTestStart);
  set_standing(fleet, 6, Standing::doubtful);
  const auto efforts = effort_by_holder(cover_all(test_lineup(timestep), Cuts::all_at(0)));
  for (const HolderId shunned : {0, 3, 6}) EXPECT_LT(efforts[shunned], efforts[shunned + 1] / 4) << shunned;
}

TEST_F(PlannerTest, ACoverBooksItsHoldersForItsOwnAndLaterPriorities) {
  const PassPlan plan = cover_all(test_lineup(timestep), Cuts::all_at(0), Priority::normal);
  const HolderModel& holder = fleet.holders()[plan.allotments[0].sharing.shares[0].by.holder];
  EXPECT_EQ(holder.free_for(Priority::urgent, kTestStart), kTestStart);
  EXPECT_GT(holder.free_for(Priority::normal, kTestStart), kTestStart);
  EXPECT_GT(holder.free_for(Priority::background, kTestStart), kTestStart);
}

TEST_F(PlannerTest, RefinementUsesTheTimeThatThereIs) {
  const Lineup lineup = test_lineup(timestep);
  EXPECT_TRUE(refine(lineup, 0ms).cuts.is_floor());

  const PassPlan hurried = refine(lineup, 200ms);
  ASSERT_FALSE(hurried.cuts.is_floor());
  expect_partition(lineup, hurried);
  EXPECT_LT(hurried.effort, 0.2 * fleet.capacity());
  size_t late_blocks = 0;
  for (const Allotment& allotment : hurried.allotments) {
    EXPECT_EQ(allotment.late, allotment.sharing.finish > kTestStart + 200ms);
    late_blocks += allotment.late ? allotment.sketch.counts[allotment.sketch.finest] : 0;
  }
  EXPECT_LT(late_blocks, lineup.ranking().size() / 8);

  EXPECT_EQ(refine(lineup, 10s).cuts.level(lineup.ranking().size() - 1), 0);
}

TEST_F(PlannerTest, ASwampedFleetDoesNotBreakAFloorIntoSingleBlocks) {
  const Geometry large{{512, 512, 512}, 32};
  const size_t blocks = large.block_count();
  const ReadyTimestep ready{
      std::make_shared<const TimestepFacts>(TimestepKey{1, 0}, large, std::vector<Fingerprint>(blocks),
                                            std::vector<Summary>(blocks)),
      std::make_shared<const std::vector<Homes>>(blocks, Homes{0, 1, 2})};
  for (HolderId holder = 0; holder < kTestHolders; ++holder) {
    fleet.add_region(ready.facts->region(kCoarsest, 0), holder);
    fleet.holders()[holder].book(Priority::urgent, 60, 0, kTestStart);
  }
  const Lineup lineup(large, kTestCamera, made_up_ranking(large, blocks, 1));
  const PassPlan plan = plan_floor(lineup, ready, fleet, kCoarsest, {Priority::urgent, kTestStart, kTestStart + 2s});
  EXPECT_LT(plan.allotments.size(), 300);
  EXPECT_GT(plan.finish, kTestStart + 60s);
}

}  // namespace
}  // namespace dlvr
