#include "image/render/surface_marcher.h"

#include <utility>

#include "common/volume/effort.h"
#include "image/render/colouring.h"

namespace dlvr {
namespace {

constexpr int kHalvings = 3;        // Of a step, on the way to where it meets a surface.
constexpr int kGlossSquarings = 5;  // A highlight falls off with the 32nd power of a cosine.
// A normal whose cosine with the ray is smaller points to the side of the surface that the ray came from.
constexpr double kEdgeOn = 1e-3;

constexpr double kEffortBetweenPauses = 1e6;
constexpr double kLatest = 0x1p52;  // Doubles can count no more steps.
constexpr double kNever = std::numeric_limits<double>::infinity();

// Or `otherwise`, if `v` has no direction.
Vec3 direction_of(const Vec3& v, const Vec3& otherwise) {
  const double square = dot(v, v);
  return square > 0 ? 1 / std::sqrt(square) * v : otherwise;
}

struct CutRay : VoxelRay {
  std::array<RaySpan, 2> spans;
};

}  // namespace

// Takes rays through one box of blocks.
class SurfaceMarcher::Tracer {
 public:
  Tracer(const SurfaceMarcher& marcher, const BoxToDraw& box, Work& work, const std::function<bool()>& may_go_on)
      : marcher_(marcher),
        surfaces_(marcher.surfaces_.list),
        box_(box),
        sampler_(marcher.stage_, box),
        work_(work),
        may_go_on_(may_go_on) {}

  [[gnu::flatten]] void trace(const CutRay& ray, RayLight& light) const {
    const RaySpan inside = sampler_.span_of(ray);
    if (inside.empty()) return;
    for (const RaySpan& kept : ray.spans) {
      RaySpan span{std::max(inside.from, kept.from), std::min({inside.to, kept.to, kLatest})};
      // A sliver between a face and the next block is dropped, and that block draws the face.
      const auto is_at_face = [&](double time) { return time - kept.from <= RayCutter::kSliver; };
      if (span.empty() || is_at_face(span.to)) continue;
      ++work_.crossings;
      work_.effort += kEffortPerSurfaceCrossing;
      if (kept.entered_by && is_at_face(span.from)) {
        for (double cut = span.from; is_at_face(cut); cut = sampler_.next_cut(ray, cut, span.to)) span.from = cut;
        add_face(ray, span.from, *kept.entered_by, light);
      }
      Span searched{span};
      if (box_.tier_faces.bits && kept.to - span.from > RayCutter::kSliver) {
        if (!is_at_face(span.from)) searched.first = sampler_.voxel_at_tier_face(ray, span.from, /*leaves=*/false);
        if (kept.to - span.to > RayCutter::kSliver)
          searched.last = sampler_.voxel_at_tier_face(ray, span.to, /*leaves=*/true);
      }
      search(ray, searched, light);
    }
  }

 private:
  struct Span : RaySpan {
    std::optional<double> first, last;  // The values at its ends, if another tier lies beyond them.
  };

  // A step that meets a surface has an end in a cell of the brick that the surface crosses. So only those are sampled.
  void search(const CutRay& ray, const Span& span, RayLight& light) const {
    const Cells& cells = box_.brick->fine_cells();
    const Vec3 place = sampler_.place_of(sampler_.position_of(ray, span.from));
    Vec3 next{}, pace{};
    std::array<int64_t, 3> strides{1, cells.box.size(0), int64_t{cells.box.size(0)} * cells.box.size(1)};
    Index3 cells_left{};
    int64_t cell = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const int last = cells.box.size(axis) - 1;
      const int index = std::min(static_cast<int>(std::clamp(place[axis], 0.0, 1e9)) >> cells.shift, last);
      const bool rises = ray.direction[axis] > 0;
      const double per_voxel = sampler_.step() * ray.slowness[axis];
      cell += index * strides[axis];
      strides[axis] *= rises ? 1 : -1;
      cells_left[axis] = rises ? last - index : index;
      pace[axis] = std::abs(per_voxel) * (1 << cells.shift);
      const double to_face = ((index + rises) << cells.shift) - place[axis];
      next[axis] = ray.direction[axis] == 0 || cells_left[axis] == 0 ? kNever : span.from + to_face * per_voxel;
    }
    Sample reached{-1};
    for (double time = span.from; time < span.to;) {
      const int axis = next[0] < next[1] ? (next[0] < next[2] ? 0 : 2) : (next[1] < next[2] ? 1 : 2);
      work_.effort += kEffortPerSurfaceCell;
      if (band_of(cells.lows[cell]) < band_of(cells.highs[cell])) {
        walk(ray, span, {time, std::min(next[axis], span.to)}, reached, light);
        if (light.transmittance <= kLeastTransmittance) return;
      }
      time = next[axis];
      next[axis] = --cells_left[axis] > 0 ? time + pace[axis] : kNever;
      cell += strides[axis];
    }
  }

  struct Sample {
    double time = 0, value = 0;
    double next_cut = 0;  // No face between blocks comes sooner after it.
  };

  // Takes the steps of `span` that meet `part`, but for those before `reached`.
  void walk(const CutRay& ray, const Span& span, const RaySpan& part, Sample& reached, RayLight& light) const {
    const double step = sampler_.step(), per_step = 1 / step;
    const auto sample_at = [&](double time) -> Sample {
      ++work_.exact_steps;
      work_.effort += kEffortPerExactStep;
      const double value = sampler_.value_at(ray, time);
      const std::optional<double> shared = time == span.from ? span.first : time == span.to ? span.last : std::nullopt;
      return {time, std::isnan(value) ? value : shared.value_or(value),
              reached.next_cut > time ? reached.next_cut : sampler_.next_cut(ray, time, span.to)};
    };
    const auto whole_time = [&](double time) {
      return static_cast<double>(static_cast<int64_t>(time * per_step)) * step;
    };
    if (const double first = std::max(whole_time(part.from), span.from); first > reached.time)
      reached = sample_at(first);
    for (int count = 1; reached.time < part.to && light.transmittance > kLeastTransmittance; ++count) {
      if (count % 1024 == 0 && !may_go_on_()) return;  // Very flat voxels have many steps.
      const double whole = whole_time(reached.time) + step;
      const Sample front =
          std::exchange(reached, sample_at(whole > reached.time ? std::min(whole, reached.next_cut) : span.to));
      if (std::isnan(front.value + reached.value)) continue;
      const int from = band_of(front.value), to = band_of(reached.value);
      for (int n = from; n < to; ++n) add_surface(surfaces_[n], ray, front, reached, light);
      for (int n = from; n > to; --n) add_surface(surfaces_[n - 1], ray, front, reached, light);
    }
  }

  // How many surfaces lie at or below a value.
  int band_of(double value) const {
    int count = 0;
    for (const Surface& surface : surfaces_) count += value >= surface.value;
    return count;
  }

  void add_surface(const Surface& surface, const CutRay& ray, Sample front, Sample back, RayLight& light) const {
    const bool rises = front.value < back.value;
    for (int n = 0; n < kHalvings; ++n) {
      const double time = (front.time + back.time) / 2, value = sampler_.value_at(ray, time);
      if (std::isnan(value)) break;
      ((value >= surface.value) == rises ? back : front) = {time, value};
    }
    const Vec3 hit = sampler_.position_of(
        ray, front.time + (back.time - front.time) * ((surface.value - front.value) / (back.value - front.value)));
    Vec3 slope{};
    for (int axis = 0; axis < 3; ++axis) {
      const auto beside = [&](double voxels) {
        Vec3 position = hit;
        position[axis] += voxels * sampler_.step();
        const double value = sampler_.value_in(*box_.brick, position);
        return std::isnan(value) ? surface.value : value;
      };
      slope[axis] =
          rise_between(beside(-kGradientReach), beside(kGradientReach)) * marcher_.stage_.voxels_per_step[axis];
    }
    const Vec3 back_along = to_viewer(ray);
    const Rgb colour = box_.colouring ? box_.colouring->colour_at(sampler_, box_, hit) : surface.colour;
    Vec3 normal = direction_of((rises ? -1 : 1) * slope, back_along);
    if (dot(normal, back_along) < -kEdgeOn) normal = -1 * normal;
    light.add(marcher_.lit(colour, normal, back_along), surface.opacity);
    ++work_.exact_means;
    work_.effort += kEffortPerSurfaceHit;
  }

  void add_face(const CutRay& ray, double time, Vec3 normal, RayLight& light) const {
    const Vec3 position = sampler_.position_of(ray, time);
    const double value = sampler_.value_at(ray, time);
    double opacity = 0;
    for (const Surface& surface : surfaces_) opacity = std::max(opacity, surface.fills(value) ? surface.opacity : 0);
    if (opacity == 0) return;
    const Rgb colour =
        box_.colouring ? box_.colouring->colour_at(sampler_, box_, position) : marcher_.faces_.colour_at(value);
    for (int axis = 0; axis < 3; ++axis) normal[axis] *= marcher_.stage_.voxels_per_step[axis];
    // A face is for reading values off, so it is only lightly shaded.
    const double facing = dot(unit(normal), marcher_.to_lamp_) * (dot(normal, to_viewer(ray)) < 0 ? -1 : 1);
    const double shade = 1 - marcher_.surfaces_.lighting.diffuse * (1 - facing) / 3;
    light.add(shade * Vec3{colour}, opacity);
    work_.effort += kEffortPerSurfaceHit / 2;
  }

  Vec3 to_viewer(const CutRay& ray) const {
    const Vec3& scale = marcher_.stage_.voxels_per_step;
    return {{-ray.direction[0] / scale[0], -ray.direction[1] / scale[1], -ray.direction[2] / scale[2]}};
  }

  const SurfaceMarcher& marcher_;
  std::span<const Surface> surfaces_;
  const BoxToDraw& box_;
  BoxSampler sampler_;
  Work& work_;
  const std::function<bool()>& may_go_on_;
};

SurfaceMarcher::SurfaceMarcher(const View& view, const Stage& stage)
    : stage_(stage), surfaces_(view.surfaces.value()), faces_(surfaces_.faces) {
  const Vec3 lamp = unit(surfaces_.lighting.direction);
  to_lamp_ = lamp[0] * stage.axes.right + lamp[1] * stage.axes.up - lamp[2] * stage.axes.forward;
}

Rgb SurfaceMarcher::lit(const Rgb& colour, const Vec3& normal, const Vec3& to_viewer) const {
  const Lighting& lighting = surfaces_.lighting;
  const double shade = lighting.ambient + lighting.diffuse * std::max(dot(normal, to_lamp_), 0.0);
  double gloss = std::max(dot(normal, direction_of(to_lamp_ + to_viewer, {})), 0.0);
  for (int n = 0; n < kGlossSquarings; ++n) gloss *= gloss;
  Rgb shaded{};
  for (int c = 0; c < 3; ++c) shaded[c] = std::min(shade * colour[c] + lighting.specular * gloss, 1.0);
  return shaded;
}

Work SurfaceMarcher::march(std::span<const BoxToDraw> boxes, const std::atomic<bool>& cancelled, Stripe& stripe,
                           const Pause& pause) const {
  thread_local std::vector<CutRay> rays;
  rays.clear();
  for (int n = 0; n < std::ssize(stripe.quads) * kQuadPixels; ++n) {
    const auto [x, y] = pixel_of(stripe, n);
    const VoxelRay ray = stage_.ray_through(x, y);
    rays.push_back({ray, stage_.kept_of(ray)});
  }
  Work work{.effort = kEffortPerSurfaceRay * rays.size()};
  double next_pause = kEffortBetweenPauses;
  const auto may_go_on = [&] {
    if (work.effort > next_pause && pause) pause(), next_pause = work.effort + kEffortBetweenPauses;
    return !cancelled.load(std::memory_order_relaxed);
  };
  const std::function<bool()> within_rays = may_go_on;
  const auto first_pixel_of = [&](int column) {
    return (column - stripe.first_column) * kQuadsPerColumn * kQuadPixels;
  };
  for (const BoxToDraw& box : boxes) {
    const Tracer tracer(*this, box, work, within_rays);
    for (int n = first_pixel_of(box.columns.first); n < first_pixel_of(box.columns.end) && may_go_on(); ++n) {
      RayLight light = RayLight::behind(stripe, n);
      const double before = light.transmittance;
      if (before > kLeastTransmittance) tracer.trace(rays[n], light);
      if (light.transmittance < before) light.add_to(stripe, n);
    }
  }
  // Sums of floats can overshoot by a hair.
  for (PixelQuad& quad : stripe.quads) {
    for (float* channel : {quad.red, quad.green, quad.blue})
      std::transform(channel, channel + kQuadPixels, channel, [](float light) { return std::min(light, 1.0f); });
  }
  return work;
}

}  // namespace dlvr
