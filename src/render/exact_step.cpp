#include "render/exact_step.h"

#include <algorithm>
#include <limits>

namespace dlvr {
namespace {

// In steps. A ray through an edge of a block only seems to cut it, by rounding and by the stage's nudge.
constexpr double kLeastLength = 3e-8;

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
  double from = std::max((end - 1) * step, 0.0), to = end * step;
  for (int axis = 0; axis < 3; ++axis) {
    if (std::abs(ray.direction[axis]) < Stage::kFlat * stage.voxels_per_step[axis]) continue;
    double low = block.low[axis], high = block.high[axis];
    if (stage.clip) low = std::max(low, stage.clip->min[axis]), high = std::min(high, stage.clip->max[axis]);
    if (ray.direction[axis] < 0) std::swap(low, high);
    from = std::max(from, (low - ray.start[axis]) / ray.direction[axis]);
    to = std::min(to, (high - ray.start[axis]) / ray.direction[axis]);
  }
  if (!(to - from > kLeastLength) || !std::isfinite(dot(ray.start, ray.direction))) return {};
  const double front = sample(block, ray.start + from * ray.direction) - curve.centre;
  const double back = sample(block, ray.start + to * ray.direction) - curve.centre;
  if (std::isnan(front + back)) return {};
  MeanOptics sums = curve.mean(std::min(front, back), std::max(front, back));
  for (double& sum : sums) sum *= (to - from) / step;
  return sums;
}

}  // namespace dlvr
