#pragma once

#include <algorithm>
#include <map>

#include "common/base/time.h"

namespace dlvr {

// Remembers what has failed, so that it rests before it is tried again: twice as long after each failure in a row.
template <class Key>
class Setbacks {
 public:
  Setbacks(Duration first_rest, Duration longest_rest) : first_rest_(first_rest), longest_rest_(longest_rest) {}

  // Gives the end of its rest. Failures during a rest were begun before it, and do not count.
  Time note_failure(const Key& key, Time now) {
    Setback& setback = setbacks_[key];
    if (now < setback.until) return setback.until;
    setback.rest = std::clamp(2 * setback.rest, first_rest_, longest_rest_);
    return setback.until = now + setback.rest;
  }

  bool is_resting(const Key& key, Time now) const { return remembers(key) && now < setbacks_.at(key).until; }
  bool remembers(const Key& key) const { return setbacks_.contains(key); }

  void forget(const Key& key) { setbacks_.erase(key); }
  void forget_rested_before(Time time) {
    std::erase_if(setbacks_, [&](const auto& entry) { return entry.second.until < time; });
  }

 private:
  struct Setback {
    Duration rest{};
    Time until;
  };

  Duration first_rest_, longest_rest_;
  std::map<Key, Setback> setbacks_;
};

}  // namespace dlvr
