#include "gateway/plan/borrowing.h"

#include <gtest/gtest.h>

#include <bit>

#include "gateway/plan/test_fleet.h"

namespace dlvr {
namespace {

// A close view of block 0, which lies on holders 0 to 2, and would take each of them six seconds.
class BorrowingTest : public testing::Test {
 protected:
  BorrowingTest() {
    add_test_holders(fleet);
    for (HolderId id = 0; id < kTestHolders; ++id) fleet.loans.add_lender(id);
  }

  Sharing share(float effort = 6e7, float seen = 0.03, Level level = 0, const std::vector<HolderId>& shunned = {}) {
    const RankedBlock block{.effort = {effort, effort, effort, effort}, .seen = seen, .end_stripe = 128};
    const RankedView view(timestep.facts->geometry, kTestCamera, {block});
    Assigner assigner(view, timestep, fleet, fleet.holders(), 1);
    for (const HolderId holder : shunned) assigner.shun(holder);
    const PieceEstimate estimate = assigner.estimate(view.whole(), Cuts::all_at(level));
    return assigner.share(estimate, estimate.stripes, assigner.candidates(estimate.piece, level), Priority::normal,
                          kTestStart);
  }

  static std::vector<HolderId> borrowers(const Sharing& sharing) {
    std::vector<HolderId> found;
    for (const Share& one : sharing.shares) {
      if (!one.lenders.empty()) found.push_back(one.by.holder);
    }
    std::ranges::sort(found);
    return found;
  }

  const ReadyTimestep timestep = test_timestep(256);
  FleetModel fleet;
};

TEST_F(BorrowingTest, IdleHoldersShareACloseViewInBands) {
  const Sharing sharing = share();
  EXPECT_GE(borrowers(sharing).size(), 4);
  EXPECT_LT(to_seconds(sharing.finish - kTestStart), 1.7);
  StripeMask all = 0;
  for (const Share& one : sharing.shares) {
    EXPECT_EQ(all & one.stripes, 0);
    all |= one.stripes;
    EXPECT_EQ(std::countl_zero(one.stripes) + std::popcount(one.stripes) + std::countr_zero(one.stripes),
              kStripePeriod);
    EXPECT_EQ(one.lenders.size(), one.by.holder < kCopies ? 0 : kCopies);
    for (const HolderId lender : one.lenders) EXPECT_LT(lender, kCopies);
  }
  EXPECT_EQ(all, ~StripeMask{0});
}

TEST_F(BorrowingTest, NobodyBorrowsWhereHomeIsQuickerNorForASketch) {
  EXPECT_TRUE(borrowers(share(1e7)).empty());
  EXPECT_TRUE(borrowers(share(6e7, 1)).empty());
  EXPECT_TRUE(borrowers(share(6e7, 0.03, kCoarsest)).empty());
  for (HolderId id = 0; id < kCopies; ++id) fleet.holders()[id].link_s_per_byte = 8 / 1e6;
  EXPECT_TRUE(borrowers(share()).empty());
}

TEST_F(BorrowingTest, AHolderThatHasTheTilesHelpsWhereALoanWouldBeTooSlow) {
  const BrickTag tag = tag_of(brick_around(timestep.facts->key, timestep.facts->geometry, {}, 0, 0));
  fleet.loans.note(7, tag, 4e7);
  EXPECT_EQ(borrowers(share(3e8, 1)).back(), 7);
  fleet.loans.forget(7);
  EXPECT_TRUE(fleet.loans.copies_of(tag).empty());
}

TEST_F(BorrowingTest, FailedBusyAndShunnedHoldersAreLeftOut) {
  set_standing(fleet, 3, Standing::failed);
  set_standing(fleet, 0, Standing::doubtful);
  fleet.holders()[4].processor.book(Priority::normal, 5, kTestStart);
  const Sharing sharing = share(6e7, 0.03, 0, {5});
  EXPECT_EQ(borrowers(sharing), (std::vector<HolderId>{6, 7, 8}));
  for (const Share& one : sharing.shares) EXPECT_EQ(std::ranges::count(one.lenders, 0), 0);
}

}  // namespace
}  // namespace dlvr
