// The vector kernel's entry: it draws some blocks into one stripe.
#pragma once

#include <atomic>
#include <span>

#include "common/view/stripe.h"
#include "common/volume/tier_faces.h"
#include "image/render/occupancy.h"
#include "image/render/stage.h"
#include "image/render/work.h"

namespace dlvr {

class Colouring;

enum class Precision : uint8_t {
  floats,
  checked,  // Floats, but for the rays whose samples rounding may have put across an edge of the data, or up a cliff.
  doubles,
};

// The rays that pass this part of the stage take doubles.
struct SteepSpot {
  Box box;
  bool only_near_axes = false;  // Only those within kNearAxis of an axis do.
};

// Blocks that are drawn from one brick, in one go. Rays take a sample on each face between them, and do not start anew.
// If there are such faces, no block needs Precision::doubles, and kLeastBeamPixels fit.
struct BoxToDraw {
  const Brick* brick;
  const Occupancy* occupancy;  // Null if there is nothing to skip.
  const ReachableOptics* optics;
  Columns columns;
  Index3 blocks;  // Along each axis.
  // The box's faces, and the corner of the brick's first voxel, on the stage.
  std::array<float, 3> low, high, brick_corner;
  float pitch;  // Between neighbouring rays, in steps of the brick's level.
  // Rays that are up to this many pixels apart never pass two inner faces of one axis within a step.
  float widest_beam_pixels;
  float slip;  // How far a sample can be from its place, in voxels of the brick.
  Precision precision = Precision::floats;
  std::span<const SteepSpot> steep;
  std::span<const Foot> feet;  // The rays that linger at these take doubles.
  // Set if colours come from a second field. Its brick is null where it has no data, which takes doubles.
  const Colouring* colouring = nullptr;
  const Brick* colour_brick = nullptr;
  TierFaces tier_faces;
};

// From corner to corner of a quad.
constexpr float kLeastBeamPixels = 4.25f;

struct PixelPlace {
  int x, y;
};

// Where the nth pixel of a stripe's quads lies in the image.
inline PixelPlace pixel_of(const Stripe& stripe, int n) {
  const int quad = n / kQuadPixels, in_quad = n % kQuadPixels;
  return {(stripe.first_column + quad / kQuadsPerColumn) * kQuadSide + in_quad % kQuadSide,
          stripe.index * kStripeRows + quad % kQuadsPerColumn * kQuadSide + in_quad / kQuadSide};
}

// Blends `boxes`, which are in order from the front, behind the light in `stripe`, which spans all their columns.
Work march(const Stage& stage, const Optics& optics, std::span<const BoxToDraw> boxes,
           const std::atomic<bool>& cancelled, Stripe& stripe, const Pause& pause);

}  // namespace dlvr
