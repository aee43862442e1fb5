// Reads how far a member's Raft log goes. etcd syncs the log before it acknowledges a write, and its database later.
#pragma once

#include <filesystem>
#include <istream>

#include "catalog/member/start_rule.h"

namespace dlvr {

// Of the write-ahead log in etcd's data folder. Whatever follows damage or a torn write in a file does not count.
LogEnd log_end_in(const std::filesystem::path& etcd_dir);

// Where the log ends after one more of its files.
LogEnd log_end_after(LogEnd end, std::istream& file);

}  // namespace dlvr
