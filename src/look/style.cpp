#include "look/style.h"

#include <fmt/format.h>

#include <algorithm>

#include "look/colormap.h"
#include "protocol/frame_json.h"

namespace dlvr {
namespace {

constexpr int kMaxCurvePoints = 128, kMaxLayers = 32;
constexpr int kSymlogSteps = 64;
constexpr int kLayerKnotsPerSigma = 2, kLayerSigmas = 3;  // A layer is exactly clear beyond this, so it can be culled.
static_assert(kSymlogSteps + 1 + kMaxCurvePoints + kMaxLayers * (2 * kLayerKnotsPerSigma * kLayerSigmas + 1) <=
              kMaxTransferPoints);

constexpr double kUsualLayerWidth = 0.015;
constexpr double kMeanOpticalDepth = 1.2;  // Through the volume, under an automatic unit_length.
constexpr double kMostOpticalDepth = 13;   // The same, if its values were spread evenly over the range.

const std::vector<Style::CurvePoint> kRisingCurve = {{0.05, 0}, {0.3, 0.05}, {0.6, 0.3}, {1, 1}};
const std::vector<Style::CurvePoint> kSignedCurve = {{0, 1}, {0.25, 0.25}, {0.45, 0}, {0.55, 0}, {0.75, 0.25}, {1, 1}};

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
  if (const double position = axis.position_of(layer.value); !(position >= -1 && position <= 2)) {
    field["value"].refuse(
        fmt::format("lies far outside the range {:g} to {:g}: set transfer.range", axis.low, axis.high));
  }
  if (colour) {
    const auto channels = colour->items(3, 3);
    layer.colour = Rgb{number_from(channels[0], 0, 1), number_from(channels[1], 0, 1), number_from(channels[2], 0, 1)};
  }
  return layer;
}

// A bare count gives even layers. The extreme values usually lie inside the others, so those get more opacity.
std::vector<Style::Gaussian> read_layers(const JsonField& field, const ValueAxis& axis) {
  std::vector<Style::Gaussian> layers;
  if (field.json().is_array()) {
    for (const JsonField& layer : field.items(0, kMaxLayers)) layers.push_back(read_layer(layer, axis));
    return layers;
  }
  const auto count = static_cast<double>(field.integer(0, kMaxLayers));
  for (int n = 0; n < count; ++n) {
    const double position = (n + 0.5) / count, extremity = axis.is_signed() ? std::abs(2 * position - 1) : position;
    layers.push_back(
        {axis.value_at(position), std::min(kUsualLayerWidth, 0.1 / count), std::pow(10, 1.5 * (extremity - 1))});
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

double bell(double sigmas) {
  const double rim = std::exp(-0.5 * kLayerSigmas * kLayerSigmas);
  return std::abs(sigmas) > kLayerSigmas - 1e-6 ? 0 : (std::exp(-0.5 * sigmas * sigmas) - rim) / (1 - rim);
}

// Before the opacity knob.
TransferPoint point_at(const Style& style, const Colormap& colormap, double position) {
  const Rgb mapped = colormap.at(position);
  TransferPoint point{style.axis.value_at(position), mapped, curve_at(style.curve, position)};
  for (const Style::Gaussian& layer : style.layers) {
    const double opacity = layer.opacity * bell((position - style.axis.position_of(layer.value)) / layer.width);
    point.opacity += opacity;
    if (opacity > 0) point.colour = mix(point.colour, layer.colour.value_or(mapped), opacity / point.opacity);
  }
  return point;
}

// Makes the volume translucent on average, whether it is filled or nearly empty.
double choose_unit_length(const Style& style, const Quantile& quantile, double depth) {
  constexpr int kSamples = 500;
  const Colormap colormap = *Colormap::named(style.colormap);
  double over_voxels = 0, over_range = 0;  // Mean opacities.
  for (int n = 0; n < kSamples; ++n) {
    const double share = (n + 0.5) / kSamples;
    const double position = std::clamp(style.axis.position_of(quantile(share)), -2.0, 3.0);
    over_voxels += point_at(style, colormap, position).opacity / kSamples;
    over_range += point_at(style, colormap, share).opacity / kSamples;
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
  const auto repeats = std::ranges::unique(positions, [](double a, double b) { return b - a < 1e-9; });
  positions.erase(repeats.begin(), repeats.end());
  return positions;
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

Style read_style(const JsonField& transfer, const Quantile& quantile, double depth) {
  transfer.allow_only(
      {"colormap", "scale", "range", "linear_width", "curve", "layers", "opacity", "unit_length", "points"});
  Style style{read_axis(transfer, quantile)};
  const auto colormap = transfer.find("colormap"), curve = transfer.find("curve"), layers = transfer.find("layers"),
             unit_length = transfer.find("unit_length");
  style.colormap = colormap ? colormap->text() : style.axis.is_signed() ? "coolwarm" : "inferno";
  if (!Colormap::named(style.colormap)) {
    colormap->refuse(fmt::format("must be one of {}, with _r for the reverse", fmt::join(Colormap::names(), ", ")));
  }
  if (layers) style.layers = read_layers(*layers, style.axis);
  if (curve) style.curve = read_curve(*curve);
  if (!curve && style.layers.empty()) style.curve = style.axis.is_signed() ? kSignedCurve : kRisingCurve;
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

Transfer to_transfer(const Style& style) {
  const bool is_symlog = style.axis.spacing == ValueAxis::Spacing::symlog;
  std::vector<double> positions = even_positions(is_symlog ? kSymlogSteps : Colormap::kColours - 1);
  for (const Style::CurvePoint& point : style.curve) positions.push_back(point.position);
  for (const Style::Gaussian& layer : style.layers) {
    for (int knot = -kLayerSigmas * kLayerKnotsPerSigma; knot <= kLayerSigmas * kLayerKnotsPerSigma; ++knot) {
      positions.push_back(style.axis.position_of(layer.value) + layer.width * knot / kLayerKnotsPerSigma);
    }
  }
  const Colormap colormap = *Colormap::named(style.colormap);
  Transfer transfer{style.axis.spacing == ValueAxis::Spacing::log ? Scale::log : Scale::linear, style.unit_length};
  for (const double position : sorted_apart(std::move(positions))) {
    TransferPoint point = point_at(style, colormap, position);
    point.opacity *= style.opacity;
    append_point(transfer, point);
  }
  return transfer;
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
  transfer["points"].items(1, kMaxTransferPoints - kSymlogSteps);
  return to_json(symlog_to_linear(given, transfer["linear_width"].positive()));
}

}  // namespace dlvr
