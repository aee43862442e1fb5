// Rays and samples in double precision.
#pragma once

#include <limits>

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

// Samples one box of blocks at positions on the stage. All that it is given must outlive it.
class BoxSampler {
 public:
  BoxSampler(const Stage& stage, const BoxToDraw& box)
      : stage_(stage),
        voxels_(box.brick->voxels),
        box_(box),
        step_(1 << voxels_.level),
        strides_{1, voxels_.box.size(0), int64_t{voxels_.box.size(0)} * voxels_.box.size(1)} {
    const double farthest = stage.skipped_steps + stage.longest_time();
    for (int axis = 0; axis < 3; ++axis) {
      bounds_.min[axis] = std::max<double>(box.low[axis], stage.clip ? stage.clip->min[axis] : 0);
      bounds_.max[axis] = std::min<double>(box.high[axis], stage.clip ? stage.clip->max[axis] : box.high[axis]);
      first_centre_[axis] = box.brick_corner[axis] + step_ / 2;
      doubt_[axis] = stage.nudge[axis] +
                     2 * Stage::kRounding * (std::abs(stage.eye[axis]) + farthest * stage.voxels_per_step[axis]);
    }
  }

  // The box inside the clip box.
  const Box& bounds() const { return bounds_; }
  // A step of the box's level, in those of level 0.
  double step() const { return step_; }
  // In the brick, where voxels' centres are at whole numbers.
  Vec3 place_of(const Vec3& position) const { return per_step_ * (position - first_centre_); }

  // The first time after `from` at which a ray passes from one of the box's blocks to another, or else `last`.
  double next_cut(const StageRay& ray, double from, double last) const {
    for (int axis = 0; axis < 3; ++axis) {
      for (int n = 1; n < box_.blocks[axis] && ray.direction[axis] != 0; ++n) {
        const double time = (double{box_.low[axis]} + n * stage_.block_edge - ray.start[axis]) / ray.direction[axis];
        if (time > from) last = std::min(last, time);
      }
    }
    return last;
  }

  // So that all rays agree on which side of a plane of centres a face lies.
  Vec3 onto_faces(Vec3 position) const {
    for (int axis = 0; axis < 3; ++axis) {
      for (const double face : {bounds_.min[axis], bounds_.max[axis]}) {
        if (std::abs(position[axis] - face) <= doubt_[axis]) position[axis] = face;
      }
    }
    return position;
  }

  // One that only rounding keeps from a plane of centres lies on it. It uses the cell above, unless that is past a
  // face.
  double value_at(const Vec3& position) const {
    const float* first = voxels_.values.data();
    Vec3 weight{};
    std::array<int64_t, 3> to_other = strides_;
    for (int axis = 0; axis < 3; ++axis) {
      const double inside = std::max(std::min(position[axis], bounds_.max[axis]), bounds_.min[axis]);
      const double place = (inside - first_centre_[axis]) * per_step_,
                   doubt = std::min(doubt_[axis] * per_step_, kOnPlane);
      const auto cell = static_cast<int64_t>(place + doubt);
      const double past = place - static_cast<double>(cell);
      weight[axis] = past > doubt ? past : 0;
      first += cell * strides_[axis];
      if (past <= doubt && inside == bounds_.max[axis]) to_other[axis] = -strides_[axis];
    }
    return interpolate(first, to_other, weight);
  }

  // Of any brick of the box's level, also beside the box. The brick's outermost voxels repeat.
  double value_in(const Brick& brick, const Vec3& position) const {
    const IndexBox& box = brick.voxels.box;
    const std::array<int64_t, 3> strides{1, box.size(0), int64_t{box.size(0)} * box.size(1)};
    const float* first = brick.voxels.values.data();
    Vec3 weight = place_of(position);
    for (int axis = 0; axis < 3; ++axis) {
      const double place =
          std::clamp(weight[axis] + (voxels_.box.low[axis] - box.low[axis]), 0.0, box.size(axis) - 1.0);
      const int cell = std::min(static_cast<int>(place + kOnPlane), box.size(axis) - 2);
      weight[axis] = place - cell > kOnPlane ? place - cell : 0;
      first += cell * strides[axis];
    }
    return interpolate(first, strides, weight);
  }

 private:
  static double interpolate(const float* first, const std::array<int64_t, 3>& to_other, const Vec3& weight) {
    const auto mix = [&](int axis, double low, double high) { return low + weight[axis] * (high - low); };
    const auto row = [&](const float* at) { return mix(0, at[0], at[to_other[0]]); };
    const auto plane = [&](const float* at) { return mix(1, row(at), row(at + to_other[1])); };
    return mix(2, plane(first), plane(first + to_other[2]));
  }

  const Stage& stage_;
  const Voxels& voxels_;
  const BoxToDraw& box_;
  double step_, per_step_ = 1 / step_;
  std::array<int64_t, 3> strides_;
  Box bounds_{};
  Vec3 first_centre_{};
  Vec3 doubt_{};  // Of a position.
};

}  // namespace dlvr
