#pragma once

#include <algorithm>
#include <map>

#include "common/base/time.h"

namespace dlvr {

// Remembers what has failed, so that it rests before it is tried again: twice as long after each failure in a row.
template <class Key>
class RetryDelays {
 public:
  RetryDelays(Duration first_rest, Duration longest_rest) : first_rest_(first_rest), longest_rest_(longest_rest) {}

  // Gives the end of its rest. Failures during a rest were begun before it, and do not count.
  Time note_failure(const Key& key, Time now) {
    RetryDelay& delay = retry_delays_[key];
    if (now < delay.until) return delay.until;
    delay.rest = std::clamp(2 * delay.rest, first_rest_, longest_rest_);
    return delay.until = now + delay.rest;
  }

  bool is_resting(const Key& key, Time now) const { return remembers(key) && now < retry_delays_.at(key).until; }
  bool remembers(const Key& key) const { return retry_delays_.contains(key); }

  void forget(const Key& key) { retry_delays_.erase(key); }
  void forget_rested_before(Time time) {
    std::erase_if(retry_delays_, [&](const auto& entry) { return entry.second.until < time; });
  }

 private:
  struct RetryDelay {
    Duration rest{};
    Time until;
  };

  Duration first_rest_, longest_rest_;
  std::map<Key, RetryDelay> retry_delays_;
};

}  // namespace dlvr
