#include "gateway/placement/together.h"

#include <gmock/gmock.h>

#include <random>

#include "gateway/placement/census.h"
#include "gateway/placement/placement.h"

namespace dlvr {
namespace {

constexpr int kFields = 3, kGroups = 6;
constexpr Geometry kGeometry{.shape = {256, 256, 256}, .block = 32};

// Three fields of one timestep, in cubes of one block.
class TogetherTest : public testing::Test {
 protected:
  // Holders from `used` on get nothing.
  void start(int holders, int used, bool is_apart = false) {
    std::vector<Candidate> candidates;
    for (int id = 0; id < holders; ++id) {
      view.holders.push_back({.presence = HolderView::live, .settled = true, .group = id % kGroups});
      if (id < used) candidates.push_back({static_cast<HolderId>(id), id % kGroups, 1, 1e9});
    }
    Directory directory;
    for (DatasetId id = 1; id <= kFields; ++id) {
      directory.datasets[std::to_string(id)] = std::make_shared<DatasetEntry>(DatasetEntry{.id = id, .family = id - 1});
      view.block_tables.emplace_back(TimestepKey{id, 0}, kGeometry, 1);
      const std::vector<Replicas> layout = make_layout(kGeometry.grid(), candidates, {}, is_apart ? id : 0);
      for (BlockId block = 0; block < layout.size(); ++block) record(id, block, layout[block]);
    }
    view.families = Families(directory);
  }

  void record(DatasetId dataset, BlockId block, const Replicas& replicas) {
    BlockTable& table = view.block_tables[dataset - 1];
    ReplicasPage page{std::vector<Fingerprint>(kPageBlocks, 5), std::vector<Replicas>(kPageBlocks)};
    std::ranges::copy(table.replicas().page(block / kPageBlocks), page.replicas.begin());
    page.replicas[block % kPageBlocks] = replicas;
    table.merge(block / kPageBlocks, page.encode(), table.revision() + 1);
  }

  // Between two plans, half of the jobs begin, and half of those that run end. Gives the copies that were made.
  uint64_t settle() {
    uint64_t copies = 0;
    std::set<HolderId> filling;
    for (std::mt19937 random(view.holders.size()); ++view.seed < 1000;) {
      RepairPlan plan = plan_repair(view);
      if (plan.copies_to_make == 0) {
        plan.jobs = plan_following(view).jobs;
        std::ranges::move(plan_rebalance(view, filling).jobs, std::back_inserter(plan.jobs));
      }
      if (plan.jobs.empty() && view.running.empty()) return copies;
      std::ranges::copy_if(plan.jobs, std::back_inserter(view.running), [&](const CopyJob&) { return random() % 2; });
      copies += std::erase_if(view.running, [&](CopyJob job) {
        if (random() % 2) return false;
        EXPECT_TRUE(fits_groups(view, job.replicas, job.place, job.target));
        view.findings.lost.erase({job.of, job.cube, job.replicas[job.place]});
        job.replicas[job.place] = job.target;
        record(job.of.dataset, job.cube, job.replicas);
        return true;
      });
    }
    ADD_FAILURE() << "the copying never ends";
    return copies;
  }

  int blocks_apart() const {
    int apart = 0;
    for (const BlockTable& table : view.block_tables) {
      for (const BlockId block : table.saved_blocks())
        apart += !std::ranges::is_permutation(table.replicas()[block], view.block_tables[0].replicas()[block]);
    }
    return apart;
  }

  uint64_t copies_on(HolderId holder) const { return count_holdings(view.block_tables)[holder].copies; }

  RepairView view;
};

TEST_F(TogetherTest, RepairAndDrainsMakeEachCopyOnce) {
  start(24, 24);
  const uint64_t on_gone = copies_on(3);
  view.holders[3].presence = HolderView::gone;
  EXPECT_EQ(settle(), on_gone);
  EXPECT_EQ(blocks_apart(), 0);

  const uint64_t on_draining = copies_on(8);
  view.holders[8].draining = true;
  EXPECT_EQ(settle(), on_draining);
  EXPECT_EQ(blocks_apart(), 0);
}

TEST_F(TogetherTest, ManyLossesAtOnceCostFewSpareCopies) {
  start(24, 24);
  uint64_t lost = 0;
  for (const HolderId id : {0, 1, 6, 7, 12, 13}) {
    lost += copies_on(id);
    view.holders[id].presence = HolderView::gone;
  }
  EXPECT_LE(settle(), lost * 105 / 100);
  EXPECT_EQ(blocks_apart(), 0);
}

TEST_F(TogetherTest, OneFieldsLostCopyGoesBackToItsHolder) {
  start(24, 24);
  const HolderId home = view.block_tables[0].replicas()[17][1];
  view.findings.lost.assign(home, {{view.block_tables[0].key(), 17, home}});
  EXPECT_EQ(settle(), 1);
  EXPECT_EQ(blocks_apart(), 0);
}

TEST_F(TogetherTest, NewHoldersGetTheirShareOfAllFieldsAndNoMore) {
  start(24, 18);
  const uint64_t copies = settle();
  EXPECT_EQ(blocks_apart(), 0);
  const uint64_t share = uint64_t{kFields} * kCopies * kGeometry.block_count() / 24;
  uint64_t arrived = 0;
  for (HolderId id = 18; id < 24; ++id) {
    EXPECT_THAT(copies_on(id), testing::AllOf(testing::Ge(share * 9 / 10), testing::Le(share)));
    arrived += copies_on(id);
  }
  EXPECT_EQ(copies, arrived);
}

TEST_F(TogetherTest, FieldsThatLieApartMoveToTheFounder) {
  start(24, 24, /*is_apart=*/true);
  const Revision untouched = view.block_tables[0].revision();
  ASSERT_GT(blocks_apart(), kGeometry.block_count());
  settle();
  EXPECT_EQ(blocks_apart(), 0);
  EXPECT_EQ(view.block_tables[0].revision(), untouched);
}

TEST_F(TogetherTest, AFullHolderHoldsUpNoRepair) {
  start(24, 24, /*is_apart=*/true);
  view.holders[3].presence = HolderView::gone;
  view.holders[9].room_bytes = 0;
  settle();
  EXPECT_EQ(copies_on(3), 0);
  EXPECT_EQ(blocks_apart(), 0);
}

TEST_F(TogetherTest, CopiesThatHaveNoRoomToComeTogetherAreStuck) {
  start(24, 24, /*is_apart=*/true);
  for (HolderView& holder : view.holders) holder.room_bytes = 0;
  EXPECT_EQ(settle(), 0);
  EXPECT_GE(plan_following(view).copies_stuck, blocks_apart());
}

}  // namespace
}  // namespace dlvr
