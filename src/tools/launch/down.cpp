#include <csignal>

#include "common/base/fault.h"
#include "common/node/process.h"
#include "tools/launch/exiting.h"
#include "tools/launch/folder.h"
#include "tools/launch/local_cluster.h"

namespace dlvr {

// Nodes have nothing to finish, and SIGKILL reaches a paused one too.
void bring_down(const std::filesystem::path& dir) {
  const ClusterFolder folder(dir);
  if (!std::filesystem::exists(folder.configs())) {
    throw Fault(FaultKind::bad_input, "no_cluster", folder.root().string() + " has no cluster");
  }
  std::error_code never_started;
  const std::vector<std::filesystem::path> pid_files(std::filesystem::directory_iterator(folder.run(), never_started),
                                                     {});
  std::vector<pid_t> killed;
  for (const auto& file : pid_files) {
    if (const auto pid = running_pid(file); pid && kill(*pid, SIGKILL) == 0) killed.push_back(*pid);
  }
  for (const pid_t pid : killed) wait_for_exit(pid);
  for (const auto& file : pid_files) require_within_reach(file, file.stem());
}

}  // namespace dlvr
