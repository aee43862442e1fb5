#include "gateway/look/style.h"

#include <fmt/format.h>

#include <algorithm>
#include <queue>

#include "common/protocol/frame_json.h"
#include "gateway/look/colormap.h"

namespace dlvr {
namespace {

constexpr int kMaxCurvePoints = 128;
constexpr int kSymlogSteps = 64;
constexpr int kLayerKnotsPerSigma = 2, kLayerSigmas = 3;  // A layer is exactly clear beyond this, so it can be culled.
static_assert(Colormap::kMostColours + kSymlogSteps + 1 + kMaxCurvePoints +
                  kMaxLayers * (2 * kLayerKnotsPerSigma * kLayerSigmas + 3) <=
              kMaxTransferPoints - kSymlogSteps);

constexpr double kUsualLayerWidth = 0.015;
constexpr double kRimSigmas = 1.0 / 128;  // A layer's own colour begins this far before its opacity does.
constexpr double kColourTolerance = 1.0 / 255;
constexpr double kClosestKnots = 1e-9;
constexpr double kMeanOpticalDepth = 1.2;  // Through the volume, under an automatic unit_length.
constexpr double kMostOpticalDepth = 13;   // The same, if its values were spread evenly over the range.
constexpr double kUnseenVolume = 0.0005;

// Opacity by the distance from zero, as a share of the way to the further end of the range.
const std::vector<Style::CurvePoint> kRisingCurve = {{0.05, 0}, {0.3, 0.05}, {0.6, 0.3}, {1, 1}};
const std::vector<Style::CurvePoint> kSignedCurve = {{0.1, 0}, {0.5, 0.25}, {1, 1}};

double number_from(const JsonField& field, double lowest, double highest) {
  if (field.number() < lowest || field.number() > highest) {
    field.refuse(fmt::format("must be from {} to {}", lowest, highest));
  }
  return field.number();
}

double read_opacity(const JsonField& owner) {
  const auto opacity = owner.find("opacity");
  return opacity ? number_from(*opacity, 0, 1e6) : 1;
}

std::vector<Style::CurvePoint> read_curve(const JsonField& field) {
  std::vector<Style::CurvePoint> curve;
  for (const JsonField& item : field.items(0, kMaxCurvePoints)) {
    const auto parts = item.items(2, 2);
    const Style::CurvePoint point{number_from(parts[0], 0, 1), number_from(parts[1], 0, 1e6)};
    if (!curve.empty() && point.position <= curve.back().position) item.refuse("must lie after the point before it");
    curve.push_back(point);
  }
  return curve;
}

Style::Gaussian read_layer(const JsonField& field, const ValueAxis& axis) {
  field.allow_only({"value", "width", "opacity", "colour"});
  const auto width = field.find("width"), colour = field.find("colour");
  Style::Gaussian layer{field["value"].number(), width ? number_from(*width, 1e-5, 1) : kUsualLayerWidth,
                        read_opacity(field)};
  if (axis.spacing == ValueAxis::Spacing::log && layer.value <= 0) {
    field["value"].refuse("must be positive on a log scale: use \"symlog\" for signed values");
  }
  // A user who narrows the range may want the layers that it leaves out to stay.
  if (!(std::abs(axis.position_of(layer.value)) <= 1e6)) {
    field["value"].refuse(
        fmt::format("lies far outside the range {:g} to {:g}: set transfer.range", axis.low, axis.high));
  }
  if (colour) {
    const auto channels = colour->items(3, 3);
    layer.colour = Rgb{number_from(channels[0], 0, 1), number_from(channels[1], 0, 1), number_from(channels[2], 0, 1)};
  }
  return layer;
}

double reach_from(double zero) { return std::max(zero, 1 - zero); }

// A bare count gives even layers. The extreme values usually lie inside the others, so those get more opacity. Zero
// often fills most of a volume, so a layer that would cover it moves aside.
std::vector<Style::Gaussian> read_layers(const JsonField& field, const ValueAxis& axis) {
  std::vector<Style::Gaussian> layers;
  if (field.json().is_array()) {
    for (const JsonField& layer : field.items(0, kMaxLayers)) layers.push_back(read_layer(layer, axis));
    return layers;
  }
  const auto count = static_cast<double>(field.integer(0, kMaxLayers));
  const double zero = axis.position_nearest_zero();
  for (int n = 0; n < count; ++n) {
    const double width = std::min(kUsualLayerWidth, 0.1 / count);
    double position = (n + 0.5) / count;
    if (std::abs(position - zero) <= kLayerSigmas * width) position = zero + (zero > 0.501 ? -0.4 : 0.4) / count;
    const double extremity = std::abs(position - zero) / reach_from(zero);
    layers.push_back({axis.value_at(position), width, std::pow(10, 1.5 * (extremity - 1))});
  }
  return layers;
}

double curve_at(const std::vector<Style::CurvePoint>& curve, double position) {
  if (curve.empty()) return 0;
  const auto after = std::ranges::upper_bound(curve, position, {}, &Style::CurvePoint::position);
  if (after == curve.begin() || after == curve.end()) return (after == curve.end() ? curve.back() : *after).opacity;
  const auto& before = after[-1];
  return std::lerp(before.opacity, after->opacity, (position - before.position) / (after->position - before.position));
}

// Clear around zero, or at the end of the range that is nearer to it, and more opaque with the distance from there.
std::vector<Style::CurvePoint> automatic_curve(const ValueAxis& axis) {
  const std::vector<Style::CurvePoint>& by_distance = axis.is_signed() ? kSignedCurve : kRisingCurve;
  const double zero = axis.position_nearest_zero(), reach = reach_from(zero);
  std::vector<Style::CurvePoint> curve;
  for (const auto& [distance, _] : by_distance) {
    for (const double end : {0.0, 1.0}) {
      if (end == zero) continue;
      const double to_end = std::abs(end - zero) / reach;
      const double position = distance < to_end ? std::lerp(zero, end, distance / to_end) : end;
      curve.push_back({std::round(position * 1e6) / 1e6, curve_at(by_distance, std::min(distance, to_end))});
    }
  }
  std::ranges::sort(curve, {}, &Style::CurvePoint::position);
  const auto repeats = std::ranges::unique(curve, {}, &Style::CurvePoint::position);
  curve.erase(repeats.begin(), repeats.end());
  return curve;
}

// The bright end goes where the automatic curve is most opaque.
const char* automatic_colormap(const ValueAxis& axis) {
  return axis.is_signed() ? "coolwarm" : axis.position_nearest_zero() > 0.5 ? "inferno_r" : "inferno";
}

double bell(double sigmas, double reach) {
  const double foot = std::exp(-0.5 * reach * reach);
  return sigmas > reach - 1e-6 ? 0 : (std::exp(-0.5 * sigmas * sigmas) - foot) / (1 - foot);
}

// Before the opacity knob.
TransferPoint point_at(const Style& style, const Rgb& mapped, double position) {
  TransferPoint point{style.axis.value_at(position), mapped, curve_at(style.curve, position)};
  for (const Style::Gaussian& layer : style.layers) {
    const double sigmas = std::abs(position - style.axis.position_of(layer.value)) / layer.width;
    if (layer.opacity == 0 || bell(sigmas, kLayerSigmas) == 0) continue;
    const double opacity = layer.opacity * bell(sigmas, kLayerSigmas - (layer.colour ? kRimSigmas : 0));
    point.opacity += opacity;
    point.colour = mix(point.colour, layer.colour.value_or(mapped), point.opacity > 0 ? opacity / point.opacity : 1);
  }
  return point;
}

TransferPoint point_at(const Style& style, const Colormap& colormap, double position) {
  return point_at(style, colormap.at(position), position);
}

// Makes the volume translucent on average, whether it is filled or nearly empty. Of a refined mesh's range, only
// the part counts that fills some volume: its core may have most of the voxels, and be smaller than a pixel.
double choose_unit_length(const Style& style, const Quantile& quantile, double depth) {
  constexpr int kSamples = 500;
  const Colormap colormap = *Colormap::named(style.colormap);
  const auto position_at = [&](double share) {
    return style.axis.position_of(quantile.by_volume ? quantile.by_volume(share) : quantile(share));
  };
  const double low = quantile.by_volume ? std::clamp(position_at(kUnseenVolume), 0.0, 1.0) : 0,
               high = quantile.by_volume ? std::clamp(position_at(1 - kUnseenVolume), 0.0, 1.0) : 1;
  double over_voxels = 0, over_range = 0;  // Mean opacities.
  for (int n = 0; n < kSamples; ++n) {
    const double share = (n + 0.5) / kSamples;
    const double position = std::clamp(position_at(share), -2.0, 3.0);
    over_voxels += point_at(style, colormap, position).opacity / kSamples;
    over_range += point_at(style, colormap, low + share * (high - low)).opacity / kSamples;
  }
  return depth * std::max({over_voxels / kMeanOpticalDepth, over_range / kMostOpticalDepth, 1e-3});
}

std::vector<double> even_positions(int steps) {
  std::vector<double> positions;
  for (int n = 0; n <= steps; ++n) positions.push_back(static_cast<double>(n) / steps);
  return positions;
}

// Knots that were meant to coincide differ by rounding, and would make a needlessly sharp step.
std::vector<double> sorted_apart(std::vector<double> positions) {
  std::ranges::sort(positions);
  const auto repeats = std::ranges::unique(positions, [](double a, double b) { return b - a < kClosestKnots; });
  positions.erase(repeats.begin(), repeats.end());
  return positions;
}

// Colours mix by their opacities, so where a dense layer begins inside something faint, the colour changes far sooner
// than a straight line between two knots has it. Halves the worst stretches, while there is room.
void refine_colours(std::vector<double>& positions, const Style& style, const Colormap& colormap) {
  std::priority_queue<std::tuple<double, double, double>> stretches;  // The error, and the two ends.
  const auto examine = [&](double from, double to) {
    const TransferPoint start = point_at(style, colormap, from), end = point_at(style, colormap, to);
    if (start.opacity + end.opacity == 0 || to - from < 4 * kClosestKnots) return;
    const Rgb drawn = mix(start.colour, end.colour, 0.5), wanted = point_at(style, colormap, (from + to) / 2).colour;
    double error = 0;
    for (size_t n = 0; n < drawn.size(); ++n) error = std::max(error, std::abs(drawn[n] - wanted[n]));
    if (error > kColourTolerance) stretches.emplace(error, from, to);
  };
  for (size_t n = 1; n < positions.size(); ++n) examine(positions[n - 1], positions[n]);
  while (!stretches.empty() && positions.size() < most_points(ValueAxis::Spacing::symlog)) {
    const auto [error, from, to] = stretches.top();
    stretches.pop();
    positions.push_back((from + to) / 2);
    examine(from, positions.back());
    examine(positions.back(), to);
  }
  std::ranges::sort(positions);
}

// Four decimals are finer than a picture shows, and keep a manifest readable.
void append_point(Transfer& transfer, TransferPoint point) {
  for (double& channel : point.colour) channel = std::round(channel * 1e4) / 1e4;
  if (transfer.points.empty() || point.value > transfer.points.back().value) transfer.points.push_back(point);
}

Transfer symlog_to_linear(const Transfer& given, double linear_width) {
  const ValueAxis axis{ValueAxis::Spacing::symlog, given.points.front().value, given.points.back().value, linear_width};
  Transfer linear{Scale::linear, given.unit_length, {given.points.front()}};
  for (size_t n = 1; n < given.points.size(); ++n) {
    const TransferPoint &from = given.points[n - 1], &to = given.points[n];
    const double start = axis.position_of(from.value), span = axis.position_of(to.value) - start;
    const int steps = span > 0 ? static_cast<int>(std::ceil(span * kSymlogSteps)) : 1;
    for (int step = 1; step < steps; ++step) {
      const double share = static_cast<double>(step) / steps;
      append_point(linear, {axis.value_at(start + share * span), mix(from.colour, to.colour, share),
                            std::lerp(from.opacity, to.opacity, share)});
    }
    if (to.value > linear.points.back().value) linear.points.push_back(to);
  }
  return linear;
}

}  // namespace

std::string read_colormap(const JsonField& owner, const char* usual) {
  const auto colormap = owner.find("colormap");
  if (!colormap) return usual;
  if (!Colormap::named(colormap->text())) {
    colormap->refuse(
        fmt::format("must be one of {}, with _r for the reverse, or 2 to {} colours such as '#000000 #ff8800'",
                    fmt::join(Colormap::names(), ", "), Colormap::kMostColours));
  }
  return colormap->text();
}

Style read_style(const JsonField& transfer, const Quantile& quantile, double depth) {
  transfer.allow_only(
      {"colormap", "scale", "range", "linear_width", "curve", "layers", "opacity", "unit_length", "points"});
  Style style{read_axis(transfer, quantile)};
  const auto curve = transfer.find("curve"), layers = transfer.find("layers"),
             unit_length = transfer.find("unit_length");
  style.colormap = read_colormap(transfer, automatic_colormap(style.axis));
  if (layers) style.layers = read_layers(*layers, style.axis);
  if (curve) style.curve = read_curve(*curve);
  if (!curve && style.layers.empty()) style.curve = automatic_curve(style.axis);
  style.opacity = read_opacity(transfer);
  style.unit_length = unit_length ? unit_length->positive() : choose_unit_length(style, quantile, depth);
  return style;
}

Json to_json(const Style& style) {
  Json json = to_json(style.axis);
  json.update({{"colormap", style.colormap},
               {"opacity", style.opacity},
               {"unit_length", style.unit_length},
               {"curve", Json::array()},
               {"layers", Json::array()}});
  for (const auto& [position, opacity] : style.curve) json["curve"].push_back({position, opacity});
  for (const Style::Gaussian& layer : style.layers) {
    json["layers"].push_back({{"value", layer.value}, {"width", layer.width}, {"opacity", layer.opacity}});
    if (layer.colour) json["layers"].back()["colour"] = *layer.colour;
  }
  return json;
}

bool has_automatic_curve(const JsonField& style) {
  const auto curve = style.find("curve");
  if (!curve || !style.find("range") || !style.find("scale")) return false;
  const ValueAxis axis = read_axis(style, [](double) { return 1; });
  return curve->json().empty() || read_curve(*curve) == automatic_curve(axis);
}

Rgb colour_with_layers(const Style& style, double position, const Rgb& mapped) {
  return point_at(style, mapped, position).colour;
}

Transfer to_transfer(const Style& style) {
  const bool is_symlog = style.axis.spacing == ValueAxis::Spacing::symlog;
  const Colormap colormap = *Colormap::named(style.colormap);
  std::vector<double> positions = even_positions(colormap.steps());
  if (is_symlog) std::ranges::copy(even_positions(kSymlogSteps), std::back_inserter(positions));
  for (const Style::CurvePoint& point : style.curve) positions.push_back(point.position);
  for (const Style::Gaussian& layer : style.layers) {
    for (int knot = -kLayerSigmas * kLayerKnotsPerSigma; knot <= kLayerSigmas * kLayerKnotsPerSigma; ++knot) {
      positions.push_back(style.axis.position_of(layer.value) + layer.width * knot / kLayerKnotsPerSigma);
    }
    if (!layer.colour) continue;
    for (const int side : {-1, 1}) {
      positions.push_back(style.axis.position_of(layer.value) + side * layer.width * (kLayerSigmas - kRimSigmas));
    }
  }
  positions = sorted_apart(std::move(positions));
  refine_colours(positions, style, colormap);
  Transfer transfer{style.axis.spacing == ValueAxis::Spacing::log ? Scale::log : Scale::linear, style.unit_length};
  for (const double position : positions) {
    TransferPoint point = point_at(style, colormap, position);
    point.opacity *= style.opacity;
    append_point(transfer, point);
  }
  return transfer;
}

size_t most_points(ValueAxis::Spacing spacing) {
  return kMaxTransferPoints - (spacing == ValueAxis::Spacing::symlog ? kSymlogSteps : 0);
}

Json expand_points(const JsonField& transfer) {
  transfer.allow_only({"points", "scale", "unit_length", "linear_width", "opacity"});
  const auto spacing = static_cast<ValueAxis::Spacing>(transfer["scale"].one_of({"linear", "log", "symlog"}));
  Transfer given{spacing == ValueAxis::Spacing::log ? Scale::log : Scale::linear, transfer["unit_length"].number(),
                 read_points(transfer["points"])};
  validate(given);
  const double opacity = read_opacity(transfer);
  for (TransferPoint& point : given.points) point.opacity *= opacity;
  if (spacing != ValueAxis::Spacing::symlog) return to_json(given);
  transfer["points"].items(1, most_points(spacing));
  return to_json(symlog_to_linear(given, transfer["linear_width"].positive()));
}

}  // namespace dlvr
