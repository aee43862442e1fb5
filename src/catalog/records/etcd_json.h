// etcd's requests and answers, and their form in its JSON gateway. A malformed answer throws an unavailable Fault.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace dlvr {

// Counts etcd's writes. A key's revision is that of its last change, and 0 while it is absent.
using Revision = int64_t;
using LeaseId = int64_t;
using ClusterId = uint64_t;  // A restore from a back-up changes it.
using MemberId = uint64_t;   // A member that joins afresh gets a new one.

struct KeyRange {
  static KeyRange under(const std::string& prefix);

  std::string key;
  std::string end;    // Empty for `key` alone.
  int64_t limit = 0;  // 0 for none.
  Revision at = 0;    // Reads the keys as they were then. 0 for now.
  bool keys_only = false;
};

struct KeyValue {
  std::string key, value;
  Revision revision = 0;
  bool deleted = false;  // Only from a watch.
  int64_t version = 0;   // Counts the key's own changes.
  Revision created = 0;  // Of the first of those.
  bool operator==(const KeyValue&) const = default;
};

// Several ranges, as they were at one moment.
struct Snapshot {
  Revision revision = 0;
  std::vector<std::vector<KeyValue>> ranges;
  ClusterId cluster = 0;
  MemberId member = 0;  // That answered.
  int64_t term = 0;     // Raft's. Each election raises it.
};

// Happens whole if the keys in `unchanged` still have those revisions, and otherwise not at all.
struct Txn {
  struct Put {
    std::string key, value;
    LeaseId lease = 0;
  };
  std::vector<std::pair<std::string, Revision>> unchanged;
  std::vector<Put> puts;
  std::vector<KeyRange> deletes;
};

// The members must allow at least these.
constexpr size_t kMaxTxnOperations = 128;
constexpr size_t kMaxTxnBytes = 1'400'000;

struct GrantedLease {
  LeaseId id = 0;
  int64_t seconds = 0;  // etcd grants at least one and a half election timeouts, whatever was asked for.
};

struct WatchReport {
  std::vector<KeyValue> changes;  // Of whole revisions, in order.
  bool compacted = false;         // The changes asked for are forgotten, and the watch is over.
  ClusterId cluster = 0;
};

namespace etcd_json {

std::string read_request(const std::vector<KeyRange>& ranges);
// For /v3/kv/range, which a member answers even if its file is over the quota.
std::string range_request(const KeyRange& range);
// Reads only the revision, but goes through the log as a write does.
std::string logged_read_request();
Snapshot read_answer(const std::string& text);

std::string txn_request(const Txn& txn);
std::optional<Revision> txn_answer(const std::string& text);

std::string watch_request(const KeyRange& range, Revision from);
WatchReport watch_answer(const std::string& text);

std::string grant_request(int64_t seconds);
GrantedLease grant_answer(const std::string& text);

std::string renew_request(LeaseId lease);
bool renew_answer(const std::string& text);

// Whether the member votes, and has a leader.
bool status_answer(const std::string& text);

// How many of the members in a list vote, whether they run or not.
size_t voters_answer(const std::string& text);

// Who gave this answer, of any kind.
MemberId member_of_answer(const std::string& text);
std::string remove_request(MemberId member);

}  // namespace etcd_json
}  // namespace dlvr
