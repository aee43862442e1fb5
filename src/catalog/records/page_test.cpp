#include "catalog/records/page.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

class PageTest : public testing::Test {
 protected:
  ChangeOutcome change(const BlockChange& change) { return apply(change, fence, false, page, summaries); }

  void raise_fence(HolderId holder, uint64_t round) {
    fence.mutable_raised_in()->Resize(10, 0);
    fence.set_raised_in(holder, round);
  }

  const BlockChange save{.block = kPageBlocks + 2, .fingerprint = 9, .replicas = {0, 1, 2}, .summary = Summary{1, 2}};
  const BlockChange move{.block = kPageBlocks + 2, .fingerprint = 9, .replicas = {0, 4, 2}, .from = {0, 1, 2}};
  record::Fence fence;
  ReplicasPage page = ReplicasPage::decode("", 5);
  std::string summaries;
};

TEST_F(PageTest, OnlyTheFirstHashOfTheSavedContentIsAdded) {
  const auto hash = [&](Fingerprint fingerprint, char byte) {
    return change({.block = save.block, .fingerprint = fingerprint, .hash = {byte}, .adds_hash = true});
  };
  EXPECT_EQ(hash(0, 'a'), ChangeOutcome::conflict);
  change(save);
  EXPECT_EQ(hash(10, 'b'), ChangeOutcome::conflict);
  EXPECT_EQ(hash(9, 'c'), ChangeOutcome::done);
  hash(9, 'd');
  EXPECT_EQ(page.hashes.at(2), VoxelHash{'c'});
  EXPECT_EQ(page.replicas[2], save.replicas);
}

TEST_F(PageTest, TheFirstUploadWinsWhole) {
  EXPECT_EQ(change(save), ChangeOutcome::done);
  const std::string first_summaries = summaries;
  ASSERT_EQ(summaries.size(), 5 * sizeof(Summary));
  BlockChange again = save;
  again.replicas = {3, 4, 5};
  again.summary = Summary{3, 4};
  EXPECT_EQ(change(again), ChangeOutcome::done);
  again.fingerprint = 10;
  EXPECT_EQ(change(again), ChangeOutcome::conflict);
  EXPECT_EQ(page.replicas[2], save.replicas);
  EXPECT_EQ(page.fingerprints[2], 9);
  EXPECT_EQ(summaries, first_summaries);
}

TEST_F(PageTest, AMoveNeedsTheReplicasThatItSaw) {
  EXPECT_EQ(change(move), ChangeOutcome::conflict);
  change(save);
  EXPECT_EQ(change(move), ChangeOutcome::done);
  EXPECT_EQ(change(move), ChangeOutcome::done);
  BlockChange stale = move;
  stale.replicas = {3, 1, 2};
  EXPECT_EQ(change(stale), ChangeOutcome::conflict);
  EXPECT_EQ(page.replicas[2], move.replicas);
}

TEST_F(PageTest, AFenceStopsCopiesThatWereConfirmedBeforeIt) {
  raise_fence(1, 6);
  BlockChange late = save;
  late.fence_round = 5;
  EXPECT_EQ(change(late), ChangeOutcome::fenced);
  EXPECT_FALSE(is_saved(page.replicas[2]));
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
  EXPECT_EQ(ReplicasPage::decode(page.encode(), 5).replicas, page.replicas);
  EXPECT_EQ(ReplicasPage::decode(page.encode(), 5).fingerprints, page.fingerprints);
  EXPECT_THROW(ReplicasPage::decode(page.encode(), 4), Fault);
  EXPECT_THROW(ReplicasPage::decode("\xff\xff", 5), Fault);
}

}  // namespace
}  // namespace dlvr
