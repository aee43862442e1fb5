#include "catalog/records/deletions.h"

#include <gmock/gmock.h>

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"

namespace dlvr {
namespace {

constexpr DatasetId kId = 7;

record::Deletion deletion(uint64_t id) { return deletion_of(kId, id); }

class Deletions : public testing::Test {
 protected:
  Deletions() {
    commit([this](Txn& txn) { txn.puts.push_back({keys::kDatasets + "nova", nova.record}); });
  }

  void commit(const std::function<void(Txn&)>& plan) {
    Txn txn;
    plan(txn);
    ++revision_;
    for (const auto& put : txn.puts) keys_[put.key] = put.value;
    std::vector<KeyValue> changes;
    changes.reserve(txn.puts.size());
    for (const auto& put : txn.puts) changes.push_back({put.key, put.value, revision_});
    for (const KeyRange& range : txn.deletes) {
      std::erase_if(keys_, [&](const auto& entry) {
        if (entry.first != range.key && (entry.first < range.key || entry.first >= range.end)) return false;
        changes.push_back({entry.first, "", revision_, true});
        return true;
      });
    }
    replica.follow(changes);
  }

  void hide(uint64_t id) {
    commit([&](Txn& txn) { plan_hiding(directory, deletion(id), txn); });
  }
  void keep() {
    commit([&](Txn& txn) { plan_keeping(directory, *directory.find(kId), "nova", txn); });
  }

  const DatasetEntry nova = [] {
    DatasetEntry entry{{"nova", {.shape = {16, 16, 16}, .block = 16}, 1}, kId};
    entry.record = entry.encode();
    return entry;
  }();
  Replica replica;
  const Directory& directory = replica.directory();

 private:
  std::map<std::string, std::string> keys_;
  Revision revision_ = 0;
};

TEST_F(Deletions, AnAdminsIsFinalOnlyInItsOwnEpoch) {
  commit([&](Txn& txn) { plan_deleting(directory, kId, {}, txn); });
  EXPECT_FALSE(directory.find(kId));
  commit(plan_check);
  EXPECT_TRUE(is_deleted_for_good(directory, kId));
  commit(plan_restore);
  EXPECT_FALSE(is_deleted_for_good(directory, kId));
  commit([&](Txn& txn) { plan_hidden_return(directory, nova, txn); });
  EXPECT_EQ(own_name(*directory.find(kId)), "nova");
  EXPECT_TRUE(directory.hidden.contains(kId) && !directory.deleted.contains(kId));
}

TEST_F(Deletions, OneOfAnEarlierReleaseIsNotFinal) {
  const std::string stamped = std::string("\x09\x07\0\0\0\0\0\0\0", 9) + "\x1a\x03\x12\x01\x02";
  for (const std::string& value : {std::string(), stamped}) {
    commit([&](Txn& txn) { txn.puts.push_back({keys::of(keys::kDeleted, kId), value}); });
    EXPECT_EQ(directory.deleted.at(kId).dataset(), kId);
    EXPECT_FALSE(is_deleted_for_good(directory, kId));
  }
}

TEST_F(Deletions, AForgottenOneFreesTheNameAndSeals) {
  hide(5);
  EXPECT_FALSE(directory.datasets.contains("nova") || is_deleted_for_good(directory, kId));
  keep();
  EXPECT_TRUE(is_sealed(directory, *directory.datasets.at("nova")));
  EXPECT_THAT(directory.datasets, testing::SizeIs(1));
}

TEST_F(Deletions, KeepingOverrulesOnlyTheOneThatHidIt) {
  hide(5);
  keep();
  EXPECT_FALSE(is_forgotten(directory, deletion(5)));
  EXPECT_TRUE(is_forgotten(directory, deletion(6)));
}

TEST_F(Deletions, ADatasetThatAnEarlierReleaseKeptStaysKept) {
  commit([&](Txn& txn) { txn.puts.push_back({keys::of(keys::kKept, kId), "told"}); });
  EXPECT_FALSE(is_forgotten(directory, deletion(0)));
}

TEST_F(Deletions, AGatewayThatHearsOfAHidingFromHoldersFollowsTheKeepingToo) {
  Txn unseen;
  replica.learn(*plan_hiding(directory, deletion(5), unseen));
  EXPECT_TRUE(directory.hidden.contains(kId));
  commit([&](Txn& txn) { txn = unseen; });
  keep();
  EXPECT_TRUE(directory.hidden.empty() && directory.datasets.contains("nova"));
}

}  // namespace
}  // namespace dlvr
