#include "gateway/look/axis.h"

#include <algorithm>

namespace dlvr {
namespace {

using Spacing = ValueAxis::Spacing;

constexpr double kOutlierShare = 0.0005;  // Left off each end of an automatic range.
constexpr double kWidestLogRange = 1e6;
constexpr double kRoundingShare = 1e-6;  // Values that differ by less differ only in a float's last digits.
constexpr double kSkewForLog = 30;       // How far the top must lie above the usual value.
constexpr double kLayerMargin = 0.2;     // Keeps a layer from the end of a colormap, which may be black.

double warp(const ValueAxis& axis, double value) {
  if (axis.spacing == Spacing::linear) return value;
  return axis.spacing == Spacing::log ? std::log(value) : std::asinh(value / axis.linear_width);
}

// The range without its outliers, unless they are all that there is to see.
std::pair<double, double> usual_range(const Quantile& quantile) {
  const double low = quantile(kOutlierShare), high = quantile(1 - kOutlierShare);
  const bool is_uniform = high - low <= kRoundingShare * std::max(std::abs(low), std::abs(high));
  return is_uniform ? std::pair(quantile(0), quantile(1)) : std::pair(low, high);
}

double usual_magnitude(const Quantile& quantile) {
  return std::max(std::abs(quantile(0.25)), std::abs(quantile(0.75)));
}

std::vector<double> values_of_layers(const JsonField& transfer) {
  std::vector<double> values;
  if (const auto layers = transfer.find("layers"); layers && layers->json().is_array()) {
    for (const JsonField& layer : layers->items(0, kMaxLayers)) values.push_back(layer["value"].number());
  }
  return values;
}

Spacing choose_spacing(const Quantile& quantile, const std::vector<double>& layers) {
  auto [low, high] = usual_range(quantile);
  for (const double value : layers) std::tie(low, high) = std::pair(std::min(low, value), std::max(high, value));
  const double top = std::max(-low, high), usual = usual_magnitude(quantile);
  // A field that is mostly exact zeros, such as a mask or a scan, is not spread over decades.
  if (usual == 0 && std::max(-quantile(0.05), quantile(0.95)) == 0) return Spacing::linear;
  if (top <= kSkewForLog * usual) return Spacing::linear;
  if (!layers.empty() && std::ranges::min(layers) <= 0) return Spacing::symlog;
  // Solvers leave slightly negative values in positive fields.
  return -low <= high / 1000 ? Spacing::log : Spacing::symlog;
}

void make_symmetric(ValueAxis& axis) {
  axis.high = std::max(-axis.low, axis.high);
  axis.low = -axis.high;
}

void choose_range(ValueAxis& axis, const Quantile& quantile) {
  std::tie(axis.low, axis.high) = usual_range(quantile);
  if (axis.spacing == Spacing::log) {
    if (axis.high <= 0) axis.high = quantile(1);
    // The lowest values of a skewed field are its empty background.
    axis.low = std::max(quantile(0.1), axis.high / kWidestLogRange);
    if (axis.low >= axis.high) std::tie(axis.low, axis.high) = std::pair(axis.high / 10, axis.high * 10);
  } else if (axis.low == axis.high) {
    const double margin = axis.low == 0 ? 1 : std::abs(axis.low) / 2;
    axis.low -= margin;
    axis.high += margin;
  } else if (axis.is_signed()) {
    make_symmetric(axis);
  }
}

// A margin stops at zero, so that it gives the range no new sign.
void take_in(ValueAxis& axis, const std::vector<double>& layers) {
  ValueAxis tight = axis;
  for (const double value : layers) {
    if (axis.spacing == Spacing::log && value <= 0) continue;
    tight.low = std::min(tight.low, value);
    tight.high = std::max(tight.high, value);
  }
  if (tight.low < axis.low) axis.low = std::max(tight.value_at(-kLayerMargin), tight.low < 0 ? -HUGE_VAL : 0);
  if (tight.high > axis.high) axis.high = std::min(tight.value_at(1 + kLayerMargin), tight.high > 0 ? HUGE_VAL : 0);
  if (axis.is_signed()) make_symmetric(axis);
}

}  // namespace

double ValueAxis::value_at(double position) const {
  if (position == 0 || position == 1) return position == 0 ? low : high;
  const double warped = std::lerp(warp(*this, low), warp(*this, high), position);
  if (spacing == Spacing::linear) return warped;
  return spacing == Spacing::log ? std::exp(warped) : linear_width * std::sinh(warped);
}

double ValueAxis::position_of(double value) const {
  if (spacing == Spacing::log && value <= 0) return -HUGE_VAL;
  return (warp(*this, value) - warp(*this, low)) / (warp(*this, high) - warp(*this, low));
}

ValueAxis read_axis(const JsonField& transfer, const Quantile& quantile) {
  ValueAxis axis;
  const auto scale = transfer.find("scale"), range = transfer.find("range"), width = transfer.find("linear_width");
  const std::vector<double> layers = range ? std::vector<double>() : values_of_layers(transfer);
  axis.spacing =
      scale ? static_cast<Spacing>(scale->one_of({"linear", "log", "symlog"})) : choose_spacing(quantile, layers);
  if (range) {
    const auto ends = range->items(2, 2);
    axis.low = ends[0].number();
    axis.high = ends[1].number();
    if (!(axis.low < axis.high && std::isfinite(axis.high - axis.low))) range->refuse("must rise from low to high");
    if (axis.spacing == Spacing::log && axis.low <= 0) {
      if (scale) ends[0].refuse("must be positive on a log scale: use \"symlog\" for signed values");
      axis.spacing = Spacing::linear;
    }
  } else {
    if (scale && axis.spacing == Spacing::log && quantile(1) <= 0) {
      scale->refuse("cannot be \"log\", because this timestep has no positive value: use \"symlog\"");
    }
    choose_range(axis, quantile);
  }
  const double top = std::max(std::abs(axis.low), std::abs(axis.high));
  axis.linear_width = width ? width->positive() : std::clamp(usual_magnitude(quantile), top / 1000, top / 10);
  if (!layers.empty()) take_in(axis, layers);
  if (!std::isnormal(warp(axis, axis.high) - warp(axis, axis.low)))
    transfer.refuse("has a range too narrow or too wide to draw");
  return axis;
}

Json to_json(const ValueAxis& axis) {
  constexpr std::array kNames = {"linear", "log", "symlog"};
  Json json = {{"scale", kNames[static_cast<int>(axis.spacing)]}, {"range", {axis.low, axis.high}}};
  if (axis.spacing == Spacing::symlog) json["linear_width"] = axis.linear_width;
  return json;
}

}  // namespace dlvr
