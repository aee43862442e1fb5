#pragma once

#include <filesystem>

#include "quorum/start_rule.h"

namespace dlvr {

// Reads it from the write-ahead log in etcd's data folder. Whatever follows damage does not count.
LogPosition last_log_position(const std::filesystem::path& etcd_dir);

}  // namespace dlvr
