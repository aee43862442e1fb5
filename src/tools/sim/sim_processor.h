#pragma once

#include <vector>

#include "tools/sim/timeline.h"

namespace dlvr {

// Cores that take work in the order in which it comes.
class SimProcessor {
 public:
  SimProcessor(const Timeline& timeline, int cores) : timeline_(timeline), free_at_(cores) {}

  // When the work will be done, on the core that is free first.
  Time use(double seconds) {
    used_s_ += seconds;
    Time& free_at = *std::ranges::min_element(free_at_);
    return free_at = std::max(free_at, timeline_.now()) + from_seconds(seconds);
  }

  // The same for work that is split evenly over all cores.
  Time use_all(double seconds) {
    Time done;
    for (size_t n = 0; n < free_at_.size(); ++n) done = std::max(done, use(seconds / free_at_.size()));
    return done;
  }

  double used_s() const { return used_s_; }

 private:
  const Timeline& timeline_;
  std::vector<Time> free_at_;
  double used_s_ = 0;
};

}  // namespace dlvr
