#include "catalog/records/replica.h"

#include <gtest/gtest.h>

#include "catalog/records/keys.h"

namespace dlvr {
namespace {

constexpr TimestepKey kKey{0xfedcba9876543210, 11};
const Dataset kNova{"nova", {.shape = {32, 16, 16}, .block = 16}, 12, "density", "g/cm^3"};

KeyValue dataset_record(Revision revision) {
  return {keys::kDatasets + "nova", DatasetEntry{kNova, kKey.dataset, 2}.encode(), revision};
}

KeyValue page_record(const Replicas& second, Revision revision) {
  return {keys::of(keys::kReplicas, keys::Page{kKey, 0}), ReplicasPage{{1, 2}, {{0, 1, 2}, second}}.encode(), revision};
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
  EXPECT_TRUE(replica.directory().deleted.contains(kKey.dataset));
}

TEST(Replica, ARecordKeepsThePeriodicAxes) {
  Dataset periodic = kNova;
  periodic.periodic = "yz";
  Replica replica;
  replica.reset({{keys::kDatasets + "nova", DatasetEntry{periodic, kKey.dataset, 2}.encode(), 1}}, 1);
  EXPECT_EQ(replica.directory().datasets.at("nova")->description, periodic);
}

const BlockTree kTree = BlockTree::parse(kNova.geometry, "0100000000");

KeyValue refined_record(Revision revision) {
  Dataset refined = kNova;
  refined.refined = true;
  return {keys::kDatasets + "nova", DatasetEntry{refined, kKey.dataset, 2}.encode(), revision};
}

KeyValue tree_record(const BlockTree& tree, Revision revision) {
  return {keys::of(keys::kReplicas, kKey), RecordedTree{tree, 3}.encode(), revision};
}

TEST(Replica, KeepsAPageThatComesWhileItsTreeIsLoading) {
  Replica replica;
  replica.reset({refined_record(2)}, 3);
  const DatasetPtr dataset = replica.directory().datasets.at("nova");
  EXPECT_FALSE(replica.block_table(*dataset, kKey.timestep).has_tree());
  const ReplicasPage page{std::vector<Fingerprint>(9, 1), std::vector<Replicas>(9, {0, 1, 2})};
  replica.follow({{keys::of(keys::kReplicas, keys::Page{kKey, 0}), page.encode(), 4}});
  EXPECT_EQ(replica.find(kKey), nullptr);
  replica.merge_page(tree_record(kTree, 3));
  const BlockTable table = replica.block_table(*dataset, kKey.timestep);
  EXPECT_TRUE(table.is_complete());
  EXPECT_EQ(table.tree(), kTree);
  EXPECT_EQ(table.cluster_edge(), 3);
}

TEST(Replica, NoticesACatalogThatHasLostOrChangedATree) {
  Replica replica;
  replica.reset({}, 1);
  replica.follow({refined_record(2), tree_record(kTree, 3)});
  replica.reset({refined_record(2)}, 4);
  EXPECT_FALSE(replica.mark_loaded(kKey));
  replica.merge_page(tree_record(kNova.geometry, 4));
  EXPECT_FALSE(replica.mark_loaded(kKey.dataset));
  replica.merge_page(tree_record(kTree, 3));
  EXPECT_TRUE(replica.mark_loaded(kKey.dataset));
}

TEST(Replica, ARefinedDatasetHasARecordThatEarlierReleasesRefuse) {
  record::Dataset record;
  ASSERT_TRUE(record.ParseFromString(refined_record(2).value));
  record.clear_refined_cluster_edge();
  EXPECT_THROW(Directory().apply({keys::kDatasets + "nova", record.SerializeAsString(), 2}), Fault);
}

TEST(Replica, KeepsARevokedDatasetOutHoweverLateItsRecordComes) {
  Replica replica;
  replica.reset({}, 1);
  record::Revocation revocation;
  revocation.set_dataset(kKey.dataset);
  replica.learn(revocation);
  replica.follow({dataset_record(2), page_record({}, 3)});
  EXPECT_TRUE(replica.directory().datasets.empty());
  replica.reset({dataset_record(2)}, 3);
  EXPECT_TRUE(replica.directory().datasets.empty());
  EXPECT_EQ(replica.find(kKey), nullptr);
}

TEST(Replica, StopsAtALaterFormatAsEarlierReleasesDoAtThisOne) {
  Replica replica;
  const std::string own = std::to_string(keys::kOwnFormat), later = std::to_string(keys::kOwnFormat + 1);
  replica.reset({{keys::kFormat, "2", 1}}, 1);
  replica.reset({{keys::kFormat, own, 1}}, 1);
  EXPECT_TRUE(replica.directory().revocations.empty());
  EXPECT_THROW(replica.follow({{keys::kFormat, later, 2}, {keys::kEdition, "", 2}}), Fault);
  EXPECT_EQ(replica.directory().edition, 0);
  EXPECT_FALSE(record::Revocation().ParseFromString(own));
}

TEST(Replica, KeepsTheNewestPageWhateverTheOrder) {
  Replica replica;
  replica.reset({dataset_record(2)}, 5);
  replica.merge_page(page_record({6, 4, 5}, 9));
  replica.follow({page_record({3, 4, 5}, 8)});
  EXPECT_EQ(replica.find(kKey)->replicas()[1], (Replicas{6, 4, 5}));
}

TEST(Replica, ACopyOfABlockTableStaysAsItWas) {
  Replica replica;
  replica.reset({dataset_record(2)}, 5);
  replica.follow({page_record({3, 4, 5}, 6)});
  const BlockTable before = *replica.find(kKey);
  replica.follow({page_record({6, 4, 5}, 7)});
  EXPECT_EQ(before.replicas()[1], (Replicas{3, 4, 5}));
}

KeyValue beacon(const std::string& value, Revision revision, int64_t version) {
  return {keys::kBeacon, value, revision, false, version};
}

TEST(Replica, AppliesNothingAfterAWriteThatWasLeftOut) {
  Replica replica;
  replica.reset({dataset_record(2), beacon("a", 2, 1)}, 2);
  EXPECT_TRUE(replica.follow({beacon("a", 2, 1), page_record({}, 3), beacon("b", 3, 2)}));
  EXPECT_FALSE(replica.follow({page_record({3, 4, 5}, 5), beacon("d", 5, 4)}));
  EXPECT_EQ(replica.revision(), 3);
  EXPECT_FALSE(replica.find(kKey)->is_complete());
}

TEST(Replica, NoticesAnotherHistory) {
  Replica replica;
  replica.reset({dataset_record(2), beacon("a", 2, 1)}, 2);
  EXPECT_EQ(replica.beacon(), beacon("a", 2, 1));
  EXPECT_FALSE(replica.follow({beacon("z", 2, 1), beacon("y", 3, 2)}));
}

TEST(Replica, IsNotContinuedByACatalogThatNumbersItsHoldersOtherwise) {
  const auto holder = [](const std::string& name, uint32_t id) {
    record::Holder record;
    record.set_id(id);
    return KeyValue{keys::kHolders + name, record.SerializeAsString(), 2};
  };
  Replica replica;
  replica.reset({holder("h0", 0)}, 2);
  EXPECT_TRUE(replica.is_continued_by({holder("h0", 0), holder("h1", 1)}));
  EXPECT_FALSE(replica.is_continued_by({holder("h0", 1), holder("h1", 0)}));
  EXPECT_FALSE(replica.is_continued_by({}));
}

TEST(Replica, IsNotContinuedByACatalogThatHasLostAToken) {
  record::Token token;
  token.set_rights("read");
  const auto edition = [](Revision revision) { return KeyValue{keys::kEdition, "", revision}; };
  Replica replica;
  replica.reset({edition(5), {keys::kTokens + "ada", token.SerializeAsString(), 5}}, 5);
  EXPECT_FALSE(replica.is_continued_by({edition(4)}));
  EXPECT_FALSE(replica.is_continued_by({edition(5)}));
  EXPECT_FALSE(replica.is_continued_by({edition(9)}));
  EXPECT_TRUE(replica.is_continued_by({edition(9), {keys::kLostTokens + "ada", "", 9}}));
}

TEST(Replica, IsNotContinuedByACatalogThatHasLostADatasetOrADeletion) {
  const KeyValue deletion{keys::of(keys::kDeleted, kKey.dataset), "", 3};
  Replica replica;
  replica.reset({dataset_record(2)}, 2);
  EXPECT_FALSE(replica.is_continued_by({}));
  EXPECT_TRUE(replica.is_continued_by({deletion}));
  replica.reset({deletion}, 3);
  EXPECT_FALSE(replica.is_continued_by({dataset_record(2)}));
}

TEST(Replica, IsNotLoadedFromACatalogThatHasLostABlock) {
  Replica replica;
  replica.reset({dataset_record(2)}, 2);
  replica.follow({page_record({3, 4, 5}, 3)});
  replica.reset({dataset_record(2)}, 50);
  replica.reset({dataset_record(2)}, 51);
  EXPECT_FALSE(replica.mark_loaded(kKey));
  Revision revision = 51;
  for (const ReplicasPage& page :
       {ReplicasPage{{1, 0}, {{0, 1, 2}, {}}}, ReplicasPage{{1, 9}, {{0, 1, 2}, {3, 4, 5}}}}) {
    replica.merge_page({page_record({}, 0).key, page.encode(), ++revision});
    EXPECT_FALSE(replica.mark_loaded(kKey.dataset));
  }
  EXPECT_FALSE(replica.is_loaded(kKey));
  replica.merge_page(page_record({6, 4, 5}, ++revision));
  EXPECT_TRUE(replica.mark_loaded(kKey.dataset));
}

TEST(Replica, VoidsOnlyTheTokensThatAreOlderThanTheMark) {
  record::Token token;
  token.set_rights("read");
  std::vector<KeyValue> records = {{keys::kTokensVoid, "", 6},
                                   {keys::kTokens + "old", token.SerializeAsString(), 5},
                                   {keys::kTokens + "new", token.SerializeAsString(), 7}};
  std::ranges::sort(records, {}, &KeyValue::key);  // As etcd gives them.
  Replica replica;
  replica.reset(records, 7);
  EXPECT_EQ(replica.directory().lost_tokens, std::set<std::string>{"old"});
  EXPECT_TRUE(replica.directory().users.contains("new") && !replica.directory().users.contains("old"));
  replica.follow({{keys::kTokensVoid, "", 8}});
  EXPECT_TRUE(replica.directory().users.empty());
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
