#include "look/orbit.h"

#include <algorithm>
#include <numbers>

namespace dlvr {
namespace {

constexpr double kFovDeg = 30;
constexpr double kRadiansPerDegree = std::numbers::pi / 180;

}  // namespace

bool is_orbit(const JsonField& camera) {
  return std::ranges::any_of(std::array{"azimuth_deg", "elevation_deg", "zoom", "focus", "lens"},
                             [&](const char* key) { return camera.find(key).has_value(); });
}

Orbit read_orbit(const JsonField& camera, const Box& volume) {
  camera.allow_only({"azimuth_deg", "elevation_deg", "zoom", "focus", "lens"});
  Orbit orbit{.focus = 0.5 * (volume.min + volume.max)};
  if (const auto azimuth = camera.find("azimuth_deg")) orbit.azimuth_deg = azimuth->number();
  if (const auto elevation = camera.find("elevation_deg")) orbit.elevation_deg = elevation->number();
  if (const auto zoom = camera.find("zoom")) orbit.zoom = zoom->positive();
  if (const auto focus = camera.find("focus")) orbit.focus = focus->vec3();
  if (const auto lens = camera.find("lens"))
    orbit.lens = static_cast<Lens>(lens->one_of({"perspective", "orthographic"}));
  return orbit;
}

Json to_json(const Orbit& orbit) {
  return {{"azimuth_deg", orbit.azimuth_deg},
          {"elevation_deg", orbit.elevation_deg},
          {"zoom", orbit.zoom},
          {"focus", to_json(orbit.focus)},
          {"lens", orbit.lens == Lens::perspective ? "perspective" : "orthographic"}};
}

Camera to_camera(const Orbit& orbit, const Box& volume, double aspect) {
  const double azimuth = orbit.azimuth_deg * kRadiansPerDegree, elevation = orbit.elevation_deg * kRadiansPerDegree;
  const Vec3 level{{std::cos(azimuth), std::sin(azimuth), 0}}, north{{0, 0, 1}};
  const Vec3 outward = std::cos(elevation) * level + std::sin(elevation) * north;
  const Vec3 up = std::cos(elevation) * north - std::sin(elevation) * level;
  const double radius = length(volume.max - volume.min) / 2, narrowing = std::min(aspect, 1.0);

  if (orbit.lens == Lens::orthographic) {
    const double distance = 2 * radius + length(orbit.focus - 0.5 * (volume.min + volume.max));
    return {orbit.focus + distance * outward, orbit.focus, up, orbit.lens, 2 * radius / narrowing / orbit.zoom};
  }
  const double half_angle = std::atan(narrowing * std::tan(kFovDeg / 2 * kRadiansPerDegree));
  return {orbit.focus + radius / std::sin(half_angle) / orbit.zoom * outward, orbit.focus, up, orbit.lens, kFovDeg};
}

}  // namespace dlvr
