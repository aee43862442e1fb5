// The time for which the gateway's loop has not run when it should have. Whatever is timed on the loop includes that.
#pragma once

#include "common/net/async.h"

namespace dlvr {

class StallMeter {
 public:
  explicit StallMeter(asio::io_context& loop) : loop_(loop) {}

  // It does so only for some seconds after each call, of this or of `lost`.
  void watch();
  // In all.
  Duration lost();
  // Whether so much has been lost, since `lost` gave `before`, that a span of `took` says nothing of a link.
  bool spoils(Duration before, Duration took) { return 4 * (lost() - before) > took; }
  bool has_lately_stalled() const;
  // Whether it has lost most of the last half second.
  bool is_starved() const { return next_look_ && share_lost_ > 0.5; }

 private:
  Duration overdue(Time now) const;
  Async<> keep_looking();

  asio::io_context& loop_;
  std::optional<Time> next_look_;  // While it watches.
  Time asked_, stalled_;
  Duration lost_{};
  double share_lost_ = 0;
};

}  // namespace dlvr
