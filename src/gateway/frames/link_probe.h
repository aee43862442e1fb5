#pragma once

#include "common/node/node.h"
#include "gateway/schedule/scheduler.h"

namespace dlvr {

// Measures how fast a gateway can take in bytes from the holders, for the scheduler's model. While no frame is being
// drawn it has many holders send filler at once.
class LinkProbe {
 public:
  LinkProbe(Node& node, Scheduler& scheduler);

 private:
  Async<> run();
  Async<> measure();
  Async<double> probe(double expected_bytes_per_s);
  bool is_idle() const;
  std::vector<const FleetMember*> widest_holders() const;

  Fleet& fleet_;
  Scheduler& scheduler_;
  LinkModel& link_;
  bool measured_ = false;
};

}  // namespace dlvr
