#include "common/tiles/precision_rule.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "common/view/margin.h"

namespace dlvr {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr int kMostSpareBits = kLayerBits * kMaxLayers, kMantissaBits = 24;
constexpr double kLargestError = 1.0 / (1 << (kMantissaBits - kMostSpareBits));

// The share of the margin that is spent by a ray's opacity. The rest is spent by its length.
constexpr double kOpacityShare = 0.2;

// Values under 2^-126 are rounded to zero.
constexpr double kLeastTolerance = 0x1p-120;

// Along the transfer function's own scale.
double width_between(const TransferPoint& a, const TransferPoint& b, Scale scale) {
  if (scale != Scale::log) return b.value - a.value;
  const double ratio = b.value / a.value;
  return std::isinf(ratio) ? std::log(b.value) - std::log(a.value) : std::log(ratio);
}

// The steepest that opacity * (colour - what lies behind) can be as it leaves `a` for `b`, times that width.
double rise_from(const TransferPoint& a, const TransferPoint& b) {
  double steepest = 0;
  for (int c = 0; c < 3; ++c) {
    const double thickening = b.opacity - a.opacity;
    const double over_black = thickening * a.colour[c] + a.opacity * (b.colour[c] - a.colour[c]);
    steepest = std::max({steepest, std::abs(over_black), std::abs(over_black - thickening)});
  }
  return steepest;
}

}  // namespace

TileRange with_largest_errors(const TileRange& values) {
  if (values.low > values.high) return values;
  const auto error = [](float value) -> float { return 1.01 * kLargestError * std::abs(value) + kLeastTolerance; };
  return {values.low - error(values.low), values.high + error(values.high)};
}

PrecisionRule::PrecisionRule(const Transfer& transfer, double diagonal) {
  const std::vector<TransferPoint>& points = transfer.points;
  for (size_t n = 0; n <= points.size(); ++n) {
    const TransferPoint &a = points[std::max<size_t>(n, 1) - 1], &b = points[std::min(n, points.size() - 1)];
    if (n < points.size()) values_.push_back(b.value);
    if (a.opacity == 0 && b.opacity == 0) continue;
    // The stretches are open, so two that meet at a tinted point must be one.
    const double end = n < points.size() ? b.value : kInfinity;
    if (n > 0 && a.opacity > 0) {
      tinted_.back().second = end;
    } else {
      tinted_.emplace_back(n > 0 ? a.value : -kInfinity, end);
    }
  }

  // How many unit lengths of a ray can count at this opacity.
  const auto reach = [&](double opacity) {
    return 1 / (kOpacityShare * opacity + (1 - kOpacityShare) * transfer.unit_length / diagonal);
  };
  for (size_t n = 1; n < points.size(); ++n) {
    const TransferPoint &a = points[n - 1], &b = points[n];
    const double width = width_between(a, b, transfer.scale);
    // A convex function over a straight one is largest at an end.
    const double change = std::max(rise_from(a, b) * reach(a.opacity), rise_from(b, a) * reach(b.opacity));
    const double error = width * std::min((1 - kLargestError) * kTileMargin / 255 / change, 0.5);
    const Tolerance tolerance = transfer.scale == Scale::log
                                    ? Tolerance{error * a.value, error}
                                    : Tolerance{error, error / std::max(std::abs(a.value), std::abs(b.value))};
    const bool is_sound = std::isfinite(error) && tolerance.absolute >= kLeastTolerance;
    tolerances_.push_back(is_sound ? tolerance : Tolerance{0, 0});
  }
}

bool PrecisionRule::tints(const TileRange& values) const {
  const auto first =
      std::ranges::partition_point(tinted_, [&](const auto& range) { return range.second <= values.low; });
  return first != tinted_.end() && first->first < values.high;
}

int PrecisionRule::spare_bits(const TileRange& values) const {
  // Between voxels of one sign, an interpolated value has no more relative error than they have.
  const bool has_one_sign = values.low >= 0 || values.high <= 0;
  const double largest = std::max<double>({std::abs(values.low), std::abs(values.high), kLeastTolerance});
  const TileRange reached = with_largest_errors(values);
  const size_t first = std::ranges::lower_bound(values_, reached.low) - values_.begin();
  const size_t end = std::ranges::upper_bound(values_, reached.high) - values_.begin();
  double error = kLargestError;
  for (size_t n = std::max<size_t>(first, 1) - 1; n < std::min(end, tolerances_.size()); ++n)
    error = std::min(error, std::max(tolerances_[n].absolute / largest, has_one_sign ? tolerances_[n].relative : 0));
  return error > 0 ? std::max(std::ilogb(error) + kMantissaBits, 0) : 0;
}

}  // namespace dlvr
