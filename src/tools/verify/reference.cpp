#include "tools/verify/reference.h"

#include <algorithm>

#include "common/base/check.h"
#include "tools/verify/step_optics.h"

namespace dlvr {
namespace {

// Whatever lies behind this changes no pixel by a ten-thousandth of a level.
constexpr double kNegligibleTransmittance = 1e-7;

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
    : Reference(source, NearZero(source.geometry(), view), colours) {}

Reference::Reference(const VoxelSource& source, const NearZero& near, const VoxelSource* colours)
    : source_(source), colours_(colours), geometry_(near.geometry()), view_(near.view()), rays_(geometry_, view_) {
  DLVR_CHECK(colours || !view_.colour_by);
  for (int axis = 0; axis < 3; ++axis) {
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
  Ray ray{rays_.through(x, y), {}};
  for (int axis = 0; axis < 3; ++axis) {
    const double spacing = geometry().spacing[axis];
    ray.direction[axis] = ray.in_voxels.direction[axis] * (spacing / std::ranges::min(geometry().spacing));
  }
  return ray;
}

std::vector<Crossing> Reference::crossings(double x, double y) const {
  const Ray whole_ray = ray_through(x, y);
  const VoxelRay& ray = whole_ray.in_voxels;
  if (rays_.span_in(ray, rays_.drawn()).empty()) return {};
  const Index3 grid = geometry().grid().high;
  const double edge = geometry().block;
  Index3 block{};
  std::vector<std::pair<double, int>> faces{{HUGE_VAL, 0}};  // When the ray passes each, and along which axis.
  for (int axis = 0; axis < 3; ++axis) {
    const double speed = ray.direction[axis];
    block[axis] = speed == 0 ? static_cast<int32_t>(ray.start[axis] / edge) : speed > 0 ? 0 : grid[axis] - 1;
    for (int n = 1; n < grid[axis] && speed != 0; ++n) faces.emplace_back(ray.time_at(axis, n * edge), axis);
  }
  std::ranges::sort(faces);

  std::vector<Crossing> found;
  for (const auto& [_, axis] : faces) {
    const Vec3 low{{block[0] * edge, block[1] * edge, block[2] * edge}};
    const RaySpan inside = rays_.span_in(ray, overlap({low, low + Vec3{{edge, edge, edge}}}, rays_.drawn()));
    if (!inside.empty()) found.push_back({geometry().block_id(block), inside.from, inside.to});
    block[axis] += ray.direction[axis] > 0 ? 1 : -1;
  }
  return found.empty() || (view_.cut.empty() && !view_.surfaces) ? found : after_cut(whole_ray, found);
}

// Not finite if one of the eight voxels is not, even where its weight is zero.
double Reference::sample(const Ray& ray, double t, Level level) const {
  const Vec3 point = rays_.sample_place(ray.in_voxels, t);
  const Box& drawn = rays_.drawn();
  Vec3 places{}, cells{};
  for (int axis = 0; axis < 3; ++axis) {
    const double inside = std::clamp(point[axis], drawn.min[axis], drawn.max[axis]);
    places[axis] = inside / (1 << level) - 0.5;
    // A sample on a plane of centres uses the cell above, unless that is past a face of the volume or the clip box.
    cells[axis] = inside == drawn.max[axis] ? std::ceil(places[axis]) - 1 : std::floor(places[axis]);
  }
  return interpolate(source_, level, places, cells);
}

double Reference::sample_at(const VoxelSource& source, const Vec3& point, Level level) const {
  Vec3 places{}, cells{};
  for (int axis = 0; axis < 3; ++axis) {
    const double place = point[axis] / (1 << level) - 0.5;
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
  const double step = 1 << level, step_length = std::ranges::min(geometry().spacing);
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
      const double alpha = -std::expm1(-optics.opacity * ((end - t) * step_length / view_.transfer.unit_length));
      const Rgb colour = colour_at(rays_.sample_place(ray.in_voxels, (t + end) / 2), level, optics.colour);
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
