// The reference's cuts and surfaces, as docs/figures.md defines them.
#include <algorithm>
#include <utility>

#include "tools/verify/reference.h"
#include "tools/verify/step_optics.h"

namespace dlvr {
namespace {

// In steps of level 0. Faces that a ray meets within this of each other coincide.
constexpr double kCoinciding = 1e-6;

bool is_cut_away(const Cut& cut, const Vec3& point) {
  const auto is_beyond = [&](const CutPlane& plane) { return dot(point - plane.point, plane.normal) > 0; };
  const auto is_within = [&](int axis) {
    return cut.box && cut.box->min[axis] <= point[axis] && point[axis] < cut.box->max[axis];
  };
  return std::ranges::any_of(cut.planes, is_beyond) || (is_within(0) && is_within(1) && is_within(2));
}

struct Meeting {
  double t;
  std::optional<Vec3> normal;
};

// Where a ray meets any plane that may bound what is drawn, in order, from its start on.
std::vector<Meeting> meetings_of(const Vec3& start, const Vec3& direction, const Cut& cut, const Box& drawn) {
  std::vector<CutPlane> planes = cut.planes;
  for (const Box& box : {drawn, cut.box.value_or(drawn)}) {
    for (const Vec3& normal : {Vec3{{1, 0, 0}}, Vec3{{0, 1, 0}}, Vec3{{0, 0, 1}}})
      planes.insert(planes.end(), {{box.min, normal}, {box.max, normal}});
  }
  std::vector<Meeting> meetings{{0, std::nullopt}};
  for (const CutPlane& plane : planes) {
    const Vec3 normal = unit(plane.normal);
    const double speed = dot(direction, normal), t = dot(plane.point - start, normal) / speed;
    if (t > 0 && std::isfinite(t)) meetings.push_back({t, (speed > 0 ? -1 : 1) * normal});
  }
  std::ranges::sort(meetings, {}, &Meeting::t);
  return meetings;
}

Vec3 to_lamp(const View& view) {
  const Vec3& towards = view.surfaces.value().lighting.direction;
  const Vec3 back = unit(view.camera.position - view.camera.target), right = unit(cross(unit(view.camera.up), back));
  return unit(towards[0] * right + towards[1] * cross(back, right) + towards[2] * back);
}

}  // namespace

std::vector<Crossing> Reference::after_cut(const Ray& ray, const std::vector<Crossing>& whole) const {
  const double hair = kCoinciding * std::ranges::min(geometry().spacing);
  const std::vector<Meeting> meetings = meetings_of(ray.start, ray.direction, view_.cut, drawn_);
  std::vector<Crossing> kept;  // Of no block yet.
  bool is_inside = false;
  for (size_t n = 1; n < meetings.size(); ++n) {
    const double from = meetings[n - 1].t, to = meetings[n].t, middle = (from + to) / 2;
    if (to - from <= hair) continue;
    const bool was_inside = is_inside;
    is_inside = middle > whole.front().enter && middle < whole.back().leave &&
                !is_cut_away(view_.cut, ray.start + middle * ray.direction);
    if (is_inside && !was_inside) kept.push_back({.enter = from, .face = meetings[n - 1].normal});
    if (is_inside) kept.back().leave = to;
  }
  std::vector<Crossing> found;
  for (Crossing& part : kept) {
    for (const Crossing& block : whole) {
      const double enter = std::max(part.enter, block.enter), leave = std::min(part.leave, block.leave);
      if (enter < leave && leave > part.enter + hair)
        found.push_back({block.block, enter, leave, std::exchange(part.face, {})});
    }
  }
  return found;
}

void Reference::meet_face(const Ray& ray, const End& entry, const Vec3& normal, Level level, Light& light) const {
  if (!std::isfinite(entry.value)) return;
  const Surfaces& surfaces = view_.surfaces.value();
  double opacity = 0;
  for (const Surface& surface : surfaces.list) {
    if (surface.fill == (entry.value >= surface.value ? Solid::above : Solid::below))
      opacity = std::max(opacity, surface.opacity);
  }
  const Rgb colour = colour_at(ray.start + entry.t * ray.direction, level, colour_of(surfaces.faces, entry.value));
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
    const Vec3 hit = ray.start + t * ray.direction;
    const auto value_at = [&](const Vec3& point) {
      const double value = sample_at(source_, point, level);
      return std::isfinite(value) ? value : surface.value;
    };
    Vec3 gradient{};
    for (int axis = 0; axis < 3; ++axis) {
      Vec3 half{};
      half[axis] = geometry().spacing[axis] * (1 << level) / 2;
      gradient[axis] = (value_at(hit + half) - value_at(hit - half)) / (2 * half[axis]);
    }
    const Vec3 normal = gradient == Vec3{} ? -1 * ray.direction : (rises ? -1 : 1) * unit(gradient);
    light.add_behind(lit(ray, normal, colour_at(hit, level, surface.colour), surface.opacity));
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
