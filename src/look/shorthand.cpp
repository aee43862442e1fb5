#include "look/shorthand.h"

#include "look/orbit.h"
#include "look/style.h"
#include "protocol/frame_json.h"

namespace dlvr {
namespace {

constexpr int kDefaultSide = 1024;

bool wants_orbit(const JsonField& request) {
  const auto camera = request.find("camera");
  return !camera || is_orbit(*camera);
}

void set_default(Json& request, const char* key, Json value) {
  if (!JsonField(request).find(key)) request[key] = std::move(value);
}

double mean_side(const Box& box) {
  const Vec3 sides = box.max - box.min;
  return std::cbrt(sides[0]) * std::cbrt(sides[1]) * std::cbrt(sides[2]);
}

}  // namespace

bool needs_values(const Json& request) {
  const auto transfer = JsonField(request).find("transfer");
  return !transfer || !transfer->find("points");
}

bool needs_geometry(const Json& request) { return wants_orbit(JsonField(request)) || needs_values(request); }

Expansion expand(Json request, const Geometry& geometry, const Quantile& quantile) {
  const bool has_orbit = wants_orbit(JsonField(request)), has_style = needs_values(request);
  const auto stated_height = JsonField(request).find("height");
  set_default(request, "width", stated_height ? stated_height->integer(1, kMaxImageSide) : kDefaultSide);
  set_default(request, "height", request["width"]);
  set_default(request, "limit_ms", kDefaultLimitMs);
  set_default(request, "camera", Json::object());
  set_default(request, "transfer", Json::object());

  const JsonField given(request);
  const Box volume = geometry.bounds_of(geometry.grid());
  Json in_full = request, shorthand = request;
  if (has_orbit) {
    const Orbit orbit = read_orbit(given["camera"], volume);
    const auto width = static_cast<double>(given["width"].integer(1, kMaxImageSide));
    const auto height = static_cast<double>(given["height"].integer(1, kMaxImageSide));
    shorthand["camera"] = to_json(orbit);
    in_full["camera"] = to_json(to_camera(orbit, volume, width / height));
  }
  if (has_style) {
    const Style style = read_style(given["transfer"], quantile, mean_side(volume));
    shorthand["transfer"] = to_json(style);
    in_full["transfer"] = to_json(to_transfer(style));
  } else {
    in_full["transfer"] = expand_points(given["transfer"]);
  }
  return {request_from_json(in_full), std::move(shorthand)};
}

}  // namespace dlvr
