#include "gateway/look/shorthand.h"

#include "common/protocol/frame_json.h"
#include "gateway/look/changes.h"
#include "gateway/look/figure.h"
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

// The parts of a figure are chosen to suit the rest of the request, so that is read first.
FrameRequest with_figure(Json& in_full, Json& shorthand, const Box& volume, const Quantile& colour_quantile) {
  const size_t parts = in_full.erase("cut") + in_full.erase("surfaces") + in_full.erase("colour_by");
  FrameRequest plain = request_from_json(in_full);
  if (parts == 0) return plain;
  const auto write = [&](const char* key, auto expand_part, const auto&... context) {
    const auto given = JsonField(shorthand).find(key);
    if (!given) return;
    Spellings spellings = expand_part(*given, context...);
    shorthand[key] = std::move(spellings.shorthand), in_full[key] = std::move(spellings.in_full);
  };
  write("cut", expand_cut, volume, plain.view.camera);
  write("surfaces", expand_surfaces, plain.view.transfer);
  write("colour_by", expand_colour_by, colour_quantile);
  return request_from_json(in_full);
}

}  // namespace

bool needs_values(const Json& request) { return wants_style(JsonField(request)) || request.contains("changes"); }

bool needs_geometry(const Json& request) {
  return wants_orbit(JsonField(request)) || needs_values(request) || request.contains("cut") ||
         needs_colour_values(request);
}

std::optional<std::string> colour_dataset(const Json& request) {
  const auto colour_by = JsonField(request).find("colour_by");
  if (!colour_by) return std::nullopt;
  return (colour_by->json().is_object() ? (*colour_by)["dataset"] : *colour_by).text();
}

bool needs_colour_values(const Json& request) {
  const auto colour_by = JsonField(request).find("colour_by");
  return colour_by && !(colour_by->json().is_object() && colour_by->find("points"));
}

Expansion expand(Json request, const Geometry& geometry, const Quantile& quantile, const Quantile& colour_quantile) {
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
  FrameRequest result = with_figure(in_full, shorthand, volume, colour_quantile);
  Json kept = Json::object();
  if (has_orbit) kept["camera"] = shorthand["camera"];
  for (const char* key : {"transfer", "cut", "surfaces", "colour_by"}) {
    if (in_full.contains(key) && shorthand[key] != in_full[key]) kept[key] = shorthand[key];
  }
  if (!kept.empty()) result.shorthand = dump(kept);
  return {std::move(result), std::move(shorthand)};
}

}  // namespace dlvr
