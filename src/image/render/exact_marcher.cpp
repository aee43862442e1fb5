#include "image/render/exact_marcher.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "common/volume/effort.h"
#include "image/rounding/rounding_rule.h"

namespace dlvr {
namespace {

using StageRay = ExactMarcher::Ray;

// What is left behind this changes a pixel by a fortieth of an 8-bit level at most.
constexpr double kLeastTransmittance = 1e-4;

constexpr int64_t kStepsBetweenPauses = 1 << 14;

// A ray that the vector kernel takes to lie in a face must lie in it here too, or no block would own it.
StageRay ray_through(const Stage& stage, PixelPlace pixel) {
  const CameraAxes& axes = stage.axes;
  const Vec3 aside = stage.column_pitch * (pixel.x - stage.centre_column) * axes.right +
                     stage.row_pitch * (stage.centre_row - pixel.y) * axes.up;
  const Vec3 direction = stage.orthographic ? axes.forward : unit(axes.forward + aside);
  StageRay ray{.steepest_first = {0, 1, 2}};
  for (int axis = 0; axis < 3; ++axis) {
    const double scale = stage.voxels_per_step[axis];
    ray.direction[axis] = std::abs(direction[axis]) < kFlat ? 0 : direction[axis] * scale;
    ray.start[axis] = stage.eye[axis] + (stage.orthographic ? aside[axis] * scale : 0);
    ray.start[axis] += stage.skipped_steps * ray.direction[axis];
  }
  if (!std::isfinite(dot(ray.start, ray.direction))) return {{{-1, -1, -1}}, {}, {0, 1, 2}};
  std::ranges::sort(ray.steepest_first, {}, [&](int axis) { return -std::abs(ray.direction[axis]); });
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

// Premultiplied.
struct RayLight {
  Rgb colour{};
  double transmittance = 1;
};

// A value, and the transfer function's first point above it.
struct Sample {
  double value = 0;
  size_t next = 0;
};

// Takes rays through one box of blocks.
class BlockTracer {
 public:
  BlockTracer(const Stage& stage, const Optics& optics, const BoxToDraw& block)
      : stage_(stage),
        curve_(optics.curve),
        voxels_(block.brick->voxels),
        box_(block),
        step_(1 << voxels_.level),
        longest_time_(stage.longest_time()),
        depth_per_time_(optics.sensitivities.depth_per_length() * stage.step_length),
        strides_{1, voxels_.box.size(0), int64_t{voxels_.box.size(0)} * voxels_.box.size(1)} {
    for (int axis = 0; axis < 3; ++axis) {
      bounds_.min[axis] = std::max<double>(block.low[axis], stage.clip ? stage.clip->min[axis] : 0);
      bounds_.max[axis] = std::min<double>(block.high[axis], stage.clip ? stage.clip->max[axis] : block.high[axis]);
      first_centre_[axis] = block.brick_corner[axis] + step_ / 2;
      doubt_[axis] = 2 * Stage::kRounding *
                     (std::abs(stage.eye[axis]) + (stage.skipped_steps + longest_time_) * stage.voxels_per_step[axis]);
    }
  }

  // A ray through an edge must not seem to cut it. Steeper faces have surer times, so they go first.
  Stretch stretch_of(const StageRay& ray) const {
    Stretch inside{0, std::numeric_limits<double>::infinity()};
    for (const int axis : ray.steepest_first) {
      const double start = ray.start[axis], direction = ray.direction[axis];
      double low = bounds_.min[axis], high = bounds_.max[axis];
      if (direction == 0) {
        if (start < low || start >= high) return {};
        continue;
      }
      const auto time_at = [&](double face) {
        const double time = (face - start) / direction;
        const double travelled = (stage_.skipped_steps + std::abs(time)) * stage_.voxels_per_step[axis];
        return inside.snapped(time, Stage::kRounding * (std::abs(stage_.eye[axis]) + travelled) / std::abs(direction));
      };
      if (direction < 0) std::swap(low, high);
      inside = {std::max(inside.from, time_at(low)), std::min(inside.to, time_at(high))};
    }
    // Only a camera so far off that doubles cannot count its steps meets the scene later.
    return {inside.from, std::min(inside.to, 2 * longest_time_)};
  }

  template <class MayGoOn>
  void trace(const StageRay& ray, const Stretch& inside, MayGoOn may_go_on, RayLight& light, Work& work) const {
    Sample front = sample_at(onto_faces(ray.start + inside.from * ray.direction), {});
    double end = std::floor(inside.from / step_) * step_, cut = next_cut(ray, inside.from, inside.to);
    for (double from = inside.from; from < inside.to && light.transmittance > kLeastTransmittance;) {
      if (!may_go_on()) return;
      if (end <= from) end += step_;
      if (cut <= from) cut = next_cut(ray, from, inside.to);
      const double to = end > from ? std::min(end, cut) : inside.to;  // Past 2^53, doubles count no steps.
      const Vec3 position = ray.start + to * ray.direction;
      const Sample back = sample_at(to < inside.to ? position : onto_faces(position), front);
      ++work.exact_steps;
      if (!std::isnan(front.value + back.value) && (front.next != back.next || !curve_.is_clear(front.next))) {
        add_step(front, back, to - from, light);
        ++work.exact_means;
      }
      front = back, from = to;
    }
  }

 private:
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
  Sample sample_at(const Vec3& position, const Sample& before) const {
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
    const auto mix = [&](int axis, double low, double high) { return low + weight[axis] * (high - low); };
    const auto row = [&](const float* at) { return mix(0, at[0], at[to_other[0]]); };
    const auto plane = [&](const float* at) { return mix(1, row(at), row(at + to_other[1])); };
    const double value = mix(2, plane(first), plane(first + to_other[2]));
    return {value, std::isnan(value) ? before.next : curve_.next_point(value, before.next)};
  }

  void add_step(const Sample& front, const Sample& back, double time, RayLight& light) const {
    const bool rises = front.value < back.value;
    const Sample &low = rises ? front : back, &high = rises ? back : front;
    const MeanOptics mean = curve_.mean(low.value, low.next, high.value, high.next);
    if (!(mean[3] > 0)) return;
    const double alpha = -light.transmittance * std::expm1(-mean[3] * depth_per_time_ * time);
    for (int c = 0; c < 3; ++c) light.colour[c] += alpha * (mean[c] / mean[3]);
    light.transmittance -= alpha;
  }

  const Stage& stage_;
  const Curve& curve_;
  const Voxels& voxels_;
  const BoxToDraw& box_;
  double step_, per_step_ = 1 / step_;  // A step of the block's level, in those of level 0.
  double longest_time_, depth_per_time_;
  std::array<int64_t, 3> strides_;
  Box bounds_{};  // The block inside the clip box.
  Vec3 first_centre_{};
  Vec3 doubt_{};  // Of a position.
};

}  // namespace

bool ExactMarcher::may_go_on() {
  if (++steps_ % kStepsBetweenPauses == 0 && pause_) pause_();
  return !cancelled_.load(std::memory_order_relaxed);
}

Work ExactMarcher::paint(const BoxToDraw& block) {
  std::vector<int> pixels(first_pixel_of(block.columns.end) - first_pixel_of(block.columns.first));
  std::iota(pixels.begin(), pixels.end(), first_pixel_of(block.columns.first));
  return paint_pixels(block, pixels);
}

Work ExactMarcher::repaint(const BoxToDraw& block, std::span<const PixelQuad> before, std::span<int> pixels) {
  const int first = first_pixel_of(block.columns.first), end = first_pixel_of(block.columns.end);
  std::ranges::sort(pixels);
  pixels = {pixels.begin(), std::unique(pixels.begin(), pixels.end())};
  pixels = {std::ranges::lower_bound(pixels, first), std::ranges::lower_bound(pixels, end)};
  for (const int n : pixels) {
    for (const auto channel : {&PixelQuad::red, &PixelQuad::green, &PixelQuad::blue, &PixelQuad::alpha}) {
      (stripe_.quads[n / kQuadPixels].*channel)[n % kQuadPixels] =
          (before[(n - first) / kQuadPixels].*channel)[n % kQuadPixels];
    }
  }
  return paint_pixels(block, pixels);
}

Work ExactMarcher::paint_pixels(const BoxToDraw& block, std::span<const int> pixels) {
  const BlockTracer tracer(stage_, optics_, block);
  rays_.resize(stripe_.quads.size() * kQuadPixels);
  Work work;
  int64_t crossings = 0;
  for (const int n : pixels) {
    PixelQuad& quad = stripe_.quads[n / kQuadPixels];
    const int lane = n % kQuadPixels;
    const PixelPlace pixel = pixel_of(stripe_, n);
    RayLight light{.transmittance = 1.0 - quad.alpha[lane]};
    const bool is_in_image = pixel.x <= 2 * stage_.centre_column && pixel.y <= 2 * stage_.centre_row;
    if (!is_in_image || light.transmittance <= kLeastTransmittance) continue;
    if (!rays_[n]) rays_[n] = ray_through(stage_, pixel);
    const Stretch inside = tracer.stretch_of(*rays_[n]);
    if (!(inside.from < inside.to)) continue;
    ++crossings;
    tracer.trace(*rays_[n], inside, [this] { return may_go_on(); }, light, work);
    quad.red[lane] += light.colour[0], quad.green[lane] += light.colour[1], quad.blue[lane] += light.colour[2];
    quad.alpha[lane] = 1 - light.transmittance;
  }
  work.effort = kEffortPerExactCrossing * crossings + kEffortPerExactStep * work.exact_steps +
                kEffortPerExactMean * work.exact_means;
  return work;
}

}  // namespace dlvr
