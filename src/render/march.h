// The vector kernel's entry: it draws some blocks into one stripe.
#pragma once

#include <atomic>
#include <span>

#include "picture/stripe.h"
#include "render/occupancy.h"
#include "render/stage.h"

namespace dlvr {

struct BlockToDraw {
  const Brick* brick;
  const Occupancy* occupancy;  // Null if there is nothing to skip.
  int first_column, end_column;
  // The block's faces, and the corner of the brick's first voxel, on the stage.
  std::array<float, 3> low, high, brick_corner;
};

// What the kernel did, counted in rays.
struct Work {
  int64_t rays = 0;                           // Set up for the scene.
  int64_t crossings = 0;                      // Of a ray and a block.
  int64_t planned = 0;                        // Steps that were checked against the occupancy.
  int64_t near_samples = 0, far_samples = 0;  // Through a window of voxels, and lane by lane.
  int64_t pieces = 0;                         // Means over one piece of the transfer function.
  int64_t blended = 0;
};

// Blends `blocks`, which are in order from the front, behind the light in `stripe`, which spans all their columns.
Work march(const Stage& stage, const Optics& optics, std::span<const BlockToDraw> blocks,
           const std::atomic<bool>& cancelled, Stripe& stripe);

}  // namespace dlvr
