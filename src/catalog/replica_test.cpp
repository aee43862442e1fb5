#include "catalog/replica.h"

#include <gtest/gtest.h>

#include "catalog/keys.h"

namespace dlvr {
namespace {

constexpr TimestepKey kKey{0xfedcba9876543210, 11};
const Dataset kNova{"nova", {.shape = {32, 16, 16}, .block = 16}, 12, "density", "g/cm^3"};

KeyValue dataset_record(Revision revision) {
  return {keys::kDatasets + "nova", DatasetEntry{kNova, kKey.dataset, 2}.encode(), revision};
}

KeyValue page_record(const Homes& second, Revision revision) {
  return {keys::of(keys::kHomes, keys::Page{kKey, 0}), HomesPage{{1, 2}, {{0, 1, 2}, second}}.encode(), revision};
}

TEST(Replica, FollowsADatasetFromCreationToDeletion) {
  Replica replica;
  replica.reset({}, 1);
  replica.follow({dataset_record(2), page_record({}, 3)});
  EXPECT_EQ(replica.directory().datasets.at("nova")->description, kNova);
  EXPECT_TRUE(replica.is_loaded(kKey));
  EXPECT_EQ(replica.find(kKey)->saved_count(), 1);
  replica.follow({page_record({3, 4, 5}, 4)});
  EXPECT_TRUE(replica.find(kKey)->is_complete());
  EXPECT_EQ(replica.revision(), 4);

  replica.follow({{keys::kDatasets + "nova", "", 5, true}, {keys::of(keys::kDeleted, kKey.dataset), "", 5}});
  replica.merge_page(page_record({3, 4, 5}, 4));
  EXPECT_EQ(replica.find(kKey), nullptr);
  EXPECT_TRUE(replica.directory().was_deleted(kKey.dataset));
}

TEST(Replica, KeepsARecalledDatasetOutHoweverLateItsRecordComes) {
  Replica replica;
  replica.reset({}, 1);
  record::Recall recall;
  recall.set_dataset(kKey.dataset);
  replica.learn(recall);
  replica.follow({dataset_record(2), page_record({}, 3)});
  EXPECT_TRUE(replica.directory().datasets.empty());
  replica.reset({dataset_record(2)}, 3);
  EXPECT_TRUE(replica.directory().datasets.empty());
  EXPECT_EQ(replica.find(kKey), nullptr);
}

TEST(Replica, KeepsTheNewestPageWhateverTheOrder) {
  Replica replica;
  replica.reset({dataset_record(2)}, 5);
  replica.merge_page(page_record({6, 4, 5}, 9));
  replica.follow({page_record({3, 4, 5}, 8)});
  EXPECT_EQ(replica.find(kKey)->homes()[1], (Homes{6, 4, 5}));
}

TEST(Replica, ACopyOfALedgerStaysAsItWas) {
  Replica replica;
  replica.reset({dataset_record(2)}, 5);
  replica.follow({page_record({3, 4, 5}, 6)});
  const Ledger before = *replica.find(kKey);
  replica.follow({page_record({6, 4, 5}, 7)});
  EXPECT_EQ(before.homes()[1], (Homes{3, 4, 5}));
}

TEST(Replica, KeepsServingAfterAResetButMustLoadAgain) {
  Replica replica;
  replica.reset({}, 1);
  replica.follow({dataset_record(2), page_record({3, 4, 5}, 3)});
  replica.reset({dataset_record(2)}, 50);
  EXPECT_TRUE(replica.find(kKey)->is_complete());
  EXPECT_FALSE(replica.is_loaded(kKey));
  replica.reset({}, 60);
  EXPECT_EQ(replica.find(kKey), nullptr);
  EXPECT_TRUE(replica.unloaded().empty());
}

}  // namespace
}  // namespace dlvr
