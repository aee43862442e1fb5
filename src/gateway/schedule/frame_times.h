#pragma once

#include <algorithm>
#include <cmath>

#include "common/base/time.h"

namespace dlvr {

struct FrameTimes {
  Time arrived;
  Time finish;               // Whatever has come by this is the picture. It follows the measurements of the way out.
  Time earliest_timeout;     // Work that is given up before this was cut short on a guess.
  double rescue_factor = 0;  // See Tuning::rescue.

  // From here on, no pass begins, and whatever is still out gets a backup.
  Time rescue() const {
    const double all_s = std::max(to_seconds(finish - arrived), 0.0);
    return finish - from_seconds(std::min(rescue_factor * std::sqrt(all_s), all_s / 2));
  }
  // From here on, whatever has no picture at all is drawn at level 3.
  Time last_chance() const { return rescue() + (finish - rescue()) * 2 / 5; }
  // Work that is sent now can be counted on if it is expected by this.
  Time safe(Time now) const { return now + (finish - now) * 4 / 5; }
};

}  // namespace dlvr
