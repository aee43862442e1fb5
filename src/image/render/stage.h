// A view, as seen from one scene. Positions are in level-0 voxels from the scene's low corner, and a ray's time counts
// level-0 steps from a point just before the scene, so that single precision is enough for any camera.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "common/view/view.h"
#include "common/volume/geometry.h"
#include "image/rounding/rounding_rule.h"

namespace dlvr {

// Of a stripe. Empty if first == end.
struct alignas(4) Columns {
  int16_t first = 0, end = 0;
};

class Stage {
 public:
  Stage(const Geometry& geometry, const View& view, const IndexBox& blocks);

  // Appends, front to back, the blocks that the stripe's rays may cross.
  void find_blocks(int stripe_index, std::vector<Index3>& found) const;

  // Whether rays meet the blocks below `plane` along an axis before those from it on, if they meet both.
  bool low_side_first(int axis, int plane) const { return nearest_[axis] < plane - corner_[axis]; }

  // Those in which a box may show in a stripe.
  Columns columns_of(const Box& box, int stripe_index) const;

  Box bounds_of(const IndexBox& blocks) const;

  // The distance between neighbouring rays at a position, in steps.
  double pitch_at(const Vec3& position) const;

  // No less than that distance, anywhere in a box.
  double widest_pitch_in(const Box& box) const;

  // No ray leaves the scene later.
  double longest_time() const;

  // Unlike all else here, it is in the volume's coordinates, and its times are later by time_before().
  VoxelRay ray_through(int column, int row) const;
  double time_before() const { return skipped_steps - rays.steps_to_volume(); }

  // Whether a ray that hardly moves along an axis may pass a face of a block or the clip box there, in this scene.
  bool passes_a_face(const VoxelRay& ray, int axis) const;

  // What the cut leaves of a ray, in that ray's times.
  std::array<RaySpan, 2> kept_of(const VoxelRay& ray) const {
    constexpr RaySpan kWhole{0, 1e30};
    return cutter ? cutter->keep(ray.start, ray.direction, kWhole) : std::array{kWhole, RaySpan{}};
  }

  // Whether every ray keeps its place along an axis.
  bool is_flat(int axis) const { return orthographic && std::abs(axes.forward[axis]) < kFlat; }

  Index3 axis_order() const { return {0, 3 - thin_axis, thin_axis}; }

  bool orthographic;
  int block_edge;
  CameraAxes axes;
  VoxelRays rays;
  Vec3 low_corner{};  // In the volume.
  Vec3 eye{};
  Vec3 voxels_per_step{};
  double step_length;  // In the dataset's units.
  double centre_column, centre_row;
  // Between neighbouring rays, in steps, and under perspective at a distance of one step.
  double row_pitch, column_pitch;
  // Whole steps of the coarsest level, so that every level's steps still end at whole times.
  double skipped_steps = 0;
  // The one of y and z along which a packet's samples lie closer together.
  int thin_axis = 2;
  std::optional<Box> clip;          // Only if it cuts the scene.
  std::optional<RayCutter> cutter;  // It knows the volume's and the clip box's faces too. It takes VoxelRays.

 private:
  struct HalfSpace;

  // Both ends included, and empty if first > last.
  struct PixelRange {
    double first, last;
  };

  // Those of the part of `box` inside the clip box, in steps from the eye: to the right, up and forward. Without
  // perspective the last is 1.
  std::array<Vec3, 8> corners_in_view(Box box) const;

  double wider_pitch() const { return std::max(row_pitch, column_pitch); }

  // The rows that the scene may cover.
  PixelRange outline() const;

  // The side of the frustum where sign * (image coordinate `axis` - limit) >= 0.
  HalfSpace frustum_side(int axis, double sign, double limit) const;

  // Calls visit(index) for the scene's blocks from `low` up to `high` along an axis, nearer ones first.
  template <class Visit>
  void front_to_back(int axis, int low, int high, Visit visit) const;

  Index3 corner_;       // The scene's lowest block.
  IndexBox unclipped_;  // The blocks that the clip box leaves, counted from there.
  Index3 nearest_{};    // Likewise. It may lie just outside the scene.
  Vec3 size_{};
  std::array<Vec3, 3> camera_rows_{};  // They turn an offset from the eye into steps to the right, up and forward.
  int width_, height_;                 // In rays.
  Size pixels_;
  PixelRange rows_{};  // Of the whole scene.
};

}  // namespace dlvr
