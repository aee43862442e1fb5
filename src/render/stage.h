// A view, as seen from one scene. Positions are in level-0 voxels from the scene's low corner, and a ray's time counts
// level-0 steps from a point just before the scene, so that single precision is enough for any camera.
#pragma once

#include <optional>
#include <vector>

#include "picture/view.h"
#include "volume/geometry.h"

namespace dlvr {

// Of a stripe. Empty if first == end.
struct alignas(4) Columns {
  int16_t first = 0, end = 0;
};

class Stage {
 public:
  // A ray whose direction has less than this along an axis is taken to have none.
  static constexpr double kFlat = 1e-13;

  Stage(const Geometry& geometry, const View& view, const IndexBox& blocks);

  // Appends, front to back, the blocks that the stripe's rays may cross.
  void find_blocks(int stripe_index, std::vector<Index3>& found) const;

  // Those in which a block may show, in any stripe.
  Columns columns_of(const Index3& block) const;

  Box bounds_of(const Index3& block) const;

  // The distance between neighbouring rays at a position, in steps.
  double pitch_at(const Vec3& position) const;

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
  struct HalfSpace;

  // Both ends included, and empty if first > last.
  struct PixelRange {
    double first, last;
  };

  // The pixels that the part of `box` inside the clip box may cover, along the image's x (0) or y (1).
  PixelRange outline(Box box, int image_axis) const;

  // The side of the frustum where sign * (image coordinate `axis` - limit) >= 0.
  HalfSpace frustum_side(int axis, double sign, double limit) const;

  // Calls visit(index) for the scene's blocks from `low` up to `high` along an axis, nearer ones first.
  template <class Visit>
  void front_to_back(int axis, int low, int high, Visit visit) const;

  Index3 corner_;       // The scene's lowest block.
  IndexBox unclipped_;  // The blocks that the clip box leaves, counted from there.
  Index3 nearest_{};    // Likewise. It may lie just outside the scene.
  int block_;
  Vec3 size_{};
  std::array<Vec3, 3> camera_rows_{};  // They turn an offset from the eye into steps to the right, up and forward.
  int width_, height_;
  PixelRange rows_{};  // Of the whole scene.
};

}  // namespace dlvr
