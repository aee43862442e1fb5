// How long blenders usually take, from a seal to its last band. It reads no clock.
#pragma once

#include <deque>

#include "common/base/time.h"

namespace dlvr {

// A frame that keeps too little time only falls back on its floor. One that keeps too much calls work a timeout while
// there is time for it. So this is the median of the last few seals, and no worst case.
class SealTimes {
 public:
  void note(Duration took, Time now);
  Duration usual(Time now) const;

 private:
  struct Sample {
    Duration took;
    Time at;
  };

  std::deque<Sample> samples_;
};

}  // namespace dlvr
