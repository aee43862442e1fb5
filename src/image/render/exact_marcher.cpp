#include "image/render/exact_marcher.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "common/volume/effort.h"
#include "image/render/colouring.h"

namespace dlvr {
namespace {

constexpr int64_t kStepsBetweenPauses = 1 << 14;

using Ray = ExactMarcher::Ray;

Ray ray_through(const Stage& stage, PixelPlace pixel, int part) {
  const VoxelRay ray = stage.ray_through(pixel.x, pixel.y);
  return {ray, stage.kept_of(ray)[part]};
}

// A value, and the transfer function's first point above it.
struct Sample {
  double value = 0;
  size_t next = 0;
};

// Takes rays through one box of blocks.
class BlockTracer {
 public:
  BlockTracer(const Stage& stage, const Optics& optics, const BoxToDraw& block)
      : curve_(optics.curve),
        box_(block),
        sampler_(stage, block),
        step_(sampler_.step()),
        leg_(block.occupancy ? step_ * (1 << block.occupancy->cells.shift) : 0),
        latest_(stage.time_before() + 2 * stage.longest_time()),
        depth_per_time_(optics.sensitivities.depth_per_length() * stage.step_length) {}

  RaySpan stretch_of(const Ray& ray) const {
    const RaySpan inside = sampler_.span_of(ray);
    // Only a camera so far off that doubles cannot count its steps meets the scene later.
    return {std::max(inside.from, ray.kept.from), std::min({inside.to, ray.kept.to, latest_})};
  }

  template <class MayGoOn>
  void trace(const Ray& ray, const RaySpan& inside, MayGoOn may_go_on, RayLight& light, Work& work) const {
    Sample front = sample_at(ray, inside.from, {});
    double end = std::floor(inside.from / step_) * step_, cut = sampler_.next_cut(ray, inside.from, inside.to);
    // It goes leg by leg, and passes over those that lie in clear cells.
    double looked_to = box_.occupancy ? inside.from : inside.to;
    Index3 cell = box_.occupancy ? cell_at(ray, inside.from) : Index3{};
    bool has_front = true;
    for (double from = inside.from; from < inside.to && light.transmittance > kLeastTransmittance;) {
      if (!may_go_on()) return;
      if (from >= looked_to) {
        looked_to = std::min((std::floor(from / leg_) + 1) * leg_, inside.to);
        const Index3 first = std::exchange(cell, cell_at(ray, looked_to));
        if (looked_to > from && !box_.occupancy->tints_between(first, cell)) {
          end = from = looked_to, has_front = false;
          continue;
        }
      }
      if (!std::exchange(has_front, true)) front = sample_at(ray, from, front), ++work.exact_steps;
      if (end <= from) end += step_;
      if (cut <= from) cut = sampler_.next_cut(ray, from, inside.to);
      const double to = end > from ? std::min(end, cut) : inside.to;  // Past 2^53, doubles count no steps.
      const Sample back = sample_at(ray, to, front);
      ++work.exact_steps;
      if (!std::isnan(front.value + back.value) && (front.next != back.next || !curve_.is_clear(front.next))) {
        add_step(front, back, ray, {from, to}, light);
        ++work.exact_means;
      }
      front = back, from = to;
    }
  }

 private:
  Index3 cell_at(const Ray& ray, double time) const {
    const Cells& cells = box_.occupancy->cells;
    const Vec3 place = sampler_.place_of(sampler_.position_of(ray, time));
    Index3 cell{};
    for (int axis = 0; axis < 3; ++axis) {
      const double voxel = std::clamp(place[axis], 0.0, box_.brick->voxels.box.size(axis) - 2.0);
      cell[axis] = (static_cast<int>(voxel) + cells.lead[axis]) >> cells.shift;
    }
    return cell;
  }

  Sample sample_at(const Ray& ray, double time, const Sample& before) const {
    const double value = sampler_.value_at(ray, time);
    return {value, std::isnan(value) ? before.next : curve_.next_point(value, before.next)};
  }

  void add_step(const Sample& front, const Sample& back, const Ray& ray, const RaySpan& step, RayLight& light) const {
    const bool rises = front.value < back.value;
    const Sample &low = rises ? front : back, &high = rises ? back : front;
    const MeanOptics mean = curve_.mean(low.value, low.next, high.value, high.next);
    if (!(mean[3] > 0)) return;
    light.add(box_.colouring
                  ? box_.colouring->colour_at(sampler_, box_, sampler_.position_of(ray, (step.from + step.to) / 2))
                  : Rgb{mean[0] / mean[3], mean[1] / mean[3], mean[2] / mean[3]},
              -std::expm1(-mean[3] * depth_per_time_ * (step.to - step.from)));
  }

  const Curve& curve_;
  const BoxToDraw& box_;
  BoxSampler sampler_;
  double step_, leg_, latest_, depth_per_time_;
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
    const PixelPlace pixel = pixel_of(stripe_, n);
    RayLight light = RayLight::behind(stripe_, n);
    const bool is_in_image = pixel.x <= 2 * stage_.centre_column && pixel.y <= 2 * stage_.centre_row;
    if (!is_in_image || light.transmittance <= kLeastTransmittance) continue;
    if (!rays_[n]) rays_[n] = ray_through(stage_, pixel, part_);
    const RaySpan inside = tracer.stretch_of(*rays_[n]);
    if (inside.empty()) continue;
    ++crossings;
    tracer.trace(*rays_[n], inside, [this] { return may_go_on(); }, light, work);
    light.add_to(stripe_, n);
  }
  work.effort = kEffortPerExactCrossing * crossings + kEffortPerExactStep * work.exact_steps +
                kEffortPerExactMean * work.exact_means;
  return work;
}

}  // namespace dlvr
