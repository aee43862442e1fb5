#include "common/tiles/precision_rule.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace dlvr {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr int kMostSpareBits = kLayerBits * kMaxLayers, kMantissaBits = 24;
constexpr double kLargestError = 1.0 / (1 << (kMantissaBits - kMostSpareBits));

// The share of the margin that is spent by a ray's opacity. The rest is spent by its length.
constexpr double kOpacityShare = 0.2;

// The weights that a ray's samples give one voxel add up to at most this many of its edges.
constexpr double kVoxelWeight = 1.2;

// Values under 2^-126 are rounded to zero.
constexpr double kLeastTolerance = 0x1p-120;

// Along the transfer function's own scale.
struct Slope {
  double width = kInfinity, opacity = 0;
  Rgb colour{};
};

Slope slope_between(const TransferPoint& a, const TransferPoint& b, Scale scale) {
  Slope slope{scale == Scale::log ? std::log(b.value / a.value) : b.value - a.value};
  if (scale == Scale::log && std::isinf(slope.width)) slope.width = std::log(b.value) - std::log(a.value);
  slope.opacity = (b.opacity - a.opacity) / slope.width;
  for (int c = 0; c < 3; ++c) slope.colour[c] = (b.colour[c] - a.colour[c]) / slope.width;
  return slope;
}

// How far the derivative of opacity * (colour - what lies behind) can differ between two slopes.
double difference(const Slope& a, const Slope& b, double opacity) {
  double colour = 0;
  for (int c = 0; c < 3; ++c) colour = std::max(colour, std::abs(a.colour[c] - b.colour[c]));
  return std::abs(a.opacity - b.opacity) + opacity * colour;
}

}  // namespace

TileRange with_largest_errors(const TileRange& values) {
  if (values.low > values.high) return values;
  const auto error = [](float value) -> float { return 1.01 * kLargestError * std::abs(value) + kLeastTolerance; };
  return {values.low - error(values.low), values.high + error(values.high)};
}

PrecisionRule::PrecisionRule(const Transfer& transfer, double diagonal, double voxel_length) {
  const std::vector<TransferPoint>& points = transfer.points;
  std::vector<Slope> slopes(points.size() + 1);  // slopes[n] ends at points[n].
  for (size_t n = 0; n < slopes.size(); ++n) {
    const TransferPoint &a = points[std::max<size_t>(n, 1) - 1], &b = points[std::min(n, points.size() - 1)];
    if (&a != &b) slopes[n] = slope_between(a, b, transfer.scale);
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
  const auto bias_at_corner = [&](size_t n) {
    return difference(slopes[n], slopes[n + 1], points[n].opacity) * reach(points[n].opacity) / 4;
  };
  for (size_t n = 1; n < points.size(); ++n) {
    const TransferPoint &a = points[n - 1], &b = points[n];
    const double steepness = difference(slopes[n], {}, std::max(a.opacity, b.opacity));
    const double length = reach(std::min(a.opacity, b.opacity));
    // The last is that of a power of two, where the floats' spacing changes.
    const double bias = std::max({bias_at_corner(n - 1), bias_at_corner(n), steepness * length / 8});
    for (Level level = 0; level < kLevels; ++level) {
      const double voxel = kVoxelWeight * (1 << level) * voxel_length / transfer.unit_length;
      const double deviation = steepness * std::sqrt(voxel * length / 3);
      const double error =
          std::min({kMostTileBias / 255 / bias, kMostTileDeviation / 255 / deviation, slopes[n].width / 2});
      const Tolerance tolerance = transfer.scale == Scale::log
                                      ? Tolerance{error * a.value, error}
                                      : Tolerance{error, error / std::max(std::abs(a.value), std::abs(b.value))};
      const bool is_sound = std::isfinite(bias + deviation) && tolerance.absolute >= kLeastTolerance;
      tolerances_[level].push_back(is_sound ? tolerance : Tolerance{0, 0});
    }
  }
}

bool PrecisionRule::tints(const TileRange& values) const {
  const auto first =
      std::ranges::partition_point(tinted_, [&](const auto& range) { return range.second <= values.low; });
  return first != tinted_.end() && first->first < values.high;
}

int PrecisionRule::spare_bits(const TileRange& values, Level level) const {
  // Between voxels of one sign, an interpolated value has no more relative error than they have.
  const bool has_one_sign = values.low >= 0 || values.high <= 0;
  const double largest = std::max<double>({std::abs(values.low), std::abs(values.high), kLeastTolerance});
  const TileRange reached = with_largest_errors(values);
  const size_t first = std::ranges::lower_bound(values_, reached.low) - values_.begin();
  const size_t end = std::ranges::upper_bound(values_, reached.high) - values_.begin();
  const std::vector<Tolerance>& tolerances = tolerances_[level];
  double error = kLargestError;
  for (size_t n = std::max<size_t>(first, 1) - 1; n < std::min(end, tolerances.size()); ++n)
    error = std::min(error, std::max(tolerances[n].absolute / largest, has_one_sign ? tolerances[n].relative : 0));
  return error > 0 ? std::max(std::ilogb(error) + kMantissaBits, 0) : 0;
}

}  // namespace dlvr
