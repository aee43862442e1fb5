// What makes a process a node, whatever its role.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "common/node/config.h"

namespace dlvr {

// Sets up logging, lifts the limit on open files, and locks `pid_file` for the life of the process, across exec too.
// Throws a Fault if the node runs already.
void become_node(const NodeConfig& config);

// The process that has locked this file. Unlike a number written down, it cannot be stale.
std::optional<pid_t> running_pid(const std::filesystem::path& pid_file);

}  // namespace dlvr
