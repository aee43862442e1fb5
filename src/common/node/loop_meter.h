#pragma once

#include <deque>

#include "common/net/async.h"
#include "common/node/metrics.h"

namespace dlvr {

// The longest of the durations that were noted in the last kWindow.
class RecentLongest {
 public:
  static constexpr Duration kWindow = std::chrono::seconds(15);

  void note(Duration duration, Time now);
  Duration at(Time now) const;

 private:
  std::deque<std::pair<Time, Duration>> peaks_;  // Each is later and shorter than the one before.
};

// Runs an event loop, and exports how long its steps take and how long work waits for it. One long step shows in both.
// A flood of short ones, a blocking call or a lack of cores shows only in the wait.
class LoopMeter {
 public:
  LoopMeter(asio::io_context& loop, Metrics& metrics);

  // Returns when the loop is stopped.
  void run();

 private:
  Async<> measure_delays();

  asio::io_context& loop_;
  Histogram& steps_;
  RecentLongest longest_step_, longest_delay_;
};

}  // namespace dlvr
