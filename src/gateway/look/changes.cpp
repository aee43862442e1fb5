#include "gateway/look/changes.h"

#include <algorithm>

#include "common/protocol/frame_json.h"
#include "gateway/look/colormap.h"
#include "gateway/look/orbit.h"
#include "gateway/look/style.h"

namespace dlvr {
namespace {

bool has_any(const JsonField& field, std::initializer_list<const char*> keys) {
  return std::ranges::any_of(keys, [&](const char* key) { return field.find(key).has_value(); });
}

bool is_in_full(const JsonField& camera) {
  return has_any(camera, {"position", "target", "up", "fov_deg", "ortho_height"});
}

Json merged(Json settings, const JsonField& changes) {
  settings.merge_patch(changes.json());
  return settings;
}

bool has_automatic_unit_length(const JsonField& style, const Quantile& quantile, double depth) {
  const auto stated = style.find("unit_length");
  if (!stated) return true;
  Json without = style.json();
  without.erase("unit_length");
  return read_style(JsonField(without, "transfer"), quantile, depth).unit_length == stated->number();
}

bool has_automatic_range(const JsonField& style, const Quantile& quantile) {
  const ValueAxis stated = read_axis(style, quantile);
  if (stated.spacing == ValueAxis::Spacing::log && quantile(1) <= 0) return false;
  Json without = style.json();
  without.erase("range");
  const ValueAxis automatic = read_axis(JsonField(without, "transfer"), quantile);
  return automatic.low == stated.low && automatic.high == stated.high;
}

Json changed_style(const JsonField& style, const JsonField& changes, const Quantile& quantile, double depth) {
  Json kept = style.json();
  // New layers take the place of an automatic curve, and widen an automatic range, as they would in a new request.
  if (changes.find("layers") && has_automatic_curve(style)) {
    kept.erase("curve");
    if (!changes.find("scale") && has_automatic_range(style, quantile)) kept.erase("range");
    if (has_automatic_unit_length(style, quantile, depth)) kept.erase("unit_length");
  }
  const auto scale = changes.find("scale"), range = style.find("range");
  if (scale && scale->json() == "log" && range && range->items(2, 2)[0].number() <= 0) kept.erase("range");
  return merged(std::move(kept), changes);
}

// Points whose values are positions on an axis.
using PlacedPoints = std::vector<TransferPoint>;

PlacedPoints placed(std::vector<TransferPoint> points, const ValueAxis& axis) {
  for (TransferPoint& point : points) point.value = axis.position_of(point.value);
  return points;
}

TransferPoint point_at(const PlacedPoints& points, double position) {
  const auto after = std::ranges::upper_bound(points, position, {}, &TransferPoint::value);
  if (after == points.begin() || after == points.end()) return after == points.end() ? points.back() : *after;
  const TransferPoint& before = after[-1];
  const double share = (position - before.value) / (after->value - before.value);
  return {position, mix(before.colour, after->colour, share), std::lerp(before.opacity, after->opacity, share)};
}

// The colours of some points, under those of a style's layers, and the opacities of other points. All of the opacities'
// positions are kept.
Json combined(const PlacedPoints& colours, const PlacedPoints& opacities, const Style& style) {
  const ValueAxis& axis = style.axis;
  std::vector<double> positions;
  for (const TransferPoint& point : opacities) positions.push_back(point.value);
  if (colours.size() + opacities.size() <= most_points(axis.spacing)) {
    for (const TransferPoint& point : colours) positions.push_back(point.value);
  }
  std::ranges::sort(positions);
  Transfer transfer;
  for (const double position : positions) {
    const double value = axis.value_at(position);
    if (!transfer.points.empty() && value <= transfer.points.back().value) continue;
    const Rgb colour = colour_with_layers(style, position, point_at(colours, position).colour);
    transfer.points.push_back({value, colour, point_at(opacities, position).opacity});
  }
  return to_json(transfer)["points"];
}

// Points may lie too close together for their positions to tell them apart, so these keep their own values.
Json recoloured(std::vector<TransferPoint> points, const PlacedPoints& colours, const ValueAxis& axis) {
  const PlacedPoints old = placed(points, axis);
  if (colours.size() + points.size() <= most_points(axis.spacing)) {
    for (const TransferPoint& colour : colours) {
      if (std::ranges::binary_search(old, colour.value, {}, &TransferPoint::value)) continue;
      points.push_back({axis.value_at(colour.value), {}, point_at(old, colour.value).opacity});
    }
  }
  std::ranges::stable_sort(points, {}, &TransferPoint::value);
  points.erase(std::ranges::unique(points, {}, &TransferPoint::value).begin(), points.end());
  for (TransferPoint& point : points) point.colour = point_at(colours, axis.position_of(point.value)).colour;
  Transfer transfer;
  transfer.points = std::move(points);
  return to_json(transfer)["points"];
}

// The points are taken as a style whose range runs from the first to the last.
Json changed_points(const JsonField& transfer, const JsonField& changes, const Quantile& quantile, double depth) {
  expand_points(transfer);  // Names any mistake in them.
  const std::vector<TransferPoint> points = read_points(transfer["points"]);
  Json settings = transfer.json();
  settings.erase("points");
  if (points.size() > 1) settings["range"] = {points.front().value, points.back().value};
  const PlacedPoints old = placed(points, read_axis(JsonField(settings, "transfer"), quantile));

  const bool has_new_opacities = has_any(changes, {"curve", "layers"});
  settings = changed_style(JsonField(settings, "transfer"), changes, quantile, depth);
  Style style = read_style(JsonField(settings, "transfer"), quantile, depth);
  const double opacity = std::exchange(style.opacity, 1);
  const PlacedPoints styled = placed(to_transfer(style).points, style.axis);
  if (changes.find("colormap")) style.layers.clear();  // Their colours are in `styled` already.

  Json result = to_json(style.axis);
  result.erase("range");
  result.update({{"unit_length", style.unit_length}, {"opacity", opacity}});
  result["points"] = has_new_opacities || has_any(changes, {"scale", "range", "linear_width"})
                         ? combined(changes.find("colormap") ? styled : old, has_new_opacities ? styled : old, style)
                         : recoloured(points, styled, style.axis);
  return result;
}

}  // namespace

Json changed_camera(const JsonField& camera, const JsonField& changes, const Box& volume, double aspect) {
  if (!is_in_full(camera) && !is_in_full(changes)) {
    const Json orbit = merged(camera.json(), changes);  // Nulls may have emptied it.
    return to_json(read_orbit(JsonField(orbit, "camera"), volume));
  }
  if (!is_in_full(camera)) {
    const Json in_full = to_json(to_camera(read_orbit(camera, volume), volume, aspect));
    return is_orbit(changes) ? changes.json() : changed_camera(JsonField(in_full, "camera"), changes, volume, aspect);
  }
  if (is_orbit(changes)) return to_json(moved_in_orbit(read_camera(camera), changes, volume, aspect));
  Json kept = camera.json();
  if (has_any(changes, {"fov_deg", "ortho_height"})) {
    kept.erase("fov_deg");
    kept.erase("ortho_height");
  }
  return merged(std::move(kept), changes);
}

Json changed_transfer(const JsonField& transfer, const JsonField& changes, const Quantile& quantile, double depth) {
  if (changes.find("points")) {
    Json kept = Json::object();
    for (const char* key : {"scale", "unit_length", "linear_width", "opacity"}) {
      if (const auto setting = transfer.find(key)) kept[key] = setting->json();
    }
    return merged(std::move(kept), changes);
  }
  if (!transfer.find("points")) return changed_style(transfer, changes, quantile, depth);
  return has_any(changes, {"colormap", "scale", "range", "curve", "layers"})
             ? changed_points(transfer, changes, quantile, depth)
             : merged(transfer.json(), changes);
}

}  // namespace dlvr
