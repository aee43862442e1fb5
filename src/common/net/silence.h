// Decides how long a holder has been silent through its own fault. No I/O, and no clock.
#pragma once

#include <algorithm>

#include "common/base/time.h"

namespace dlvr {

// A clock that runs only while the gateway itself is running and hearing somebody.
class ListeningClock {
 public:
  static constexpr Duration kTick = std::chrono::milliseconds(100);
  // With no word from any holder for this long, the fault is probably the gateway's.
  static constexpr Duration kDeafAfter = std::chrono::milliseconds(300);
  // After this long it no longer matters whose fault it is.
  static constexpr Duration kDeafAtMost = std::chrono::seconds(10);

  explicit ListeningClock(Time now) : last_tick_(now) {}

  // Call about every kTick. Gives how much of the time since the last call counts against those who were silent.
  Duration tick(Time now, Time last_heard_anyone) {
    const Duration running = std::min(now - last_tick_, kTick);
    last_tick_ = now;
    const bool deaf = now - last_heard_anyone > kDeafAfter;
    deaf_for_ = deaf ? deaf_for_ + running : Duration();
    return deaf && deaf_for_ < kDeafAtMost ? Duration() : running;
  }

 private:
  Time last_tick_;
  Duration deaf_for_{};
};

}  // namespace dlvr
