#pragma once

#include "node/node.h"
#include "schedule/scheduler.h"

namespace dlvr {

// Measures how fast a gateway can take in bytes from the holders, for the scheduler's model. While no frame is being
// drawn it has many holders send filler at once. Frames' own traffic can only show that the link is faster.
class LinkProbe {
 public:
  LinkProbe(Node& node, Scheduler& scheduler);

  void received(size_t bytes, Time now);

 private:
  Async<> run();
  Async<> measure();
  Async<double> probe(double expected_bytes_per_s);
  bool is_idle() const;
  void believe(double bytes_per_s);
  std::vector<const FleetMember*> fastest_holders() const;

  Fleet& fleet_;
  Scheduler& scheduler_;
  const double most_bytes_per_s_;
  bool measured_ = false;
  Time window_start_;
  double window_bytes_ = 0;
};

}  // namespace dlvr
