#include "tools/verify/reference.h"

#include <algorithm>
#include <numbers>

#include "common/base/check.h"
#include "common/volume/far_places.h"
#include "tools/verify/step_optics.h"

namespace dlvr {
namespace {

// Whatever lies behind this changes no pixel by a ten-thousandth of a level.
constexpr double kNegligibleTransmittance = 1e-7;

// A position is uncertain by this share of the numbers that went into it.
constexpr double kRounding = 1e-15;

// The picture's definition lets a sample that is this many voxels from a plane of centres lie on it.
constexpr double kOnPlane = 1e-9;

}  // namespace

void Light::add_behind(const Light& farther) {
  for (int c = 0; c < 3; ++c) colour[c] += transmittance * farther.colour[c];
  transmittance *= farther.transmittance;
}

Rgb Light::over(const Rgb& background) const {
  Rgb pixel;
  for (int c = 0; c < 3; ++c) pixel[c] = 255 * (colour[c] + transmittance * background[c]);
  return pixel;
}

Reference::Reference(const VoxelSource& source, const View& view, const VoxelSource* colours)
    : source_(source), colours_(colours) {
  DLVR_CHECK(colours || !view.colour_by);
  const NearZero near(source.geometry(), view);
  geometry_ = near.geometry(), view_ = near.view();
  way_to_volume_ = steps_before_volume(geometry_, view_.camera) * std::ranges::min(geometry_.spacing);
  for (int axis = 0; axis < 3; ++axis) {
    drawn_.min[axis] = geometry().origin[axis];
    drawn_.max[axis] = geometry().origin[axis] + geometry().shape[axis] * geometry().spacing[axis];
    if (view_.clip) {
      drawn_.min[axis] = std::max(drawn_.min[axis], view_.clip->min[axis]);
      drawn_.max[axis] = std::min(drawn_.max[axis], view_.clip->max[axis]);
    }
    for (Level level = 0; level < kLevels; ++level) {
      level_shapes_[level][axis] = ((geometry().shape[axis] - 1) >> level) + 1;
    }
  }
}

Light Reference::trace(std::span<const Level> levels, double x, double y) const {
  DLVR_CHECK(levels.size() == geometry().block_count());
  const Ray ray = ray_through(x, y);
  Light light;
  for (const Crossing& crossing : crossings(x, y)) {
    if (levels[crossing.block] != kMissing) march(ray, crossing, levels[crossing.block], light);
  }
  return light;
}

Light Reference::trace(const Crossing& crossing, Level level, double x, double y) const {
  Light light;
  march(ray_through(x, y), crossing, level, light);
  return light;
}

Rgb Reference::pixel(std::span<const Level> levels, double x, double y) const {
  const Light light = trace(levels, x, y);
  const double alpha = 255 * (1 - light.transmittance);
  return shows_alpha_ ? Rgb{alpha, alpha, alpha} : light.over(view_.background);
}

Reference::Ray Reference::ray_through(double x, double y) const {
  const Camera& camera = view_.camera;
  const Vec3 forward = unit(camera.target - camera.position);
  const Vec3 right = unit(cross(forward, unit(camera.up)));
  const Vec3 up = cross(right, forward);
  const double rightward = (2 * (x + 0.5) / view_.width - 1) * view_.width / view_.height;
  const double upward = 1 - 2 * (y + 0.5) / view_.height;
  const Vec3 aside = rightward * right + upward * up;
  if (camera.lens == Lens::orthographic)
    return {camera.position + way_to_volume_ * forward + camera.opening / 2 * aside, forward};
  const Vec3 direction = unit(forward + std::tan(camera.opening * std::numbers::pi / 360) * aside);
  return {camera.position + way_to_volume_ * direction, direction};
}

std::vector<Crossing> Reference::crossings(double x, double y) const {
  const auto [start, direction] = ray_through(x, y);
  const Index3 grid = geometry().grid().high;
  double first = 0, last = INFINITY;
  std::vector<double> cuts;
  for (int axis = 0; axis < 3; ++axis) {
    const double low = drawn_.min[axis] - start[axis], high = drawn_.max[axis] - start[axis];
    if (low >= high || (direction[axis] == 0 && (low > 0 || high <= 0))) return {};
    if (direction[axis] == 0) continue;
    first = std::max(first, (direction[axis] > 0 ? low : high) / direction[axis]);
    last = std::min(last, (direction[axis] > 0 ? high : low) / direction[axis]);
    for (int n = 1; n < grid[axis]; ++n) {
      const double face = geometry().origin[axis] + n * geometry().block * geometry().spacing[axis];
      cuts.push_back((face - start[axis]) / direction[axis]);
    }
  }
  cuts.push_back(last);
  std::ranges::sort(cuts);

  std::vector<Crossing> found;
  for (const double cut : cuts) {
    if (cut <= first || cut > last) continue;
    const Vec3 middle = start + (first + cut) / 2 * direction - geometry().origin;
    Index3 block;
    for (int axis = 0; axis < 3; ++axis) {
      const double index = std::floor(middle[axis] / (geometry().block * geometry().spacing[axis]));
      block[axis] = static_cast<int32_t>(std::clamp(index, 0.0, grid[axis] - 1.0));
    }
    found.push_back({geometry().block_id(block), first, cut});
    first = cut;
  }
  return found.empty() || (view_.cut.empty() && !view_.surfaces) ? found : after_cut({start, direction}, found);
}

// Not finite if one of the eight voxels is not, even where its weight is zero.
double Reference::sample(const Ray& ray, double t, Level level) const {
  const Vec3 point = ray.start + t * ray.direction - geometry().origin;
  Vec3 places{}, cells{};
  for (int axis = 0; axis < 3; ++axis) {
    const double edge = geometry().spacing[axis] * (1 << level);
    // A sample that only rounding keeps from a plane of centres lies on it. It uses the cell above, unless that is past
    // a face of the volume or the clip box.
    const double doubt = kRounding * (std::abs(ray.start[axis]) + t + std::abs(geometry().origin[axis]));
    double place = point[axis] / edge - 0.5, below = std::floor(place);
    if (std::abs(place - std::round(place)) <= std::min(doubt / edge, kOnPlane)) {
      place = std::round(place);
      below = drawn_.max[axis] - geometry().origin[axis] - point[axis] <= doubt ? place - 1 : place;
    }
    places[axis] = place, cells[axis] = below;
  }
  return interpolate(source_, level, places, cells);
}

double Reference::sample_at(const VoxelSource& source, const Vec3& point, Level level) const {
  Vec3 places{}, cells{};
  for (int axis = 0; axis < 3; ++axis) {
    const double place = (point[axis] - geometry().origin[axis]) / (geometry().spacing[axis] * (1 << level)) - 0.5;
    places[axis] = std::abs(place - std::round(place)) <= kOnPlane ? std::round(place) : place;
    cells[axis] = std::floor(places[axis]);
  }
  return interpolate(source, level, places, cells);
}

Rgb Reference::colour_at(const Vec3& point, Level level, const Rgb& own) const {
  if (!view_.colour_by) return own;
  const double value = sample_at(*colours_, point, level);
  return std::isfinite(value) ? colour_of(view_.colour_by->colours, value) : Rgb{0.5, 0.5, 0.5};
}

double Reference::interpolate(const VoxelSource& source, Level level, const Vec3& places, const Vec3& cells) const {
  std::array<std::array<int32_t, 2>, 3> indices{};
  const Vec3 weights = places - cells;
  for (int axis = 0; axis < 3; ++axis) {
    const double below = cells[axis], last = level_shapes_[level][axis] - 1;
    indices[axis] = {static_cast<int32_t>(std::clamp(below, 0.0, last)),
                     static_cast<int32_t>(std::clamp(below + 1, 0.0, last))};
  }
  // Mixing axis by axis keeps a constant field exactly constant, which matters at a transfer function's edge. It also
  // keeps a small voxel's digits beside a huge one that has almost no weight.
  const auto mix = [&](int axis, auto value_at) {
    const double low = value_at(indices[axis][0]), high = value_at(indices[axis][1]), weight = weights[axis];
    return weight < 0.5 ? low + weight * (high - low) : high + (1 - weight) * (low - high);
  };
  return mix(2, [&](int32_t z) {
    return mix(1, [&](int32_t y) { return mix(0, [&](int32_t x) { return source.voxel(level, {x, y, z}); }); });
  });
}

void Reference::march(const Ray& ray, const Crossing& crossing, Level level, Light& light) const {
  if (light.transmittance < kNegligibleTransmittance) return;
  const double step = (1 << level) * std::ranges::min(geometry().spacing);
  double t = crossing.enter, front = sample(ray, t, level);
  if (view_.surfaces && crossing.face) meet_face(ray, {t, front}, *crossing.face, level, light);
  for (auto multiple = static_cast<int64_t>(t / step) + 1; t < crossing.leave; ++multiple) {
    const double end = std::min(static_cast<double>(multiple) * step, crossing.leave);
    if (end <= t) continue;
    const double back = sample(ray, end, level);
    const bool has_data = std::isfinite(front) && std::isfinite(back);
    if (has_data && view_.surfaces) {
      meet_surfaces(ray, {t, front}, {end, back}, level, light);
    } else if (has_data) {
      const StepOptics optics = step_optics(view_.transfer, front, back);
      const double alpha = -std::expm1(-optics.opacity * ((end - t) / view_.transfer.unit_length));
      const Rgb colour = colour_at(ray.start + (t + end) / 2 * ray.direction, level, optics.colour);
      light.add_behind({{alpha * colour[0], alpha * colour[1], alpha * colour[2]}, 1 - alpha});
    }
    t = end;
    front = back;
  }
}

std::vector<Level> uniform_levels(const Geometry& geometry, Level level) {
  std::vector<Level> levels(geometry.block_count(), level);
  return levels;
}

}  // namespace dlvr
