#include "image/rounding/sensitivity.h"

#include <algorithm>
#include <limits>
#include <tuple>

namespace dlvr {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// The kernel adds up to eight values, takes reciprocals of values and widths, and multiplies opacities by their cubes.
constexpr double kLargestValue = 0x1p124, kLeastValue = 0x1p-100, kLargestOpacity = 1e12;

// A sample can miss the range of its voxels by this share of that range, and of its own size.
constexpr double kOvershoot = 4 * kFloatRounding;

Sensitivity worst_of(const Sensitivity& a, const Sensitivity& b) {
  return {std::max(a.opacity, b.opacity), std::max(a.slope, b.slope), std::max(a.relative_slope, b.relative_slope),
          std::max(a.drift, b.drift)};
}

// The points' opacities are in the kernel's unit. If it has a foot, that is appended.
Sensitivity stretch_between(const TransferPoint& a, const TransferPoint& b, Scale scale, double centre,
                            double depth_per_length, std::vector<Foot>& feet) {
  const auto [least, most] = std::minmax(a.opacity, b.opacity);
  if (most == 0) return {};
  if (!fits_floats(a, b, scale)) return {.opacity = kInfinity};
  Sensitivity stretch{.opacity = most * depth_per_length};
  if (a.value == b.value) return stretch;
  double colour_change = 0;
  for (int c = 0; c < 3; ++c) colour_change = std::max(colour_change, std::abs(b.colour[c] - a.colour[c]));
  // The width of a linear slope that is as steep as this one gets, and the share of this one that a rounding moves by.
  const double width = scale == Scale::log ? a.value * log_ratio(a.value, b.value) : b.value - a.value;
  const double size = scale == Scale::log ? a.value : std::max(std::abs(a.value), std::abs(b.value));
  const double held = centre == 0 ? size : std::max(std::abs(a.value - centre), std::abs(b.value - centre));
  const double moved = kFloatRounding * held / width;
  if (moved * colour_change > kMostRoundingError) return {.opacity = kInfinity};
  stretch.slope = (most - least + most * colour_change) * depth_per_length / width;
  stretch.relative_slope = stretch.slope * size;
  // However long a ray is, it ends within an optical depth of about 1.
  const double drift = moved * (most - least);
  if (drift <= kMostRoundingError * least) return stretch;
  if (moved > kMostRoundingError) {
    stretch.drift = drift * depth_per_length;
  } else {
    const double faint = (a.opacity < b.opacity ? a : b).value - centre;
    const double reach = std::abs(faint) * kFloatRounding / kMostRoundingError;
    feet.push_back({static_cast<float>(faint - reach), static_cast<float>(faint + reach), static_cast<float>(drift)});
  }
  return stretch;
}

}  // namespace

double opacity_unit_of(const Transfer& transfer) {
  double least = kInfinity, most = 0;
  for (const TransferPoint& point : transfer.points) {
    if (point.opacity > 0) least = std::min(least, point.opacity), most = std::max(most, point.opacity);
  }
  return most > 0 ? std::clamp(1.0, least, most) : 1;
}

float centre_of(const Transfer& transfer) {
  const std::vector<TransferPoint>& points = transfer.points;
  double low = kInfinity, high = -kInfinity;
  for (size_t n = 1; n < points.size(); ++n) {
    if (points[n - 1].opacity > 0 || points[n].opacity > 0)
      low = std::min(low, points[n - 1].value), high = points[n].value;
  }
  const double least = low > 0 ? low : -high, most = low > 0 ? high : -low;
  const bool is_offset = low < high && least >= kLeastValue && most <= std::min(2 * least, kLargestValue);
  return is_offset ? static_cast<float>((low + high) / 2) : 0;
}

double log_ratio(double from, double to) {
  const double growth = (to - from) / from;
  return growth > -0.5 && growth < kInfinity ? std::log1p(growth) : std::log(to) - std::log(from);
}

bool fits_floats(const TransferPoint& a, const TransferPoint& b, Scale scale) {
  const bool is_tiny =
      a.value != b.value && (b.value - a.value < kLeastValue || (scale == Scale::log && a.value < kLeastValue));
  return !is_tiny && std::max(std::abs(a.value), std::abs(b.value)) <= kLargestValue &&
         std::max(a.opacity, b.opacity) <= kLargestOpacity;
}

std::pair<double, double> with_overshoot(double low, double high) {
  const double spread = high - low;
  if (!(spread > 0)) return {low, high};
  return {low - kOvershoot * (spread + std::abs(low)), high + kOvershoot * (spread + std::abs(high))};
}

SensitivityTable::SensitivityTable(const Transfer& transfer)
    : logarithmic_(transfer.scale == Scale::log), centre_(centre_of(transfer)) {
  const double unit = opacity_unit_of(transfer);
  depth_per_length_ = unit / transfer.unit_length;
  const size_t count = transfer.points.size(), leaves = count + 1;
  tree_.resize(2 * leaves);
  for (size_t n = 0; n < leaves; ++n) {
    TransferPoint a = transfer.points[std::max<size_t>(n, 1) - 1], b = transfer.points[std::min(n, count - 1)];
    a.opacity /= unit, b.opacity /= unit;
    tree_[leaves + n] = stretch_between(a, b, transfer.scale, centre_, depth_per_length_, feet_);
    if (n < count) values_.push_back(b.value);
  }
  for (size_t n = leaves - 1; n > 0; --n) tree_[n] = worst_of(tree_[2 * n], tree_[2 * n + 1]);
}

Sensitivity SensitivityTable::over(double low, double high) const {
  if (!(low <= high)) return {};
  const double size = std::max(std::abs(low), std::abs(high));
  std::tie(low, high) = with_overshoot(low, high);
  const size_t first = std::ranges::upper_bound(values_, low) - values_.begin();
  const size_t last = std::ranges::upper_bound(values_, high) - values_.begin();
  const size_t leaves = values_.size() + 1;
  Sensitivity worst = tree_[leaves + first];
  // A logarithmic slope flattens as it goes on.
  if (logarithmic_ && first > 0) worst.slope *= values_[first - 1] / low;
  for (size_t from = leaves + first + 1, end = leaves + last + 1; from < end; from /= 2, end /= 2) {
    if (from % 2) worst = worst_of(worst, tree_[from++]);
    if (end % 2) worst = worst_of(worst, tree_[--end]);
  }
  if (worst.opacity > 0 && size > kLargestValue) worst.opacity = kInfinity;
  return worst;
}

std::vector<Foot> SensitivityTable::feet_among(double low, double high, double longest_ray) const {
  std::tie(low, high) = with_overshoot(low, high);
  std::vector<Foot> feet;
  std::ranges::copy_if(feet_, std::back_inserter(feet), [&](const Foot& foot) {
    return foot.drift * depth_per_length_ * longest_ray > kMostRoundingError && foot.low < high - centre_ &&
           foot.high > low - centre_;
  });
  return feet;
}

}  // namespace dlvr
