// Rays and samples in double precision.
#pragma once

#include <limits>
#include <optional>

#include "image/render/march.h"

namespace dlvr {

// What is left behind this changes a pixel by a fortieth of an 8-bit level at most.
constexpr double kLeastTransmittance = 1e-4;

// Premultiplied.
struct RayLight {
  Rgb colour{};
  double transmittance = 1;

  // Of the nth pixel of a stripe's quads: what is yet to be added to it.
  static RayLight behind(const Stripe& stripe, int n) {
    return {.transmittance = 1.0 - stripe.quads[n / kQuadPixels].alpha[n % kQuadPixels]};
  }

  void add(const Rgb& tint, double opacity) {
    const double alpha = transmittance * opacity;
    for (int c = 0; c < 3; ++c) colour[c] += alpha * tint[c];
    transmittance -= alpha;
  }

  void add_to(Stripe& stripe, int n) const {
    PixelQuad& quad = stripe.quads[n / kQuadPixels];
    const int lane = n % kQuadPixels;
    quad.red[lane] += colour[0], quad.green[lane] += colour[1], quad.blue[lane] += colour[2];
    quad.alpha[lane] = 1 - transmittance;
  }
};

// Samples one box of blocks at positions in the volume. All that it is given must outlive it.
class BoxSampler {
 public:
  BoxSampler(const Stage& stage, const BoxToDraw& box)
      : stage_(stage),
        voxels_(box.brick->voxels),
        box_(box),
        step_(1 << voxels_.level),
        strides_{1, voxels_.box.size(0), int64_t{voxels_.box.size(0)} * voxels_.box.size(1)} {
    for (int axis = 0; axis < 3; ++axis) {
      low_[axis] = stage.low_corner[axis] + box.low[axis];
      bounds_.min[axis] = std::max(low_[axis], stage.rays.drawn().min[axis]);
      bounds_.max[axis] = std::min(stage.low_corner[axis] + box.high[axis], stage.rays.drawn().max[axis]);
      first_centre_[axis] = stage.low_corner[axis] + box.brick_corner[axis] + step_ / 2;
    }
  }

  // In the box, and inside the clip box.
  RaySpan span_of(const VoxelRay& ray) const { return stage_.rays.span_in(ray, bounds_); }
  Vec3 position_of(const VoxelRay& ray, double time) const { return stage_.rays.sample_place(ray, time); }
  // A step of the box's level, in those of level 0.
  double step() const { return step_; }
  // In the brick, where voxels' centres are at whole numbers.
  Vec3 place_of(const Vec3& position) const { return per_step_ * (position - first_centre_); }

  // The first time after `from` at which a ray passes from one of the box's blocks to another, or else `last`.
  double next_cut(const VoxelRay& ray, double from, double last) const {
    for (int axis = 0; axis < 3; ++axis) {
      for (int n = 1; n < box_.blocks[axis] && ray.direction[axis] != 0; ++n) {
        const double time = ray.time_at(axis, low_[axis] + n * stage_.block_edge);
        if (time > from) last = std::min(last, time);
      }
    }
    return last;
  }

  // A sample on a plane of centres uses the cell above, unless that is past a face.
  double value_at(const VoxelRay& ray, double time) const {
    const Vec3 position = position_of(ray, time);
    int64_t first = 0;
    Vec3 weight{};
    std::array<int64_t, 3> to_other{};
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      const double inside = std::max(std::min(position[axis], bounds_.max[axis]), bounds_.min[axis]);
      // Mixing from the nearest voxel keeps its digits beside a huge one that has almost no weight.
      const auto nearest = static_cast<int64_t>((inside - first_centre_[axis] + step_ / 2) * per_step_);
      const double centre = first_centre_[axis] + static_cast<double>(nearest) * step_;
      const int64_t is_below = int64_t{inside < centre} | int64_t{centre == bounds_.max[axis]};
      weight[axis] = std::abs(inside - centre) * per_step_;
      first += nearest * strides_[axis];
      to_other[axis] = (1 - 2 * is_below) * strides_[axis];
    }
    return interpolate(values_, first, to_other, weight);
  }

  // If the ray passes into or out of another tier at this time: the voxel on the coarser side of that face.
  std::optional<double> voxel_at_tier_face(const VoxelRay& ray, double time, bool leaves) const {
    for (int across = 0; across < 3; ++across) {
      const bool is_high = (ray.direction[across] > 0) == leaves;
      const TierFaces::Beyond beyond = box_.tier_faces.beyond(across, is_high);
      const double face = stage_.low_corner[across] + (is_high ? box_.high : box_.low)[across];
      if (beyond == TierFaces::kAlike || ray.direction[across] == 0 || ray.time_at(across, face) != time) continue;
      const Vec3 position = position_of(ray, time);
      int64_t voxel = 0;
      for (int axis = 0; axis < 3; ++axis) {
        const double inside =
            std::clamp(std::floor(position[axis] * per_step_), std::floor(bounds_.min[axis] * per_step_),
                       std::ceil(bounds_.max[axis] * per_step_) - 1);
        const double place = axis == across ? face * per_step_ - (is_high == (beyond == TierFaces::kFiner)) : inside;
        voxel += static_cast<int64_t>(place + 0.5 - first_centre_[axis] * per_step_) * strides_[axis];
      }
      return values_[voxel];
    }
    return std::nullopt;
  }

  // Of any brick of the box's level, also beside the box. The brick's outermost voxels repeat.
  double value_in(const Brick& brick, const Vec3& position) const {
    const IndexBox& box = brick.voxels.box;
    const std::array<int64_t, 3> strides{1, box.size(0), int64_t{box.size(0)} * box.size(1)};
    int64_t first = 0;
    Vec3 weight = place_of(position);
    for (int axis = 0; axis < 3; ++axis) {
      const double place =
          std::clamp(weight[axis] + (voxels_.box.low[axis] - box.low[axis]), 0.0, box.size(axis) - 1.0);
      const int cell = std::min(static_cast<int>(place + kOnPlane), box.size(axis) - 2);
      weight[axis] = place - cell > kOnPlane ? place - cell : 0;
      first += cell * strides[axis];
    }
    return interpolate(brick.voxels.values(), first, strides, weight);
  }

 private:
  static double interpolate(const VoxelPointer& values, int64_t first, const std::array<int64_t, 3>& to_other,
                            const Vec3& weight) {
    const auto mix = [&](int axis, double low, double high) { return low + weight[axis] * (high - low); };
    const auto row = [&](int64_t at) { return mix(0, values[at], values[at + to_other[0]]); };
    const auto plane = [&](int64_t at) { return mix(1, row(at), row(at + to_other[1])); };
    return mix(2, plane(first), plane(first + to_other[2]));
  }

  const Stage& stage_;
  const BrickVoxels& voxels_;
  VoxelPointer values_ = voxels_.values();
  const BoxToDraw& box_;
  double step_, per_step_ = 1 / step_;
  std::array<int64_t, 3> strides_;
  Box bounds_{};
  Vec3 low_{}, first_centre_{};
};

}  // namespace dlvr
