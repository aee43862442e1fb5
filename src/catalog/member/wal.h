// A member's Raft log: whose it is, and how far it goes. etcd syncs it before it acknowledges a write, and its database
// later.
#pragma once

#include <filesystem>
#include <istream>

#include "catalog/member/start_rule.h"

namespace dlvr {

// Of the write-ahead log in etcd's data folder. Whatever follows damage or a torn write in a file does not count.
LogEnd log_end_in(const std::filesystem::path& etcd_dir);

// The id of the catalog that it belongs to. 0 if that cannot be read.
uint64_t cluster_in(const std::filesystem::path& etcd_dir);
// The id of the member that wrote it, likewise.
uint64_t member_in(const std::filesystem::path& etcd_dir);

// Whether it has a change of the members after this entry.
bool changes_members_after(const std::filesystem::path& etcd_dir, uint64_t index);

// Makes the empty log of a member that has just been added. etcd then waits to hear from the leader.
void begin_log(const std::filesystem::path& etcd_dir, uint64_t cluster, uint64_t member);

// Makes the member's Raft term at least this, as if it had heard of an election. etcd must not be running. It leaves a
// log alone that ends in a torn write, which etcd mends when it opens it.
void raise_term(const std::filesystem::path& etcd_dir, uint64_t term);

// Where the log ends after one more of its files.
LogEnd log_end_after(LogEnd end, std::istream& file);

}  // namespace dlvr
