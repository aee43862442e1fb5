#include "catalog/records/recovering.h"

#include <gmock/gmock.h>

#include "catalog/records/keys.h"

namespace dlvr {
namespace {

using testing::ElementsAre;

class RecoveringTest : public testing::Test {
 protected:
  RecoveringTest() {
    for (const int id : {0, 1, 2}) directory.holders[std::to_string(id)].set_id(id);
  }

  void commit() {
    ++revision;
    for (const auto& put : txn.puts) directory.apply({.key = put.key, .value = put.value, .revision = revision});
    for (const auto& range : txn.deletes) directory.apply({.key = range.key, .revision = revision, .deleted = true});
    txn = {};
  }

  Directory directory;
  Txn txn;
  Revision revision = 10;
};

TEST_F(RecoveringTest, ClosesOnlyOlderDatasets) {
  const DatasetEntry older{.created = 5}, newer{.created = 15};
  plan_start(directory, StartSign::none, txn);
  EXPECT_TRUE(txn.puts.empty());
  plan_check(txn);
  commit();
  revision = 20;
  plan_listing(directory, {1}, txn);
  commit();
  EXPECT_TRUE(is_closed(directory, older));
  EXPECT_FALSE(is_closed(directory, newer));
  plan_closing(directory, txn);
  commit();
  EXPECT_TRUE(is_closed(directory, newer));
}

TEST_F(RecoveringTest, OneHoldersNewsNeedsOnlyThatHolderUntilItProvesALoss) {
  plan_listing(directory, {1}, txn);
  commit();
  EXPECT_THAT(directory.recovering.value().listed(), ElementsAre(0, 2));
  EXPECT_FALSE(directory.is_lost);
  plan_loss(txn);
  commit();
  EXPECT_TRUE(may_have_forgotten_blocks_of(directory, 0));
  plan_check(txn);
  commit();
  EXPECT_TRUE(directory.is_lost);
}

TEST_F(RecoveringTest, AKnownLossSealsOlderDatasetsAndAPowerCutNone) {
  const DatasetEntry older{.id = 1};
  plan_check(txn);
  commit();
  EXPECT_FALSE(is_sealed(directory, older));
  plan_restore(txn);
  commit();
  const DatasetEntry newer{.id = 2, .epoch = directory.epoch};
  EXPECT_TRUE(is_sealed(directory, older));
  EXPECT_FALSE(is_sealed(directory, newer));
  plan_restore(txn);
  commit();
  EXPECT_TRUE(is_sealed(directory, older));
  EXPECT_TRUE(is_sealed(directory, newer));
}

TEST_F(RecoveringTest, AHoldersSignSealsOnlyItsDataset) {
  const DatasetEntry concerned{.id = 1}, other{.id = 2};
  directory.datasets["other"] = std::make_shared<DatasetEntry>(other);
  plan_sign(directory, concerned, txn);
  commit();
  EXPECT_TRUE(directory.is_lost);
  EXPECT_TRUE(is_sealed(directory, concerned));
  EXPECT_FALSE(is_sealed(directory, other));
}

TEST_F(RecoveringTest, ASignInAnUnusedCatalogIsAKnownLoss) {
  plan_sign(directory, txn);
  commit();
  EXPECT_NE(directory.epoch, 0);
}

TEST_F(RecoveringTest, WhatAHolderBringsBackFromAnEarlierLossIsNoNewOne) {
  directory.epoch = 7;
  (*directory.write_offs.mutable_holders())[1].set_after_loss(true);
  plan_sign(directory, {.id = 1}, txn);
  EXPECT_TRUE(txn.puts.empty());
}

TEST_F(RecoveringTest, AHolderThatWasWrittenOffAfterALossIsListedWithoutAnother) {
  (*directory.write_offs.mutable_holders())[1].set_after_loss(true);
  (*directory.write_offs.mutable_holders())[2].set_after_loss(true);
  plan_listing(directory, {1}, txn);
  commit();
  EXPECT_FALSE(directory.is_lost);
  EXPECT_THAT(directory.recovering.value().listed(), ElementsAre(0));
}

TEST_F(RecoveringTest, OnlyAKnownLossAwaitsTheOperatorsList) {
  directory.epoch = 7;
  (*directory.write_offs.mutable_holders())[1].set_generation(directory.generation);
  plan_sign(directory, txn);
  commit();
  EXPECT_FALSE(awaits_holders(directory));
  EXPECT_FALSE(is_written_off(directory, 1));
  directory.apply({.key = keys::kHolderList, .value = "0\n1\n"});
  EXPECT_THAT(directory.holder_list.value(), ElementsAre("0", "1"));
  plan_loss(txn);
  commit();
  EXPECT_TRUE(awaits_holders(directory));
  EXPECT_THAT(directory.holder_list.value(), ElementsAre());
}

TEST_F(RecoveringTest, AWriteOffCountsOnlyInItsOwnGeneration) {
  for (const auto begin : {plan_check, plan_restore}) {
    (*directory.write_offs.mutable_holders())[1].set_generation(directory.generation);
    plan_loss(txn);
    commit();
    EXPECT_TRUE(is_written_off(directory, 1));
    begin(txn);
    commit();
    EXPECT_FALSE(is_written_off(directory, 1));
    EXPECT_TRUE(was_written_off(directory, 1));
  }
}

TEST_F(RecoveringTest, CarriesOnWhatAnEarlierReleaseLeftUnfinished) {
  record::Unheard one;
  one.add_holders(1);
  const std::vector<std::tuple<std::string, std::string, bool, bool>> cases = {
      {keys::kUnheard, "", false, false},
      {keys::kUnheard, one.SerializeAsString(), true, true},
      {keys::kUnsure, "", true, false},
      {keys::kForgetful, "", true, true}};
  for (const auto& [key, value, is_recovering, is_lost] : cases) {
    directory = {};
    directory.apply({.key = key, .value = value, .revision = 1});
    plan_start(directory, StartSign::none, txn);
    commit();
    EXPECT_EQ(directory.recovering.has_value(), is_recovering) << key;
    EXPECT_EQ(directory.is_lost, is_lost) << key;
    EXPECT_TRUE(directory.former_marks.empty());
  }
}

}  // namespace
}  // namespace dlvr
