#include "catalog/records/etcd_json.h"

#include <gtest/gtest.h>

#include "common/base/fault.h"

namespace dlvr {
namespace {

TEST(EtcdJson, ReadsRangesWithFieldsLeftOut) {
  const Snapshot snapshot = etcd_json::read_answer(R"({"header":{"revision":"9007199254740993"},"succeeded":true,
      "responses":[{"response_range":{}},{"response_range":{"kvs":[{"key":"YQ==","mod_revision":"3"},
      {"key":"YWI=","value":"AAD/","mod_revision":"4"}]}}]})");
  EXPECT_EQ(snapshot.revision, 9007199254740993);
  ASSERT_EQ(snapshot.ranges.size(), 2);
  EXPECT_TRUE(snapshot.ranges[0].empty());
  EXPECT_EQ(snapshot.ranges[1].at(0).key, "a");
  EXPECT_EQ(snapshot.ranges[1].at(1).key, "ab");
  EXPECT_EQ(snapshot.ranges[1].at(1).value, std::string("\0\0\xff", 3));
}

TEST(EtcdJson, OnlyAVoterWithALeaderIsUp) {
  EXPECT_TRUE(etcd_json::status_answer(R"({"leader":"17237436991929493444"})"));
  EXPECT_FALSE(etcd_json::status_answer(R"({"leader":"17237436991929493444","isLearner":true})"));
  EXPECT_FALSE(etcd_json::status_answer(R"({"errors":["etcdserver: no leader"]})"));
}

TEST(EtcdJson, AFailedComparisonHasNoSucceededField) {
  EXPECT_EQ(etcd_json::txn_answer(R"({"header":{"revision":"7"}})"), std::nullopt);
  EXPECT_EQ(etcd_json::txn_answer(R"({"header":{"revision":"7"},"succeeded":true})"), 7);
}

TEST(EtcdJson, TellsAWatchsEndingsApart) {
  EXPECT_TRUE(etcd_json::watch_answer(R"({"result":{"created":true}})").changes.empty());
  EXPECT_TRUE(etcd_json::watch_answer(R"({"result":{"canceled":true,"compact_revision":"8"}})").compacted);
  EXPECT_THROW(etcd_json::watch_answer(R"({"result":{"canceled":true}})"), Fault);
  EXPECT_THROW(etcd_json::watch_answer(R"({"error":{"grpc_code":14}})"), Fault);
  const auto report = etcd_json::watch_answer(R"({"result":{"events":[{"type":"DELETE","kv":{"key":"YQ=="}}]}})");
  EXPECT_TRUE(report.changes.at(0).deleted);
}

TEST(EtcdJson, AnEndedLeaseHasNoTtlField) {
  EXPECT_TRUE(etcd_json::renew_answer(R"({"result":{"ID":"5","TTL":"4"}})"));
  EXPECT_FALSE(etcd_json::renew_answer(R"({"result":{"ID":"5"}})"));
}

TEST(EtcdJson, NonsenseIsAFault) {
  for (const char* text : {"", "[]", R"({"header":{"revision":"x"}})",
                           R"({"header":{},"responses":[{"response_range":{"kvs":[{"key":"!"}]}}]})"}) {
    EXPECT_THROW(etcd_json::read_answer(text), Fault) << text;
  }
}

}  // namespace
}  // namespace dlvr
