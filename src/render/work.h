#pragma once

#include <cstdint>

namespace dlvr {

// What the kernel did. A packet counts with all its lanes.
struct Work {
  int64_t rays = 0;       // Aimed at the scene.
  int64_t crossings = 0;  // Of a ray and a block.
  int64_t samples = 0;
  int64_t spread_effort = 0;  // What the samples cost besides, for the distance between their rays.
  int64_t pieces = 0;         // Means of a step over one piece or shell of the transfer function.
  int64_t exact_steps = 0;

  Work& operator+=(const Work& more);

  // In the units of volume/effort.h.
  double effort() const;
};

}  // namespace dlvr
