#include "tools/verify/reference.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "common/base/check.h"
#include "tools/verify/step_optics.h"

namespace dlvr {
namespace {

// Whatever lies behind this changes no pixel by a ten-thousandth of a level.
constexpr double kNegligibleTransmittance = 1e-7;

// It keeps its sign, its exponent and the first bits of its mantissa. The next bit is set, and the rest are cleared.
float rounded(float voxel, int bits) {
  if (bits == kEveryBit || !std::isfinite(voxel)) return voxel;
  if (!std::isnormal(voxel)) return 0;
  const int cleared = std::numeric_limits<float>::digits - 2 - bits;
  return std::bit_cast<float>((std::bit_cast<uint32_t>(voxel) >> cleared | 1) << cleared);
}

// `places` count voxels from the first one's centre, and `cells` are the whole numbers that they follow.
template <class VoxelAt>
double interpolate(const Index3& shape, Level level, const Vec3& places, const Vec3& cells, VoxelAt voxel_at) {
  std::array<std::array<int32_t, 2>, 3> indices{};
  const Vec3 weights = places - cells;
  for (int axis = 0; axis < 3; ++axis) {
    const double below = cells[axis], last = (shape[axis] - 1) >> level;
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
    return mix(1, [&](int32_t y) { return mix(0, [&](int32_t x) { return voxel_at(Index3{x, y, z}); }); });
  });
}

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
    : Reference(source, NearZero(source.tree().geometry(source.tree().finest_tier()), view), colours) {}

Reference::Reference(const VoxelSource& source, const NearZero& near, const VoxelSource* colours)
    : source_(source), colours_(colours), view_(near.view()) {
  DLVR_CHECK(colours || !view_.colour_by);
  for (int tier = 0; tier <= source.tree().finest_tier(); ++tier) {
    Geometry geometry = source.tree().geometry(tier);
    geometry.origin = near.geometry().origin;
    tiers_.push_back({tier, geometry, VoxelRays(geometry, view_)});
  }
}

Light Reference::trace(const Detail& detail, double x, double y) const {
  DLVR_CHECK(detail.block_count() == tree().leaf_count());
  const std::vector<Ray> rays = rays_through(x, y, detail.bits());
  Light light;
  for (const Crossing& crossing : crossings(detail, rays)) {
    const Level level = detail.level(crossing.block, crossing.part);
    if (level != kMissing) march(rays[crossing.tier], crossing, level, light);
  }
  return light;
}

Light Reference::trace(const Crossing& crossing, Level level, double x, double y) const {
  Light light;
  march(ray_through(tiers_[crossing.tier], x, y, kEveryBit), crossing, level, light);
  return light;
}

Rgb Reference::pixel(const Detail& detail, double x, double y) const {
  const Light light = trace(detail, x, y);
  const double alpha = 255 * (1 - light.transmittance);
  return shows_alpha_ ? Rgb{alpha, alpha, alpha} : light.over(view_.background);
}

Reference::Ray Reference::ray_through(const Tier& tier, double x, double y, int bits) const {
  Ray ray{tier, tier.rays.through(x, y), {}, bits};
  const Vec3& spacing = tier.geometry.spacing;
  for (int axis = 0; axis < 3; ++axis)
    ray.direction[axis] = ray.in_voxels.direction[axis] * (spacing[axis] / std::ranges::min(spacing));
  return ray;
}

std::vector<Reference::Ray> Reference::rays_through(double x, double y, int bits) const {
  std::vector<Ray> rays;
  rays.reserve(tiers_.size());
  for (const Tier& tier : tiers_) rays.push_back(ray_through(tier, x, y, bits));
  return rays;
}

std::vector<Crossing> Reference::crossings(const Detail& detail, double x, double y) const {
  return crossings(detail, rays_through(x, y, kEveryBit));
}

std::vector<Crossing> Reference::crossings(const Detail& detail, std::span<const Ray> rays) const {
  const Tier& tier = tiers_.front();
  const VoxelRay& ray = rays.front().in_voxels;
  if (tier.rays.span_in(ray, tier.rays.drawn()).empty()) return {};
  const Index3 grid = tier.geometry.grid().high;
  const double edge = tier.geometry.block;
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
    cross({0, block}, detail, rays, found);
    block[axis] += ray.direction[axis] > 0 ? 1 : -1;
  }
  return found.empty() || (view_.cut.empty() && !view_.surfaces) ? found : after_cut(rays, found);
}

// Adds the crossings of the leaves within a block of the tree.
void Reference::cross(const TierBlock& block, const Detail& detail, std::span<const Ray> rays,
                      std::vector<Crossing>& found) const {
  const Ray& ray = rays[block.tier];
  const auto span_in_cube = [&](const Index3& at, double edge) {
    const Vec3 low{{at[0] * edge, at[1] * edge, at[2] * edge}};
    const VoxelRays& measure = ray.tier.rays;
    return measure.span_in(ray.in_voxels, overlap({low, low + Vec3{{edge, edge, edge}}}, measure.drawn()));
  };
  const double edge = ray.tier.geometry.block;
  const RaySpan whole = span_in_cube(block.at, edge);
  if (whole.empty() || !source_.tree().is_in_volume(block)) return;
  const std::optional<BlockId> id = source_.tree().id_of(block);
  if (id && !detail.is_in_parts(*id)) return found.push_back({*id, kWholeBlock, block.tier, whole.from, whole.to});

  // A ray never returns to a half that it has left, so it meets octants in this order.
  int first = 0;
  for (int axis = 0; axis < 3; ++axis) first |= (ray.in_voxels.direction[axis] < 0) << axis;
  for (int n = 0; n < 8; ++n) {
    const auto octant = static_cast<Part>(first ^ n);
    if (!id) {
      cross(block.child(octant), detail, rays, found);
    } else if (const RaySpan inside = span_in_cube(block.child(octant).at, edge / 2); !inside.empty()) {
      found.push_back({*id, octant, block.tier, inside.from, inside.to});
    }
  }
}

// Not finite if one of the eight voxels is not, even where its weight is zero.
double Reference::sample(const Ray& ray, double t, Level level) const {
  const Vec3 point = ray.tier.rays.sample_place(ray.in_voxels, t);
  const Box& drawn = ray.tier.rays.drawn();
  Vec3 places{}, cells{};
  for (int axis = 0; axis < 3; ++axis) {
    const double inside = std::clamp(point[axis], drawn.min[axis], drawn.max[axis]);
    places[axis] = inside / (1 << level) - 0.5;
    // A sample on a plane of centres uses the cell above, unless that is past a face of the volume or the clip box.
    cells[axis] = inside == drawn.max[axis] ? std::ceil(places[axis]) - 1 : std::floor(places[axis]);
  }
  return interpolate(ray.tier.geometry.shape, level, places, cells, [&](const Index3& at) {
    return rounded(source_.voxel_of_tier(ray.tier.number, level, at), ray.bits);
  });
}

double Reference::sample_at(const VoxelSource& source, const Tier& tier, const Vec3& point, Level level) const {
  Vec3 places{}, cells{};
  for (int axis = 0; axis < 3; ++axis) {
    const double place = point[axis] / (1 << level) - 0.5;
    places[axis] = std::abs(place - std::round(place)) <= kOnPlane ? std::round(place) : place;
    cells[axis] = std::floor(places[axis]);
  }
  return interpolate(tier.geometry.shape, level, places, cells,
                     [&](const Index3& at) { return source.voxel_of_tier(tier.number, level, at); });
}

Rgb Reference::colour_at(const Tier& tier, const Vec3& point, Level level, const Rgb& own) const {
  if (!view_.colour_by) return own;
  const double value = sample_at(*colours_, tier, point, level);
  return std::isfinite(value) ? colour_of(view_.colour_by->colours, value) : Rgb{0.5, 0.5, 0.5};
}

void Reference::march(const Ray& ray, const Crossing& crossing, Level level, Light& light) const {
  if (light.transmittance < kNegligibleTransmittance) return;
  const double step = 1 << level, step_length = std::ranges::min(ray.tier.geometry.spacing);
  double t = crossing.enter, front = sample(ray, t, level);
  if (view_.surfaces && crossing.face) meet_face(ray, {t, front}, *crossing.face, level, light);
  if (view_.surfaces && crossing.comes_from_a_block) front = value_at_end(ray, crossing, /*leaves=*/false, level);
  for (auto multiple = static_cast<int64_t>(t / step) + 1; t < crossing.leave; ++multiple) {
    const double end = std::min(static_cast<double>(multiple) * step, crossing.leave);
    if (end <= t) continue;
    const bool is_at_next_block = view_.surfaces && crossing.goes_on && end == crossing.leave;
    const double back =
        is_at_next_block ? value_at_end(ray, crossing, /*leaves=*/true, level) : sample(ray, end, level);
    const bool has_data = std::isfinite(front) && std::isfinite(back);
    if (has_data && view_.surfaces) {
      meet_surfaces(ray, {t, front}, {end, back}, level, light);
    } else if (has_data) {
      const StepOptics optics = step_optics(view_.transfer, front, back);
      const double alpha = -std::expm1(-optics.opacity * ((end - t) * step_length / view_.transfer.unit_length));
      const Rgb colour =
          colour_at(ray.tier, ray.tier.rays.sample_place(ray.in_voxels, (t + end) / 2), level, optics.colour);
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
