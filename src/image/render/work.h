#pragma once

#include <cstdint>

namespace dlvr {

// What the kernel did. A packet counts with all its lanes.
struct Work {
  int64_t crossings = 0;  // Of a ray and a box of blocks.
  int64_t samples = 0;
  int64_t pieces = 0;  // Means of a step over one piece or shell of the transfer function.
  int64_t exact_steps = 0;
  double effort = 0;  // All of these, weighed as common/volume/effort.h says.

  Work& operator+=(const Work& more) {
    crossings += more.crossings;
    samples += more.samples;
    pieces += more.pieces;
    exact_steps += more.exact_steps;
    effort += more.effort;
    return *this;
  }
};

}  // namespace dlvr
