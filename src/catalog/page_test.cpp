#include "catalog/page.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

class PageTest : public testing::Test {
 protected:
  ChangeOutcome change(const BlockChange& change) { return apply(change, fence, page, summaries); }

  void raise_fence(HolderId holder, uint64_t round) {
    fence.mutable_raised_in()->Resize(10, 0);
    fence.set_raised_in(holder, round);
  }

  const BlockChange save{.block = kPageBlocks + 2, .fingerprint = 9, .homes = {0, 1, 2}, .summary = Summary{1, 2}};
  const BlockChange move{.block = kPageBlocks + 2, .fingerprint = 9, .homes = {0, 4, 2}, .from = {0, 1, 2}};
  record::Fence fence;
  HomesPage page = HomesPage::decode("", 5);
  std::string summaries;
};

TEST_F(PageTest, TheFirstUploadWinsWhole) {
  EXPECT_EQ(change(save), ChangeOutcome::done);
  const std::string first_summaries = summaries;
  ASSERT_EQ(summaries.size(), 5 * sizeof(Summary));
  BlockChange again = save;
  again.homes = {3, 4, 5};
  again.summary = Summary{3, 4};
  EXPECT_EQ(change(again), ChangeOutcome::done);
  again.fingerprint = 10;
  EXPECT_EQ(change(again), ChangeOutcome::conflict);
  EXPECT_EQ(page.homes[2], save.homes);
  EXPECT_EQ(page.fingerprints[2], 9);
  EXPECT_EQ(summaries, first_summaries);
}

TEST_F(PageTest, AMoveNeedsTheHomesThatItSaw) {
  EXPECT_EQ(change(move), ChangeOutcome::conflict);
  change(save);
  EXPECT_EQ(change(move), ChangeOutcome::done);
  EXPECT_EQ(change(move), ChangeOutcome::done);
  BlockChange stale = move;
  stale.homes = {3, 1, 2};
  EXPECT_EQ(change(stale), ChangeOutcome::conflict);
  EXPECT_EQ(page.homes[2], move.homes);
}

TEST_F(PageTest, AFenceStopsCopiesThatWereConfirmedBeforeIt) {
  raise_fence(1, 6);
  BlockChange late = save;
  late.fence_round = 5;
  EXPECT_EQ(change(late), ChangeOutcome::fenced);
  EXPECT_FALSE(is_saved(page.homes[2]));
  late.fence_round = 6;
  EXPECT_EQ(change(late), ChangeOutcome::done);
}

TEST_F(PageTest, AFenceConcernsOnlyTheNewHomeOfAMove) {
  change(save);
  raise_fence(4, 1);
  EXPECT_EQ(change(move), ChangeOutcome::fenced);
  raise_fence(4, 0);
  raise_fence(0, 1);
  EXPECT_EQ(change(move), ChangeOutcome::done);
}

TEST_F(PageTest, DecodesWhatItEncodesAndNothingElse) {
  change(save);
  EXPECT_EQ(HomesPage::decode(page.encode(), 5).homes, page.homes);
  EXPECT_EQ(HomesPage::decode(page.encode(), 5).fingerprints, page.fingerprints);
  EXPECT_THROW(HomesPage::decode(page.encode(), 4), Fault);
  EXPECT_THROW(HomesPage::decode("\xff\xff", 5), Fault);
}

}  // namespace
}  // namespace dlvr
