// Heavy floors that were lately refused after a trial. While it is on trial, such a floor fills the holders' urgent
// queues, and other frames are refused for that. So whoever asks for the like again has it tried in the background.
#pragma once

#include <algorithm>
#include <deque>

#include "gateway/delivery/delivery.h"
#include "gateway/plan/ranked_view.h"

namespace dlvr {

class RefusedTrials {
 public:
  struct Trial {
    std::string user;
    StreamId stream = 0;
    Style style{};
    int limit_ms = 1;
    double effort = 0;  // Of its floor.
  };

  void note(Trial trial, Time now) {
    while (!refused_.empty() && refused_.front().second < now) refused_.pop_front();
    refused_.emplace_back(std::move(trial), now + kMemory);
  }

  // A request that follows the suggested limit is no repeat, and nor is a lighter one.
  bool is_repeat(const Trial& trial, Time now) const {
    return std::ranges::any_of(refused_, [&](const auto& entry) {
      const auto& [refused, until] = entry;
      const bool is_related = refused.style == trial.style || refused.stream == trial.stream ||
                              (!trial.user.empty() && refused.user == trial.user);
      const double more_time = std::max(1.0 * trial.limit_ms / refused.limit_ms, 1.0);
      return now < until && is_related && trial.effort > kAlikeShare * more_time * refused.effort;
    });
  }

 private:
  static constexpr Duration kMemory = std::chrono::seconds(5);
  static constexpr double kAlikeShare = 0.7;

  std::deque<std::pair<Trial, Time>> refused_;  // Each with the time until which it counts.
};

}  // namespace dlvr
