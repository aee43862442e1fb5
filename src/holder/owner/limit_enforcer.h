#pragma once

#include <sched.h>

#include <filesystem>
#include <functional>
#include <thread>

#include "common/node/config.h"
#include "holder/owner/limits.h"

namespace dlvr {

// Holds this process to its owner's limits. A holder must survive a crash anyway, so it follows every change by
// starting again, as the same process. While it may not work it waits at its start, with no memory, port or file in
// use, and to the cluster it is simply off.
class LimitEnforcer {
 public:
  // Returns once the holder may work. Make it before any thread. `on_rest` runs when it begins to wait.
  LimitEnforcer(std::filesystem::path config_file, const std::function<void(const NodeConfig&)>& on_rest);

  // Within the limits.
  const NodeConfig& config() const { return config_; }

  // Call it once the log is set up.
  void follow_changes();
  [[noreturn]] void start_again() const;

 private:
  void watch(bool may_work, const std::stop_token& stop) const;
  void keep_to_cores(int64_t count) const;

  const std::filesystem::path config_file_;
  NodeConfig config_;
  const OwnerLimits limits_;
  cpu_set_t all_cores_{};
  std::jthread watcher_;
};

}  // namespace dlvr
