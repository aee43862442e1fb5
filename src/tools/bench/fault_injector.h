#pragma once

#include "common/base/time.h"
#include "common/node/child.h"
#include "tools/bench/troubles.h"
#include "tools/launch/folder.h"

namespace dlvr {

// Brings stragglers and churn on the holders of a local cluster.
class FaultInjector {
 public:
  // Throws a Fault unless the cluster runs, and was started with --faults.
  FaultInjector(const std::filesystem::path& dir, const TroubleOptions& options, double seconds, uint64_t seed);

  // Returns when all is undone.
  void run(Time start) const;

  // Whether the holder was killed, or not yet back, at any time between these.
  bool had_down(const std::string& holder, double from_ms, double to_ms) const;

 private:
  struct Holder {
    std::string name;
    CommandLine command;
  };

  void apply(Trouble::Kind kind, const Holder& holder) const;

  ClusterFolder folder_;
  std::vector<Holder> holders_;
  std::vector<Trouble> plan_;
};

}  // namespace dlvr
