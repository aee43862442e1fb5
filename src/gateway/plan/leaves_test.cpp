// Plans for refined timesteps.
#include <gtest/gtest.h>

#include <map>

#include "common/protocol/task_blocks.h"
#include "common/volume/test_trees.h"
#include "gateway/plan/cover.h"
#include "gateway/plan/read_demand.h"
#include "gateway/plan/test_fleet.h"

namespace dlvr {
namespace {

constexpr BlockId kRun = 200;  // Of ids with the same holders.

BlockTree refined_around_a_point() {
  const Vec3 core{{30, 33, 35}};
  const PlainTree plain({{64, 64, 64}, 32}, [&](const PlainLeaf& block) {
    const Vec3 size = block.bounds.max - block.bounds.min;
    return block.tier < 11 && length(block.bounds.min + 0.5 * size - core) < 2 * size[0];
  });
  return BlockTree::parse(plain.geometry, plain.split);
}

// Each leaf is a pixel wide.
class RefinedPlans : public testing::Test {
 protected:
  RefinedPlans() {
    for (BlockId id = 0; id < tree.leaf_count(); ++id) {
      const auto first = static_cast<HolderId>(id / kRun % 3 * kCopies);
      replicas.push_back({first, static_cast<HolderId>(first + 1), static_cast<HolderId>(first + 2)});
      fingerprints.push_back(1000 + id);
      if (id % 7 != 0) ranking.push_back({.id = id, .effort = {8, 4, 2, 1}, .pixels = 1, .end_stripe = 1, .pitch = 32});
    }
    timestep = {
        std::make_shared<const TimestepFacts>(TimestepKey{}, tree, fingerprints, std::vector<Summary>(replicas.size())),
        std::make_shared<const std::vector<Replicas>>(replicas)};
    add_test_holders(fleet);
    for (HolderModel& holder : fleet.holders()) holder.reads.cold.fill({1e-9, 1, 1});
  }

  const BlockTree tree = refined_around_a_point();
  std::vector<Replicas> replicas;
  std::vector<Fingerprint> fingerprints;
  Ranking ranking;
  ReadyTimestep timestep;
  FleetModel fleet;
};

TEST_F(RefinedPlans, ExpectFewRaysToReadFewLeaves) {
  const RankedView ranked_view(tree, kTestCamera, ranking, 0, 0, {1024, 1024});
  const auto disk_seconds = [&](RayGrid grid) {
    Assigner assigner(ranked_view, timestep, fleet, fleet.holders(), 1);
    return cover(assigner, {.grid = grid}, {Priority::normal, kTestStart, Time::max(), Time::max()}).demand[kDisks];
  };
  EXPECT_LT(disk_seconds(8), disk_seconds(0) / 10);
}

TEST_F(RefinedPlans, CountWhatEvenSmallLeavesTakeToRead) {
  const ReadDemand demand = read_demand(RankedView(tree, kTestCamera, ranking), timestep, fleet);
  EXPECT_GT(demand.back()[0].effort, ranking.size() * sizeof(float) * 32 * 32 * 32);
}

TEST_F(RefinedPlans, GiveEachTaskManyLeavesWhateverTheirTiers) {
  const RankedView ranked_view(tree, kTestCamera, ranking);
  Assigner assigner(ranked_view, timestep, fleet, fleet.holders(), 1);
  const Cuts cuts{{100, 500, 900}};

  const PassPlan plan = cover(assigner, cuts, {Priority::normal, kTestStart, Time::max(), Time::max()});
  ASSERT_GT(tree.leaf_count(), 10 * kRun);
  EXPECT_LE(plan.assignments.size(), ranking.size() / 20);
  std::map<BlockId, Level> drawn;
  for (const Assignment& assignment : plan.assignments) {
    const Share& share = assignment.sharing.shares.at(0);
    const Task task = assigner.task_for(assignment.estimate, assigner.levels_of(assignment.estimate), share);
    auto fingerprint = task.fingerprints.begin();
    for_each_drawn_block(tree.geometry(), task, [&](const DrawnBlock& block) {
      EXPECT_EQ(block.box, tree.leaf(block.id));
      EXPECT_EQ(*fingerprint++, fingerprints[block.id]);
      EXPECT_EQ(std::ranges::count(replicas[block.id], share.by.holder), 1);
      EXPECT_TRUE(drawn.emplace(block.id, block.level).second);
    });
  }
  ASSERT_EQ(drawn.size(), ranking.size());
  for (Rank rank = 0; rank < ranking.size(); ++rank) EXPECT_EQ(drawn.at(ranking[rank].id), cuts.level(rank));
}

}  // namespace
}  // namespace dlvr
