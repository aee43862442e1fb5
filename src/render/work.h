#pragma once

#include <cstdint>

namespace dlvr {

// What the kernel did, counted in rays.
struct Work {
  int64_t rays = 0;                           // Set up for the scene.
  int64_t crossings = 0;                      // Of a ray and a block.
  int64_t planned = 0;                        // Steps that were checked against the occupancy.
  int64_t near_samples = 0, far_samples = 0;  // Through a window of voxels, and lane by lane.
  int64_t pieces = 0;                         // Means over one piece of the transfer function.
  int64_t blended = 0;
  int64_t exact_steps = 0;  // Done again in double precision.

  Work& operator+=(const Work& more);

  // In the units of volume/effort.h.
  double effort() const;
};

}  // namespace dlvr
