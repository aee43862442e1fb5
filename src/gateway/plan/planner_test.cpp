#include "gateway/plan/planner.h"

#include <gtest/gtest.h>

#include "gateway/plan/test_fleet.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

class PlannerTest : public testing::Test {
 protected:
  PlannerTest() { add_test_holders(fleet); }

  PassPlan cover_all(const RankedView& ranked_view, const Cuts& cuts, Priority priority = Priority::normal,
                     Duration time = 10s) {
    Assigner assigner(ranked_view, timestep, fleet, fleet.holders(), 1);
    return cover(assigner, cuts, terms_of(priority, time));
  }

  static PassTerms terms_of(Priority priority, Duration time) {
    return {priority, kTestStart, kTestStart + time, kTestStart + time * 5 / 4};
  }

  PassPlan refine(const RankedView& ranked_view, Duration time) const {
    const Tariff tariff = fleet.prices.tariff({}, to_seconds(time), to_seconds(time), fleet.tuning);
    const Planner planner(ranked_view, timestep, fleet);
    return planner.plan_better(planner.error_of({}), tariff, 0, 0, terms_of(Priority::normal, time))
        .value_or(PassPlan());
  }

  RegionKey region_around(const Index3& at, Level finest) const {
    const IndexBox cell = geometry.cell_around(at, region_edge(geometry.block, finest));
    return timestep.facts->region(finest, geometry.block_id(cell.low));
  }

  bool can_draw(const Drawer& drawer, const Index3& at, Level level) const {
    if (fleet.holders()[drawer.holder].standing == Standing::failed || level < drawer.region) return false;
    return drawer.region ? std::ranges::count(fleet.region_holders(region_around(at, drawer.region)), drawer.holder)
                         : std::ranges::count((*timestep.replicas)[geometry.block_id(at)], drawer.holder);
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

  void expect_partition(const RankedView& ranked_view, const PassPlan& plan) const {
    std::vector<int> times_covered(ranked_view.ranking().size());
    for (const Assignment& assignment : plan.assignments) {
      for (const RankedView::Entry& entry : ranked_view.entries(assignment.estimate.piece)) {
        ++times_covered[entry.rank];
        expect_shared_out(assignment.sharing, ranked_view.ranking()[entry.rank], plan.cuts.level(entry.rank));
      }
    }
    EXPECT_EQ(times_covered, std::vector(times_covered.size(), 1));
  }

  static std::array<double, kTestHolders> effort_by_holder(const PassPlan& plan) {
    std::array<double, kTestHolders> efforts{};
    for (const Assignment& assignment : plan.assignments) {
      for (const Share& share : assignment.sharing.shares) {
        efforts[share.by.holder] += share.part * assignment.estimate.raw_effort;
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
    const RankedView ranked_view = test_ranked_view(timestep, random() % 65, seed);
    Cuts cuts;
    for (Rank& end : cuts.ends) end = random() % 2 * (random() % 65);
    std::ranges::sort(cuts.ends);
    const auto priority = static_cast<Priority>(random() % kPriorities);
    expect_partition(ranked_view, cover_all(ranked_view, cuts, priority, seed % 2 ? 200ms : 5000ms));
  }
}

TEST_F(PlannerTest, ARegionMakesFewerPartialImages) {
  const RankedView ranked_view = test_ranked_view(timestep);
  const size_t without = cover_all(ranked_view, {}).assignments.size();
  for (const HolderId holder : {3, 4, 5}) fleet.add_region(region_around({0, 0, 0}, kCoarsest), holder);
  EXPECT_LT(cover_all(ranked_view, {}).assignments.size(), without);
}

TEST_F(PlannerTest, WorkGoesToFastIdleHoldersThatAreWell) {
  fleet.holders()[0].speed /= 20;
  fleet.note_load(3, {.speed = 1e7, .backlog_s = {5, 5, 5, 5}}, kTestStart);
  set_standing(fleet, 6, Standing::doubtful);
  const auto efforts = effort_by_holder(cover_all(test_ranked_view(timestep), Cuts::all_at(0)));
  for (const HolderId shunned : {0, 3, 6}) EXPECT_LT(efforts[shunned], efforts[shunned + 1] / 4) << shunned;
}

TEST_F(PlannerTest, AStarvedHolderThatAloneHasEveryBlockGetsNone) {
  auto replicas = std::make_shared<std::vector<Replicas>>(*timestep.replicas);
  for (Replicas& homes : *replicas) homes[0] = 0;
  const ReadyTimestep all_on_one{timestep.facts, replicas};
  for (const HolderId holder : {3, 4, 5}) fleet.add_region(region_around({}, kCoarsest), holder);
  fleet.note_load(0, {.speed = 1e7, .usual_speed = 1e9}, kTestStart);
  const RankedView ranked_view = test_ranked_view(timestep);
  const PassPlan plan = Planner(ranked_view, all_on_one, fleet).plan(Cuts::all_at(0), terms_of(Priority::normal, 10s));
  const auto efforts = effort_by_holder(plan);
  EXPECT_EQ(efforts[0], 0);
  EXPECT_GT(efforts[1], 0);
}

TEST_F(PlannerTest, ACoverBooksItsHoldersForItsOwnAndLaterPriorities) {
  const PassPlan plan = cover_all(test_ranked_view(timestep), Cuts::all_at(0), Priority::normal);
  const HolderModel& holder = fleet.holders()[plan.assignments[0].sharing.shares[0].by.holder];
  EXPECT_EQ(holder.processor.wait_s(Priority::urgent, kTestStart), 0);
  EXPECT_GT(holder.processor.wait_s(Priority::normal, kTestStart), 0);
  EXPECT_GT(holder.processor.wait_s(Priority::background, kTestStart), 0);
}

TEST_F(PlannerTest, RefinementUsesTheTimeThatThereIs) {
  const RankedView ranked_view = test_ranked_view(timestep);
  EXPECT_TRUE(refine(ranked_view, 1ms).cuts.is_coarsest());

  const PassPlan hurried = refine(ranked_view, 200ms);
  ASSERT_FALSE(hurried.cuts.is_coarsest());
  expect_partition(ranked_view, hurried);
  EXPECT_LT(hurried.demand[kHolders], 0.2);
  size_t late_blocks = 0;
  for (const Assignment& assignment : hurried.assignments) {
    EXPECT_EQ(assignment.risky, assignment.sharing.finish > kTestStart + 200ms);
    late_blocks += assignment.risky ? assignment.estimate.counts[assignment.estimate.finest] : 0;
  }
  EXPECT_LT(late_blocks, ranked_view.ranking().size() / 8);

  EXPECT_EQ(refine(ranked_view, 10s).cuts.level(ranked_view.ranking().size() - 1), 0);
}

TEST_F(PlannerTest, NoWorkIsPlannedWithoutHope) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    std::mt19937_64 random(seed);
    for (HolderModel& holder : fleet.holders()) holder.speed = 1e5 * (1 << random() % 8);
    for (const Assignment& assignment : refine(test_ranked_view(timestep, 64, seed), 800ms).assignments) {
      if (assignment.estimate.finest == kCoarsest) continue;
      EXPECT_LE(to_seconds(assignment.sharing.soonest - kTestStart), fleet.tuning.overshoot) << seed;
    }
  }
}

TEST_F(PlannerTest, NoWorkIsPlannedWhoseTimeTheRoundTripTakes) {
  for (HolderModel& holder : fleet.holders()) holder.round_trip = 100ms;
  for (Duration time = 60ms; time < 160ms; time += 2ms) {
    for (const Assignment& assignment : refine(test_ranked_view(timestep, 16), time).assignments) {
      if (assignment.estimate.finest == kCoarsest) continue;
      for (const Share& share : assignment.sharing.shares)
        EXPECT_LT(share.seconds, 2 * to_seconds(time * 5 / 4 - 100ms)) << time / 1ms;
    }
  }
}

TEST_F(PlannerTest, AFastHolderBehindANarrowLinkGetsLittleWork) {
  fleet.note_load(0, {.speed = 1e8, .link_bytes_per_s = 1e3}, kTestStart);
  const auto efforts = effort_by_holder(cover_all(test_ranked_view(timestep), Cuts::all_at(0)));
  EXPECT_LT(efforts[0], efforts[1] / 4);
}

TEST_F(PlannerTest, ASwampedFleetDoesNotBreakASketchIntoSingleBlocks) {
  const Geometry large{{512, 512, 512}, 32};
  const size_t blocks = large.block_count();
  const ReadyTimestep ready{
      std::make_shared<const TimestepFacts>(TimestepKey{1, 0}, large, std::vector<Fingerprint>(blocks),
                                            std::vector<Summary>(blocks)),
      std::make_shared<const std::vector<Replicas>>(blocks, Replicas{0, 1, 2})};
  for (HolderId holder = 0; holder < kTestHolders; ++holder) {
    fleet.add_region(ready.facts->region(kCoarsest, 0), holder);
    fleet.holders()[holder].processor.book(Priority::urgent, 60, kTestStart);
  }
  const RankedView ranked_view(large, kTestCamera, made_up_ranking(large, blocks, 1));
  const PassPlan plan = Planner(ranked_view, ready, fleet).plan({}, terms_of(Priority::urgent, 2s));
  EXPECT_LT(plan.assignments.size(), 300);
  EXPECT_GT(plan.finish, kTestStart + 60s);
}

}  // namespace
}  // namespace dlvr
