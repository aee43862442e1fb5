#include "gateway/look/orbit.h"

#include <algorithm>
#include <numbers>

namespace dlvr {
namespace {

constexpr double kFovDeg = 30;
constexpr double kRadiansPerDegree = std::numbers::pi / 180;

// From the focus to the camera, and the picture's up.
struct Bearing {
  Vec3 outward, up;
};

Bearing bearing_at(double azimuth_deg, double elevation_deg) {
  const double azimuth = azimuth_deg * kRadiansPerDegree, elevation = elevation_deg * kRadiansPerDegree;
  const Vec3 level{{std::cos(azimuth), std::sin(azimuth), 0}}, north{{0, 0, 1}};
  return {std::cos(elevation) * level + std::sin(elevation) * north,
          std::cos(elevation) * north - std::sin(elevation) * level};
}

double radius_of(const Box& volume) { return length(volume.max - volume.min) / 2; }

// At a zoom of 1.
double fitting_height(const Box& volume, double aspect) { return 2 * radius_of(volume) / std::min(aspect, 1.0); }
double fitting_distance(const Box& volume, double aspect, double fov_deg) {
  return radius_of(volume) / std::sin(std::atan(std::min(aspect, 1.0) * std::tan(fov_deg / 2 * kRadiansPerDegree)));
}

}  // namespace

bool is_orbit(const JsonField& camera) {
  const bool is_all_null = std::ranges::all_of(camera.json(), &Json::is_null);
  const auto shows_it = [&](const char* key) {
    return camera.find(key) || (is_all_null && camera.json().contains(key));
  };
  return std::ranges::any_of(std::array{"azimuth_deg", "elevation_deg", "zoom", "focus", "lens"}, shows_it);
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
  const auto [outward, up] = bearing_at(orbit.azimuth_deg, orbit.elevation_deg);
  if (orbit.lens == Lens::orthographic) {
    const double distance = 2 * radius_of(volume) + length(orbit.focus - 0.5 * (volume.min + volume.max));
    return {orbit.focus + distance * outward, orbit.focus, up, orbit.lens, fitting_height(volume, aspect) / orbit.zoom};
  }
  const double distance = fitting_distance(volume, aspect, kFovDeg) / orbit.zoom;
  return {orbit.focus + distance * outward, orbit.focus, up, orbit.lens, kFovDeg};
}

Camera moved_in_orbit(Camera camera, const JsonField& changes, const Box& volume, double aspect) {
  const Orbit wanted = read_orbit(changes, volume);
  const Vec3 offset = camera.position - camera.target;
  const double azimuth = std::atan2(offset[1], offset[0]) / kRadiansPerDegree;
  const double elevation = std::atan2(offset[2], std::hypot(offset[0], offset[1])) / kRadiansPerDegree;
  const Bearing from = bearing_at(azimuth, elevation);
  const Bearing to = bearing_at(changes.find("azimuth_deg") ? wanted.azimuth_deg : azimuth,
                                changes.find("elevation_deg") ? wanted.elevation_deg : elevation);
  // The camera turns as one body, so it keeps its roll.
  camera.up = dot(camera.up, from.outward) * to.outward + dot(camera.up, from.up) * to.up +
              dot(camera.up, cross(from.outward, from.up)) * cross(to.outward, to.up);

  double distance = length(offset);
  if (changes.find("lens") && wanted.lens != camera.lens) {  // Things at the focus keep their size.
    const auto height_per_distance = [](double fov_deg) { return 2 * std::tan(fov_deg / 2 * kRadiansPerDegree); };
    if (wanted.lens == Lens::perspective) distance = camera.opening / height_per_distance(kFovDeg);
    camera.opening = wanted.lens == Lens::perspective ? kFovDeg : distance * height_per_distance(camera.opening);
    camera.lens = wanted.lens;
  }
  if (changes.find("zoom") && camera.lens == Lens::perspective) {
    distance = fitting_distance(volume, aspect, camera.opening) / wanted.zoom;
  } else if (changes.find("zoom")) {
    camera.opening = fitting_height(volume, aspect) / wanted.zoom;
  }
  if (changes.find("focus")) camera.target = wanted.focus;
  camera.position = camera.target + distance * to.outward;
  return camera;
}

}  // namespace dlvr
