// The reference's cuts and surfaces, as docs/figures.md defines them.
#include <algorithm>
#include <utility>

#include "common/volume/picture_kind.h"
#include "tools/verify/reference.h"
#include "tools/verify/step_optics.h"

namespace dlvr {
namespace {

constexpr double kShortestStretch = 1e-6;  // In steps of level 0.
// A point that is this many voxels from a plane is on it, and a ray that nears it by less in a step runs along it.
constexpr double kOnFace = 1e-9, kLeastApproach = 1e-13;
constexpr double kEdgeOn = 1e-3;  // A cosine.

struct Meeting {
  double t;
  std::optional<Vec3> normal;  // Towards the ray's start, unless that is on the plane.
};

// The part of a ray that lies behind some planes.
struct Stretch {
  void keep_behind(const CutPlane& plane, bool owns_plane = true) {
    const Vec3 normal = unit(plane.normal);
    Vec3 point{}, slope{};  // In voxels.
    for (int axis = 0; axis < 3; ++axis)
      point[axis] = in_voxels(*geometry, plane.point, axis), slope[axis] = normal[axis] * geometry->spacing[axis];
    slope = unit(slope);
    // The order of these sums is RayCutter's, since a last bit decides which of two faces a ray enters at their edge.
    const double speed = dot(slope, ray.direction), depth = dot(slope, point) - dot(slope, ray.start);
    const bool starts_on_it = std::abs(depth) <= kOnFace;
    if (std::abs(speed) < kLeastApproach) {
      if (starts_on_it ? !owns_plane : depth < 0) leave.t = -HUGE_VAL;
      return;
    }
    Meeting meeting{depth / speed};
    if (!starts_on_it) meeting.normal = (speed > 0 ? -1 : 1) * normal;
    if (speed < 0 && meeting.t > enter.t) enter = meeting;
    if (speed > 0 && meeting.t < leave.t) leave = meeting;
  }

  // A ray in a high face of `drawn` is left to the crossings. So a box that reaches that face leaves no skin on it.
  void keep_inside(const Box& box, const Box& drawn) {
    for (int axis = 0; axis < 3; ++axis) {
      Vec3 normal{};
      normal[axis] = 1;
      keep_behind({box.min, -1 * normal});
      keep_behind({box.max, normal}, box.max[axis] >= drawn.max[axis]);
    }
  }

  bool counts() const { return leave.t - enter.t > kShortestStretch; }

  const Geometry* geometry;
  VoxelRay ray;
  Meeting enter{0}, leave{HUGE_VAL};
};

// One, or those before and after the cut's box.
std::vector<Stretch> kept_stretches(const Geometry& geometry, const View& view, const VoxelRay& ray) {
  const Box bounds = drawn_box(geometry, view);
  Stretch drawn{&geometry, ray};
  for (const CutPlane& plane : view.cut.planes) drawn.keep_behind(plane);
  drawn.keep_inside(bounds, bounds);
  std::vector<Stretch> kept{drawn};
  if (Stretch gap = drawn; view.cut.box) {
    gap.keep_inside(*view.cut.box, bounds);
    if (gap.counts()) {
      kept[0].leave = gap.enter;
      kept.emplace_back(drawn).enter = gap.leave;
    }
  }
  return kept;
}

Vec3 to_lamp(const View& view) {
  const Vec3 towards = unit(view.surfaces.value().lighting.direction);
  const Vec3 back = unit(view.camera.position - view.camera.target), right = unit(cross(unit(view.camera.up), back));
  return unit(towards[0] * right + towards[1] * cross(back, right) + towards[2] * back);
}

}  // namespace

std::vector<Crossing> Reference::after_cut(std::span<const Ray> rays, const std::vector<Crossing>& whole) const {
  std::vector<std::vector<Stretch>> by_tier;
  for (const Ray& ray : rays) by_tier.push_back(kept_stretches(ray.tier.geometry, view_, ray.in_voxels));
  std::array<bool, 2> was_entered{};
  std::vector<Crossing> found;
  for (const Crossing& block : whole) {
    for (size_t n = 0; n < by_tier[block.tier].size(); ++n) {
      const Stretch& kept = by_tier[block.tier][n];
      const double enter = std::max(kept.enter.t, block.enter), leave = std::min(kept.leave.t, block.leave);
      // A face is drawn by the first block that has more than a sliver behind it.
      const bool is_passed_over = view_.surfaces && leave - kept.enter.t <= kShortestStretch;
      if (!(enter < leave) || !kept.counts() || is_passed_over) continue;
      found.push_back({block.block, block.part, block.tier, enter, leave});
      found.back().comes_from_a_block = std::min(enter - kept.enter.t, kept.leave.t - enter) > kShortestStretch;
      found.back().goes_on = kept.leave.t - leave > kShortestStretch;
      if (!std::exchange(was_entered[n], true)) found.back().face = kept.enter.normal;
    }
  }
  return found;
}

// Between two tiers, both leaves take the voxel on the coarser side.
double Reference::value_at_end(const Ray& ray, const Crossing& crossing, bool leaves, Level level) const {
  const double t = leaves ? crossing.leave : crossing.enter, own = sample(ray, t, level);
  const TierBlock leaf = tree().leaf(crossing.block);
  const double edge = ray.tier.geometry.block, size = 1 << level;
  const Vec3 point = ray.tier.rays.sample_place(ray.in_voxels, t);
  const Box& drawn = ray.tier.rays.drawn();
  Index3 voxel{};
  for (int axis = 0; axis < 3; ++axis) {
    const double side = crossing.part == kWholeBlock ? edge : edge / 2;
    const double low = leaf.at[axis] * edge + (crossing.part == kWholeBlock ? 0 : (crossing.part >> axis & 1) * side);
    voxel[axis] = static_cast<int32_t>(std::clamp(std::floor(point[axis] / size),
                                                  std::floor(std::max(low, drawn.min[axis]) / size),
                                                  std::ceil(std::min(low + side, drawn.max[axis]) / size) - 1));
  }
  for (int axis = 0; axis < 3 && std::isfinite(own); ++axis) {
    const bool is_high = (ray.in_voxels.direction[axis] > 0) == leaves;
    const double face = (leaf.at[axis] + is_high) * edge;
    TierBlock next = leaf;
    next.at[axis] += is_high ? 1 : -1;
    if (ray.in_voxels.direction[axis] == 0 || ray.in_voxels.time_at(axis, face) != t) continue;
    if (next.at[axis] < 0 || !tree().is_in_volume(next)) continue;
    const bool is_coarser = !tree().has(next);
    if (!is_coarser && tree().id_of(next)) continue;
    voxel[axis] = static_cast<int32_t>(face / size) - (is_high != is_coarser);
    return source_.voxel_of_tier(ray.tier.number, level, voxel);
  }
  return own;
}

void Reference::meet_face(const Ray& ray, const End& entry, const Vec3& normal, Level level, Light& light) const {
  if (!std::isfinite(entry.value)) return;
  const Surfaces& surfaces = view_.surfaces.value();
  double opacity = 0;
  for (const Surface& surface : surfaces.list) {
    if (surface.fill == (entry.value >= surface.value ? Solid::above : Solid::below))
      opacity = std::max(opacity, surface.opacity);
  }
  const Rgb colour = colour_at(ray.tier, ray.tier.rays.sample_place(ray.in_voxels, entry.t), level,
                               colour_of(surfaces.faces, entry.value));
  const double share = opacity * (1 - surfaces.lighting.diffuse / 3 * (1 - dot(normal, to_lamp(view_))));
  light.add_behind({{share * colour[0], share * colour[1], share * colour[2]}, 1 - opacity});
}

void Reference::meet_surfaces(const Ray& ray, const End& front, const End& back, Level level, Light& light) const {
  const std::vector<Surface>& list = view_.surfaces.value().list;
  const bool rises = front.value < back.value;
  for (size_t n = 0; n < list.size(); ++n) {
    const Surface& surface = list[rises ? n : list.size() - 1 - n];
    End below = rises ? front : back, above = rises ? back : front;
    if (below.value >= surface.value || above.value < surface.value) continue;
    for (int halving = 0; halving < 3; ++halving) {
      const double t = (below.t + above.t) / 2, value = sample(ray, t, level);
      if (std::isfinite(value)) (value < surface.value ? below : above) = {t, value};
    }
    const double t = std::lerp(below.t, above.t, (surface.value - below.value) / (above.value - below.value));
    const Vec3 hit = ray.tier.rays.sample_place(ray.in_voxels, t);
    const auto value_at = [&](const Vec3& point) {
      const double value = sample_at(source_, ray.tier, point, level);
      return std::isfinite(value) ? value : surface.value;
    };
    Vec3 gradient{};
    for (int axis = 0; axis < 3; ++axis) {
      Vec3 half{};
      half[axis] = (1 << level) * kGradientReach;
      gradient[axis] = rise_between(value_at(hit - half), value_at(hit + half)) / ray.tier.geometry.spacing[axis];
    }
    const Vec3 uphill = gradient == Vec3{} ? ray.direction : unit(gradient);
    const double cosine = dot(uphill, ray.direction);
    const Vec3 normal = ((std::abs(cosine) <= kEdgeOn ? rises : cosine > 0) ? -1 : 1) * uphill;
    light.add_behind(lit(ray, normal, colour_at(ray.tier, hit, level, surface.colour), surface.opacity));
  }
}

Light Reference::lit(const Ray& ray, const Vec3& normal, const Rgb& colour, double opacity) const {
  const auto& [_, ambient, diffuse, specular] = view_.surfaces.value().lighting;
  const Vec3 lamp = to_lamp(view_);
  const double highlight = std::pow(std::max(0.0, dot(normal, unit(lamp - ray.direction))), 32);
  Light light{.transmittance = 1 - opacity};
  for (int c = 0; c < 3; ++c) {
    const double shaded = colour[c] * (ambient + diffuse * std::max(0.0, dot(normal, lamp))) + specular * highlight;
    light.colour[c] = opacity * std::min(shaded, 1.0);
  }
  return light;
}

}  // namespace dlvr
