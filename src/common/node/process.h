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

// Until a Node runs, there is nothing to finish, so SIGTERM ends the process with 0. Call it before any thread.
void exit_at_sigterm();
// Before an exec, which drops that handler: a container's first process would not get the signal at all.
void put_off_sigterm();

// The process that has locked this file. Unlike a number written down, it cannot be stale.
std::optional<pid_t> running_pid(const std::filesystem::path& pid_file);
// Also if that process has no id here, since it runs in another container or on another machine.
bool is_running(const std::filesystem::path& pid_file);
// Throws a conflict Fault for such a one.
void require_within_reach(const std::filesystem::path& pid_file, const std::string& name);

}  // namespace dlvr
