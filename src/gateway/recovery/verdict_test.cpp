#include "gateway/recovery/verdict.h"

#include <gmock/gmock.h>

#include <cmath>

#include "gateway/access/keepers.h"

namespace dlvr {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using enum HolderStanding::Listing;
using enum HolderStanding::Presence;
using enum HolderStanding::WriteOff;

class Verdicts : public testing::Test {
 protected:
  // Holder i is in group i mod 3. The first `away` are not listed.
  void start(int count, int away, HolderStanding::Presence presence = absent) {
    holders.clear();
    for (int i = 0; i < count; ++i)
      holders.push_back({std::to_string(i), i % 3, i < away ? unlisted : listed, i < away ? presence : up});
  }
  RecoveryVerdict after_cold_start() const { return judge_recovery(holders, Setback::none); }
  RecoveryVerdict after_loss() const { return judge_recovery(holders, Setback::loss); }

  std::vector<HolderStanding> holders;
};

TEST_F(Verdicts, ACatalogWithoutHoldersKnowsNothing) {
  EXPECT_FALSE(after_cold_start().is_over);
  EXPECT_FALSE(after_cold_start().knows_names);
  EXPECT_EQ(after_cold_start().remark(), "waiting for a holder to join");
  start(2, 2);
  EXPECT_FALSE(after_cold_start().is_over);
}

TEST_F(Verdicts, HoldersThatMayHaveSleptThroughADeletionDoNotSettleIt) {
  start(7, 3);
  for (int i = 3; i < 7; ++i) holders[i].is_part_time = true;
  EXPECT_FALSE(after_loss().knows_deletions);
  holders[0].listing = holders[1].listing = listed;
  EXPECT_TRUE(after_loss().knows_deletions);
}

TEST_F(Verdicts, HoldersThatWereAwayAtTheBackupMayKnowOfADeletion) {
  start(7, 4, long_gone);
  EXPECT_FALSE(after_loss().knows_deletions);
}

TEST_F(Verdicts, NoChoiceOfHoursLetsARecoveryMissAllWhoNotedADeletion) {
  constexpr int kHolders = 6, kStates = 5;  // Each may be steady or awake, with the note or without, or asleep.
  for (int choice = 0; choice < std::pow(kStates, kHolders); ++choice) {
    start(kHolders, 0);
    std::vector<Keeper> keepers;
    for (int i = 0, rest = choice; i < kHolders; ++i, rest /= kStates) {
      const int state = rest % kStates;
      keepers.push_back({holders[i].group, static_cast<Keeper::Hours>(state / 2), state % 2 == 1});
      holders[i].is_part_time = keepers[i].hours != Keeper::steady;
      if (!keepers[i].has_noted) continue;
      holders[i].listing = unlisted;
      holders[i].presence = long_gone;
    }
    ASSERT_FALSE(is_kept_by_enough(keepers) && after_loss().knows_deletions) << choice;
  }
}

TEST_F(Verdicts, ALossWaitsForEveryHolderHoweverLongItIsAway) {
  start(600, 1, long_gone);
  EXPECT_FALSE(after_loss().is_over);
  EXPECT_TRUE(after_loss().knows_names);
  EXPECT_THAT(after_loss().remark(), HasSubstr("`dlvr recover --write-off 0`"));
  holders[0].presence = up;
  EXPECT_FALSE(after_loss().is_over);
  EXPECT_THAT(after_loss().to_list, ElementsAre("0"));
  holders[0].listing = listed;
  EXPECT_TRUE(after_loss().is_over);
}

TEST_F(Verdicts, AKnownLossServesNothingUntilTheOperatorsListIsHeard) {
  start(600, 0);
  const RecoveryVerdict without_list = judge_recovery(holders, Setback::unlisted);
  EXPECT_FALSE(without_list.is_over || without_list.knows_deletions || without_list.knows_names);
  EXPECT_THAT(without_list.remark(), HasSubstr("--hosts"));
  start(600, 1, long_gone);
  const RecoveryVerdict with_list = judge_recovery(holders, Setback::unheard);
  EXPECT_FALSE(with_list.is_over || with_list.knows_deletions || with_list.knows_names);
  holders[0].write_off = loss_accepted;
  EXPECT_TRUE(judge_recovery(holders, Setback::unheard).knows_deletions);
}

TEST_F(Verdicts, AHolderThatWasListedMayLeave) {
  start(6, 0);
  for (HolderStanding& holder : holders) holder.presence = absent;
  EXPECT_TRUE(after_loss().is_over);
}

TEST_F(Verdicts, AWholeGroupOrTwoCanBeWrittenOff) {
  start(3, 2);
  holders[0].write_off = written_off;
  EXPECT_THAT(after_loss().awaited, ElementsAre("1"));
  holders[1].write_off = written_off;
  EXPECT_TRUE(after_loss().is_over);
}

TEST_F(Verdicts, WritingOffThreeGroupsMustBeAcceptedForEachHolder) {
  start(6, 3);
  holders[0].write_off = holders[1].write_off = loss_accepted;
  holders[2].write_off = written_off;
  EXPECT_FALSE(after_loss().is_over);
  EXPECT_THAT(after_loss().remark(), AllOf(HasSubstr("--went-back"), Not(HasSubstr("--power-cut"))));
  holders[2].write_off = loss_accepted;
  EXPECT_TRUE(after_loss().is_over);
}

TEST_F(Verdicts, EmptiedHoldersMayHaveHadTheOtherCopies) {
  start(6, 1);
  holders[1].has_gaps = true;
  EXPECT_TRUE(after_cold_start().is_over);
  holders[2].has_gaps = true;
  EXPECT_FALSE(after_cold_start().is_over);
  holders[0].write_off = written_off;
  EXPECT_THAT(after_loss().need_accepting, ElementsAre("0"));
  holders[0].listing = listed;
  EXPECT_TRUE(after_loss().is_over);
}

TEST_F(Verdicts, ACopyThatCannotBeReadIsGivenUpOnlyByTheOperator) {
  start(6, 0);
  holders[4].listing = unreadable;
  EXPECT_FALSE(after_cold_start().is_over);
  EXPECT_THAT(after_loss().remark(), HasSubstr("`dlvr recover --write-off 4`"));
  holders[4].write_off = written_off;
  EXPECT_TRUE(after_loss().is_over);
}

TEST_F(Verdicts, CopiesThatArePutOffKeepItGoing) {
  start(6, 0);
  holders[4].listing = put_off;
  EXPECT_FALSE(after_cold_start().is_over);
  EXPECT_FALSE(after_loss().is_over);
  EXPECT_THAT(after_loss().to_list, ElementsAre());
}

TEST_F(Verdicts, AColdStartEndsOnceTheUnlistedCannotHaveAllCopies) {
  start(3, 2);
  EXPECT_TRUE(after_cold_start().is_over);
  holders[0].listing = doubted;
  EXPECT_FALSE(after_cold_start().is_over);
  holders[0].presence = long_gone;
  EXPECT_FALSE(after_cold_start().is_over);
  holders[0].write_off = written_off;
  EXPECT_TRUE(after_cold_start().is_over);
}

TEST_F(Verdicts, AColdStartWaitsForThreeGroupsHoweverLongTheyAreAway) {
  start(600, 3, long_gone);
  EXPECT_FALSE(after_cold_start().is_over);
  EXPECT_TRUE(after_cold_start().knows_names);
  for (const int id : {0, 1, 2}) holders[id].write_off = written_off;
  EXPECT_FALSE(after_cold_start().is_over);
  EXPECT_THAT(after_cold_start().remark(), HasSubstr("--power-cut"));
  for (const int id : {0, 1, 2}) holders[id].write_off = loss_accepted;
  EXPECT_TRUE(after_cold_start().is_over);
}

TEST_F(Verdicts, NamesWaitForHalfOfTheHoldersUnlessTheyHadGoneBefore) {
  start(6, 3);
  EXPECT_FALSE(after_cold_start().knows_names);
  EXPECT_TRUE(after_loss().knows_deletions);
  holders[5].has_gaps = true;
  EXPECT_FALSE(after_loss().knows_deletions);
  start(60, 54, long_gone);
  EXPECT_TRUE(after_cold_start().knows_names);
}

TEST_F(Verdicts, ThoseThatAreUpMayAllHaveLeftIfThreeGroupsAreAway) {
  start(9, 3);
  EXPECT_FALSE(after_cold_start().reaches_stayers);
  start(9, 2);
  EXPECT_TRUE(after_cold_start().reaches_stayers);
}

}  // namespace
}  // namespace dlvr
