#include "image/render/exact_step.h"

#include <algorithm>
#include <limits>

namespace dlvr {
namespace {

struct StageRay {
  Vec3 start, direction;
};

StageRay ray_through(const Stage& stage, int x, int y) {
  const CameraAxes& axes = stage.axes;
  const Vec3 aside = stage.pixel_size * ((x - stage.centre_column) * axes.right + (stage.centre_row - y) * axes.up);
  const Vec3 direction = stage.orthographic ? axes.forward : unit(axes.forward + aside);
  const Vec3 shift = stage.skipped_steps * direction + (stage.orthographic ? aside : Vec3{});
  StageRay ray{};
  for (int axis = 0; axis < 3; ++axis) {
    ray.start[axis] = stage.eye[axis] + shift[axis] * stage.voxels_per_step[axis];
    ray.direction[axis] = direction[axis] * stage.voxels_per_step[axis];
  }
  return ray;
}

struct Stretch {
  double from = 0, to = 0;

  // A time that only rounding keeps from one of the ends is that end.
  double snapped(double time, double doubt) const {
    const double nearer = std::abs(time - from) < std::abs(time - to) ? from : to;
    return std::abs(time - nearer) <= doubt ? nearer : time;
  }
};

// A ray through an edge must not seem to cut it. Steeper faces have surer times, so they go first.
Stretch stretch_in(const Stage& stage, const BoxToDraw& block, const StageRay& ray) {
  Index3 steepest_first{0, 1, 2};
  std::ranges::sort(steepest_first, {}, [&](int axis) { return -std::abs(ray.direction[axis]); });
  Stretch inside{0, std::numeric_limits<double>::infinity()};
  for (const int axis : steepest_first) {
    const double start = ray.start[axis], speed = std::abs(ray.direction[axis]), scale = stage.voxels_per_step[axis];
    double low = block.low[axis], high = block.high[axis];
    if (stage.clip) low = std::max(low, stage.clip->min[axis]), high = std::min(high, stage.clip->max[axis]);
    if (speed < Stage::kFlat * scale) {
      if (start < low || start >= high) return {};
      continue;
    }
    const auto time_at = [&](double face) {
      const double time = (face - start) / ray.direction[axis];
      const double travelled = (stage.skipped_steps + std::abs(time)) * scale;
      return inside.snapped(time, Stage::kRounding * (std::abs(stage.eye[axis]) + travelled) / speed);
    };
    if (ray.direction[axis] < 0) std::swap(low, high);
    inside = {std::max(inside.from, time_at(low)), std::min(inside.to, time_at(high))};
  }
  return inside;
}

double sample(const BoxToDraw& block, const Vec3& position) {
  const Voxels& voxels = block.brick->voxels;
  Index3 cell{};
  Vec3 weight{};
  for (int axis = 0; axis < 3; ++axis) {
    const double inside = std::clamp<double>(position[axis], block.low[axis], block.high[axis]);
    const double in_brick = (inside - block.brick_corner[axis]) / (1 << voxels.level) - 0.5;
    cell[axis] = voxels.box.low[axis] + static_cast<int>(in_brick);
    weight[axis] = in_brick - std::floor(in_brick);
  }
  const auto mix = [&](int axis, auto value) { return value(0) + weight[axis] * (double{value(1)} - value(0)); };
  return mix(2, [&](int z) {
    return mix(
        1, [&](int y) { return mix(0, [&](int x) { return voxels.at({cell[0] + x, cell[1] + y, cell[2] + z}); }); });
  });
}

}  // namespace

MeanOptics exact_step(const Stage& stage, const Curve& curve, const BoxToDraw& block, int x, int y, double end) {
  const StageRay ray = ray_through(stage, x, y);
  const int step = 1 << block.brick->voxels.level;
  const Stretch inside = stretch_in(stage, block, ray);
  const double from = std::max((end - 1) * step, inside.from), to = std::min(end * step, inside.to);
  if (!(to > from) || !std::isfinite(dot(ray.start, ray.direction))) return {};
  const double front = sample(block, ray.start + from * ray.direction) - curve.centre;
  const double back = sample(block, ray.start + to * ray.direction) - curve.centre;
  if (std::isnan(front + back)) return {};
  MeanOptics sums = curve.mean(std::min(front, back), std::max(front, back));
  for (double& sum : sums) sum *= (to - from) / step;
  return sums;
}

}  // namespace dlvr
