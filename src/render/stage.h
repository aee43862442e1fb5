// A view, as seen from one scene. Positions are in level-0 voxels from the scene's low corner, and a ray's time counts
// level-0 steps from a point just before the scene, so that single precision is enough for any camera.
#pragma once

#include <optional>
#include <vector>

#include "picture/view.h"
#include "volume/geometry.h"

namespace dlvr {

// A block that may show in some columns of a stripe.
struct Sighting {
  Index3 block;
  int first_column, end_column;
};

class Stage {
 public:
  Stage(const Geometry& geometry, const View& view, const IndexBox& blocks);

  // Appends, front to back, the blocks that the stripe's rays may cross and for whose offset `wanted` is set.
  void find_blocks(int stripe_index, const std::vector<uint8_t>& wanted, std::vector<Sighting>& sightings) const;

  Box bounds_of(const IndexBox& blocks) const;
  // How far, at about the middle of `box`, a ray is from the one below it.
  Vec3 row_pitch(const Box& box) const;

  Index3 axis_order() const { return {0, 3 - thin_axis, thin_axis}; }

  bool orthographic;
  CameraAxes axes;
  Vec3 eye{};
  Vec3 voxels_per_step{};
  double step_length;  // In the dataset's units.
  double centre_column, centre_row;
  double pixel_size;  // In steps, and under perspective at a distance of one step.
  // Whole steps of the coarsest level, so that every level's steps still end at whole times.
  double skipped_steps = 0;
  // The one of y and z along which a packet's samples lie closer together.
  int thin_axis = 2;
  std::optional<Box> clip;  // Only if it cuts the scene.

 private:
  struct Search;

  // Right, up and forward from the eye, in steps.
  Vec3 in_camera(const Vec3& position) const;

  IndexBox blocks_;
  int block_;
  Vec3 size_{};
  std::array<Vec3, 3> camera_rows_{};
  int width_;
};

}  // namespace dlvr
