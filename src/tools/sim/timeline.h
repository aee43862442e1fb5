#pragma once

#include <algorithm>
#include <functional>
#include <map>

#include "common/base/time.h"

namespace dlvr {

// The virtual clock. Things due at the same time happen in the order in which they were added.
class Timeline {
 public:
  static constexpr Time kStart = Time() + std::chrono::hours(1);

  Time now() const { return now_; }
  double now_ms() const { return 1000 * to_seconds(now_ - kStart); }

  void at(Time when, std::function<void()> action) { due_.emplace(std::max(when, now_), std::move(action)); }
  void after(double seconds, std::function<void()> action) { at(now_ + from_seconds(seconds), std::move(action)); }

  void run_until(Time end) {
    while (!due_.empty() && due_.begin()->first <= end) {
      auto next = due_.extract(due_.begin());
      now_ = next.key();
      next.mapped()();
    }
  }

 private:
  Time now_ = kStart - std::chrono::seconds(1);
  std::multimap<Time, std::function<void()>> due_;
};

// One direction of a node's link.
struct SimPipe {
  double bytes_per_s = 0;
  Time free_at;

  // When these bytes will be through.
  Time carry(double bytes, Time now) { return free_at = std::max(free_at, now) + from_seconds(bytes / bytes_per_s); }
};

}  // namespace dlvr
