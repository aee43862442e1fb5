#pragma once

#include <cstdint>
#include <functional>

namespace dlvr {

// Called every few milliseconds while blocks are drawn in double precision, where one stripe can take minutes. It may
// wait for other work, but must not draw on the same thread.
using Pause = std::function<void()>;

// What the kernel did. A packet counts with all its lanes.
struct Work {
  int64_t crossings = 0;  // Of a ray and a box of blocks.
  int64_t samples = 0;
  int64_t pieces = 0;  // Means of a step over one piece or shell of the transfer function.
  // In double precision: the steps, and those of them that have an opacity.
  int64_t exact_steps = 0, exact_means = 0;
  double effort = 0;  // All of these, weighed as common/volume/effort.h says.

  Work& operator+=(const Work& more) {
    crossings += more.crossings;
    samples += more.samples;
    pieces += more.pieces;
    exact_steps += more.exact_steps;
    exact_means += more.exact_means;
    effort += more.effort;
    return *this;
  }
};

}  // namespace dlvr
