#pragma once

#include <algorithm>

#include "base/time.h"

namespace dlvr {

// By which of a frame's times some work is wanted.
enum class Due : uint8_t { rescue, finish };

struct FrameTimes {
  Time arrived;
  Time rescue;  // Refinement is planned to end by this, which leaves time to draw what is late more coarsely.
  Time finish;  // Whatever has come by this is the picture.

  Time at(Due due) const { return due == Due::rescue ? rescue : finish; }
  Time last_chance() const { return rescue + (finish - rescue) / 4; }

  // Holders have been told the times, so they never move back.
  void finish_by(Time latest) {
    const Duration sooner = std::max(finish - latest, Duration());
    rescue -= sooner;
    finish -= sooner;
  }
};

}  // namespace dlvr
