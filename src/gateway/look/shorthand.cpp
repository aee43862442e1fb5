#include "gateway/look/shorthand.h"

#include "common/protocol/frame_json.h"
#include "gateway/look/changes.h"
#include "gateway/look/orbit.h"
#include "gateway/look/style.h"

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

bool wants_style(const JsonField& request) {
  const auto transfer = request.find("transfer");
  return !transfer || !transfer->find("points");
}

double aspect_of(const JsonField& request) {
  const auto width = static_cast<double>(request["width"].integer(1, kMaxImageSide));
  return width / static_cast<double>(request["height"].integer(1, kMaxImageSide));
}

Json with_changes_applied(const JsonField& request, const Box& volume, const Quantile& quantile) {
  const JsonField changes = request["changes"];
  changes.allow_only({"camera", "transfer"});
  Json result = request.json();
  result.erase("changes");
  if (const auto camera = changes.find("camera")) {
    const Json usual = to_json(read_orbit(JsonField(Json::object()), volume));
    const JsonField old = request.find("camera").value_or(JsonField(usual));
    result["camera"] = changed_camera(old, *camera, volume, aspect_of(request));
  }
  if (const auto transfer = changes.find("transfer")) {
    const auto old = request.find("transfer");
    result["transfer"] = old ? changed_transfer(*old, *transfer, quantile, mean_side(volume)) : transfer->json();
  }
  return result;
}

}  // namespace

bool needs_values(const Json& request) { return wants_style(JsonField(request)) || request.contains("changes"); }

bool needs_geometry(const Json& request) { return wants_orbit(JsonField(request)) || needs_values(request); }

Expansion expand(Json request, const Geometry& geometry, const Quantile& quantile) {
  const auto stated_height = JsonField(request).find("height");
  set_default(request, "width", stated_height ? stated_height->integer(1, kMaxImageSide) : kDefaultSide);
  set_default(request, "height", request["width"]);
  set_default(request, "limit_ms", kDefaultLimitMs);
  const Box volume = geometry.bounds_of(geometry.grid());
  if (request.contains("changes")) request = with_changes_applied(JsonField(request), volume, quantile);
  const bool has_orbit = wants_orbit(JsonField(request)), has_style = wants_style(JsonField(request));
  set_default(request, "camera", Json::object());
  set_default(request, "transfer", Json::object());

  const JsonField given(request);
  Json in_full = request, shorthand = request;
  if (has_orbit) {
    const Orbit orbit = read_orbit(given["camera"], volume);
    shorthand["camera"] = to_json(orbit);
    in_full["camera"] = to_json(to_camera(orbit, volume, aspect_of(given)));
  }
  if (has_style) {
    const Style style = read_style(given["transfer"], quantile, mean_side(volume));
    shorthand["transfer"] = to_json(style);
    in_full["transfer"] = to_json(to_transfer(style));
  } else {
    in_full["transfer"] = expand_points(given["transfer"]);
  }
  FrameRequest result = request_from_json(in_full);
  Json kept = Json::object();
  if (has_orbit) kept["camera"] = shorthand["camera"];
  if (shorthand["transfer"] != in_full["transfer"]) kept["transfer"] = shorthand["transfer"];
  if (!kept.empty()) result.shorthand = dump(kept);
  return {std::move(result), std::move(shorthand)};
}

}  // namespace dlvr
