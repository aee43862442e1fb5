#include "gateway/placement/repair_plan.h"

#include <gmock/gmock.h>

#include <functional>

#include "common/protocol/copy.h"
#include "gateway/placement/census.h"
#include "gateway/placement/placement.h"
#include "gateway/placement/rebalance.h"

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::UnorderedElementsAre;

constexpr TimestepKey kKey{7, 0};

// One timestep on equal holders, on which jobs succeed at once.
class RepairPlanTest : public testing::Test {
 protected:
  void start(int holders, int groups, int side_blocks, const std::function<Replicas(CubeId)>& replicas_of) {
    for (int id = 0; id < holders; ++id) {
      view.holders.push_back({.presence = HolderView::live, .settled = true, .group = id % groups});
    }
    const Geometry geometry{.shape = {32 * side_blocks, 32 * side_blocks, 32 * side_blocks}, .block = 32};
    view.block_tables.emplace_back(kKey, geometry, 2);
    for (BlockId block = 0; block < geometry.block_count(); ++block)
      record(block, replicas_of(Cubes(geometry, 2).of(block)));
  }

  // Holders from `used` on get nothing.
  void start_spread(int holders, int used) {
    std::vector<Candidate> candidates;
    candidates.reserve(used);
    for (int id = 0; id < used; ++id) candidates.push_back({static_cast<HolderId>(id), id % 6, 1, 1e9});
    const std::vector<Replicas> layout = make_layout({{0, 0, 0}, {8, 8, 8}}, candidates, {}, 1);
    start(holders, 6, 16, [&](CubeId cube) { return layout[cube]; });
  }

  void record(BlockId block, const Replicas& replicas) {
    const uint32_t number = block / kPageBlocks;
    const BlockId size = page_size(block_table().replicas().size(), number);
    ReplicasPage page{std::vector<Fingerprint>(size, 5), std::vector<Replicas>(size)};
    std::ranges::copy(block_table().replicas().page(number), page.replicas.begin());
    page.replicas[block % kPageBlocks] = replicas;
    block_table().merge(number, page.encode(), block_table().revision() + 1);
  }

  void finish(const std::vector<CopyJob>& jobs) {
    for (CopyJob job : jobs) {
      for (const BlockId block : job.blocks) view.findings.lost.erase({kKey, block, job.replicas[job.place]});
      job.replicas[job.place] = job.target;
      const auto group = [&](int place) { return view.holders[job.replicas[place]].group; };
      EXPECT_EQ((std::set{group(0), group(1), group(2)}).size(), 3);
      for (const BlockId block : job.blocks) record(block, job.replicas);
    }
    ++view.seed;
  }

  BlockTable& block_table() { return view.block_tables[0]; }
  uint64_t copies_on(HolderId holder) { return count_holdings(view.block_tables)[holder].copies; }

  RepairView view;
};

Replicas first_three(CubeId /*cube*/) { return {0, 1, 2}; }

TEST_F(RepairPlanTest, WaitsOutTheGracePeriod) {
  start(6, 3, 2, first_three);
  view.holders[1].presence = HolderView::absent;
  EXPECT_THAT(plan_repair(view).jobs, IsEmpty());
  EXPECT_EQ(plan_repair(view).blocks_short, 8);

  view.holders[1].presence = HolderView::gone;
  const RepairPlan plan = plan_repair(view);
  ASSERT_EQ(plan.jobs.size(), 1);
  EXPECT_EQ(plan.jobs[0].target, 4);
  EXPECT_EQ(plan.jobs[0].blocks.size(), 8);
  EXPECT_THAT(plan.jobs[0].sources, UnorderedElementsAre(0, 2));

  view.running = plan.jobs;
  EXPECT_THAT(plan_repair(view).jobs, IsEmpty());
  EXPECT_EQ(plan_repair(view).copies_to_make, 8);
}

TEST_F(RepairPlanTest, RefillsOneLostCopyBesideTheRestOfItsCube) {
  start(60, 6, 2, first_three);
  view.findings.lost.assign(2, {{kKey, 3, 2}});
  const RepairPlan plan = plan_repair(view);
  ASSERT_EQ(plan.jobs.size(), 1);
  EXPECT_EQ(plan.jobs[0].target, 2);
  EXPECT_THAT(plan.jobs[0].blocks, ElementsAre(3));
  EXPECT_THAT(plan.jobs[0].sources, UnorderedElementsAre(0, 1));
}

TEST_F(RepairPlanTest, TakesTheFewestCopiesFirst) {
  start(12, 6, 8, [](CubeId cube) { return cube == 50 ? Replicas{0, 1, 3} : Replicas{0, 1, 2}; });
  view.holders[0].presence = HolderView::gone;
  view.holders[3].presence = HolderView::absent;
  EXPECT_EQ(plan_repair(view).jobs.at(0).cube, 50);
}

TEST_F(RepairPlanTest, AdoptsASpareCopyEvenIfItIsTheLast) {
  start(60, 6, 1, first_three);
  for (const int id : {0, 1, 2}) view.holders[id].presence = HolderView::gone;
  EXPECT_THAT(plan_repair(view).jobs, IsEmpty());
  EXPECT_EQ(plan_repair(view).blocks_unreadable, 1);
  view.findings.spare.assign(33, {{kKey, 0, 33}});
  EXPECT_EQ(plan_repair(view).jobs.at(0).target, 33);
}

TEST_F(RepairPlanTest, AdoptsASpareCopyOnAFullHolderAndTriesItAgain) {
  start(6, 3, 1, first_three);
  for (const int id : {0, 1, 2}) view.holders[id].presence = HolderView::absent;
  for (HolderView& holder : view.holders) holder.room_bytes = 0;
  view.findings.spare.assign(4, {{kKey, 0, 4}});
  const CopyJob job = plan_repair(view).jobs.at(0);
  EXPECT_EQ(job.target, 4);
  EXPECT_THAT(job.blocks, ElementsAre(0));
  view.failed[{kKey, job.cube}] = {false, 4};
  EXPECT_EQ(plan_repair(view).jobs.at(0).target, 4);
}

TEST_F(RepairPlanTest, TheLastCopyIsAdoptedOnADrainingHolderIfAllOthersAreFull) {
  start(6, 3, 1, first_three);
  for (const int id : {0, 1, 2}) view.holders[id].presence = HolderView::gone;
  for (HolderView& holder : view.holders) holder.room_bytes = 0;
  view.holders[4].draining = true;
  view.findings.spare.assign(4, {{kKey, 0, 4}});
  ASSERT_EQ(plan_repair(view).jobs.size(), 1);
  EXPECT_EQ(plan_repair(view).jobs[0].target, 4);
  view.holders[0].presence = HolderView::live;
  EXPECT_THAT(plan_repair(view).jobs, IsEmpty());
}

TEST_F(RepairPlanTest, AVacantPlaceIsShortOfACopyAndIsFilledAtOnce) {
  start(6, 3, 1, [](CubeId) { return Replicas{0, kNoHolder, kNoHolder}; });
  const RepairPlan plan = plan_repair(view);
  EXPECT_EQ(plan.blocks_short, 1);
  EXPECT_EQ(plan.copies_to_make, 2);
  EXPECT_EQ(plan.jobs.at(0).place, 1);
  EXPECT_NE(plan.jobs.at(0).target % 3, 0);
}

TEST_F(RepairPlanTest, ASpareCopyEndsTheGracePeriodIfItFitsOrHoldsUpADrain) {
  start(9, 3, 1, first_three);
  view.holders[0].presence = HolderView::absent;
  view.findings.spare.assign(4, {{kKey, 0, 4}});
  EXPECT_THAT(plan_repair(view).jobs, IsEmpty());
  view.findings.spare.assign(3, {{kKey, 0, 3}});
  EXPECT_EQ(plan_repair(view).jobs.at(0).target, 3);
  view.holders[3].draining = true;
  EXPECT_EQ(plan_repair(view).jobs.at(0).target, 6);
}

TEST_F(RepairPlanTest, FillsThePlaceThatCanBeFilled) {
  start(5, 3, 1, [](CubeId) { return Replicas{2, 0, 1}; });
  view.holders[2].presence = view.holders[0].presence = HolderView::gone;
  EXPECT_EQ(plan_repair(view).jobs.at(0).target, 3);
}

TEST_F(RepairPlanTest, AGroupWithAFewBytesLeftHoldsUpNoOther) {
  start(6, 3, 2, first_three);
  view.holders[0].presence = view.holders[1].presence = HolderView::gone;
  view.holders[3].room_bytes = 1000;
  const RepairPlan plan = plan_repair(view);
  EXPECT_EQ(plan.jobs.at(0).target, 4);
  EXPECT_EQ(plan.copies_to_make, 8);
  EXPECT_EQ(plan.copies_stuck, 8);
}

TEST_F(RepairPlanTest, MovesAsMuchOfACubeAsFits) {
  start(6, 3, 2, first_three);
  view.holders[0].presence = HolderView::gone;
  view.holders[3].room_bytes = 3 * block_bytes(block_table().geometry());
  EXPECT_EQ(plan_repair(view).jobs.at(0).blocks.size(), 3);
}

TEST_F(RepairPlanTest, CubesThatAreStuckOrRestingHideNoOthers) {
  constexpr CubeId kLast = 17 * 17 * 17 - 1;
  start(9, 3, 34, [](CubeId cube) { return cube == kLast ? Replicas{6, 4, 2} : Replicas{0, 1, 2}; });
  view.holders[0].presence = view.holders[4].presence = HolderView::gone;
  for (CubeId cube = 0; cube < kLast; ++cube) view.failed[{kKey, cube}] = {.resting = true};
  EXPECT_EQ(plan_repair(view).jobs.at(0).cube, kLast);
  view.failed.clear();
  view.holders[3].room_bytes = view.holders[6].room_bytes = 1000;
  EXPECT_EQ(plan_repair(view).jobs.at(0).cube, kLast);
}

TEST_F(RepairPlanTest, TriesAnotherTargetAfterAFailureIfThereIsOne) {
  start(6, 3, 2, first_three);
  view.findings.lost.assign(2, {{kKey, 3, 2}});
  view.holders[2].shunned = true;
  EXPECT_EQ(plan_repair(view).jobs.at(0).target, 5);
  view.holders[2].shunned = false;
  view.failed[{kKey, 0}] = {.target = 2};
  EXPECT_EQ(plan_repair(view).jobs.at(0).target, 5);
  view.holders[5].presence = HolderView::absent;
  EXPECT_EQ(plan_repair(view).jobs.at(0).target, 2);
}

TEST_F(RepairPlanTest, FillingGoesOnOnceTheHolderHasSettledAgain) {
  start_spread(25, 24);
  std::set<HolderId> filling;
  while (copies_on(24) < 0.6 * 4096 * 3 / 25) finish(plan_rebalance(view, filling).jobs);
  view.holders[24].settled = false;
  EXPECT_THAT(plan_rebalance(view, filling).jobs, IsEmpty());
  view.holders[24].settled = true;
  EXPECT_THAT(plan_rebalance(view, filling).jobs, Not(IsEmpty()));
}

TEST_F(RepairPlanTest, SkipsTargetsThatAreFullDrainingOrAbsent) {
  start(15, 3, 2, first_three);
  view.holders[0].draining = view.holders[3].draining = true;
  view.holders[6].room_bytes = 1000;
  view.holders[9].presence = HolderView::absent;
  for (view.seed = 0; view.seed < 20; ++view.seed) EXPECT_EQ(plan_repair(view).jobs.at(0).target, 12);
  EXPECT_EQ(plan_repair(view).blocks_short, 0);
}

TEST_F(RepairPlanTest, SpreadsALostHolderOverManyLinks) {
  start_spread(60, 60);
  view.holders[9].presence = HolderView::gone;
  const RepairPlan plan = plan_repair(view);
  std::set<HolderId> sources, targets;
  for (const CopyJob& job : plan.jobs) {
    sources.insert(job.sources[0]);
    targets.insert(job.target);
  }
  EXPECT_GE(sources.size(), 15);
  EXPECT_GE(targets.size(), 15);
}

TEST_F(RepairPlanTest, GetsThroughAWholeGroup) {
  start_spread(60, 60);
  for (int id = 0; id < 60; id += 6) view.holders[id].presence = HolderView::gone;
  for (int turn = 0; turn < 20; ++turn) finish(plan_repair(view).jobs);
  EXPECT_EQ(plan_repair(view).blocks_short, 0);
}

TEST_F(RepairPlanTest, RebalancingFillsANewHolderAndThenRests) {
  start_spread(25, 24);
  std::set<HolderId> filling;
  view.holders[24].settled = false;
  EXPECT_THAT(plan_rebalance(view, filling).jobs, IsEmpty());
  view.holders[24].settled = true;
  EXPECT_THAT(plan_rebalance(view, filling).jobs, Not(IsEmpty()));
  for (int turn = 0; turn < 100; ++turn) finish(plan_rebalance(view, filling).jobs);
  EXPECT_NEAR(copies_on(24), 0.9 * 4096 * 3 / 25, 8);

  view.holders[3].speed = 1.7;
  EXPECT_THAT(plan_rebalance(view, filling).jobs, IsEmpty());
}

TEST_F(RepairPlanTest, TheCensusComparesADiskWithTheRecord) {
  start(6, 3, 2, first_three);
  record(7, {3, 1, 2});
  EXPECT_THAT(recorded_digests(block_table(), 5),
              ElementsAre(testing::_, testing::_, testing::_, digest_term(7, 5), 0));
  const std::vector<BlockKey> other_content = {{kKey, 7, 6}};
  EXPECT_THAT(blocks_lacking(block_table(), 3, other_content), ElementsAre(7));
  EXPECT_EQ(standing_of(&block_table(), 3, {kKey, 7, 5}), CopyStanding::recorded);
  EXPECT_EQ(standing_of(&block_table(), 0, {kKey, 7, 5}), CopyStanding::spare);
  EXPECT_EQ(standing_of(&block_table(), 3, {kKey, 7, 6}), CopyStanding::other_content);
  EXPECT_EQ(standing_of(&block_table(), 3, {kKey, 8, 5}), CopyStanding::unsaved);
}

}  // namespace
}  // namespace dlvr
