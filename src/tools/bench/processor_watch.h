#pragma once

#include <map>
#include <thread>

#include "tools/launch/folder.h"

namespace dlvr {

struct ProcessorTimes {
  double holders_s = 0, gateways_s = 0;
};

// Adds up the processor time that a local cluster's nodes use from now on, though they be killed and restarted.
class ProcessorWatch {
 public:
  explicit ProcessorWatch(const std::filesystem::path& dir);

  ProcessorTimes stop();

 private:
  void look();

  const ClusterFolder folder_;
  std::map<pid_t, double> seen_s_;
  ProcessorTimes used_;
  std::jthread thread_;
};

}  // namespace dlvr
