// How often one stream's views may begin, and when they are worth refining.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "gateway/plan/prices.h"

namespace dlvr {

class DragPace {
 public:
  static constexpr Duration kLongestDragGap = std::chrono::milliseconds(285);

  // Returns when its refinement may begin. Views that follow each other quickly are a drag, and the next is about to
  // come.
  Time note_request(Time arrived, Duration time_allowed) {
    const Duration gap = arrived - std::exchange(last_request_, arrived);
    is_drag_ = gap < kLongestDragGap;
    return is_drag_ ? arrived + std::min(gap * 3 / 2, time_allowed / 4) : arrived;
  }

  bool is_at_rest() const { return !is_drag_; }

  void note_sketch(const Seconds& demand, const Seconds& backlog, Time now) {
    step_s_ = std::max(std::ranges::max(demand), std::ranges::max(backlog)) / kMostShare;
    last_start_ = now;
  }

  // Whether it is too soon for another picture while the last is still out.
  bool is_too_soon(Time now) const { return to_seconds(now - last_start_) < std::max(kLeastStepSeconds, step_s_); }

 private:
  static constexpr double kLeastStepSeconds = 0.08, kMostShare = 0.3;  // The second, of any resource.

  Time last_request_, last_start_;
  double step_s_ = 0;
  bool is_drag_ = false;
};

}  // namespace dlvr
