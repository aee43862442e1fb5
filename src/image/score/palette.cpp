#include "image/score/palette.h"

#include <algorithm>
#include <bit>
#include <cfloat>

namespace dlvr {
namespace {

constexpr int kInnerBins = 1024;
constexpr size_t kMostGaps = 8;
constexpr float kMostRipple = 1e4;
constexpr float kMostDepthPerBlock = 1e6;  // Far past opaque, and small enough to be squared in a float.

TransferPoint point_at(const Transfer& transfer, double value) {
  const auto next = std::ranges::upper_bound(transfer.points, value, {}, &TransferPoint::value);
  if (next == transfer.points.begin()) return *next;
  const TransferPoint& a = next[-1];
  if (next == transfer.points.end()) return a;
  const auto axis = [&](double v) { return transfer.scale == Scale::log ? std::log(v) : v / 2; };
  const double width = axis(next->value) - axis(a.value), part = width > 0 ? (axis(value) - axis(a.value)) / width : 0;
  TransferPoint point{value, {}, std::lerp(a.opacity, next->opacity, part)};
  for (int n = 0; n < 3; ++n) point.colour[n] = std::lerp(a.colour[n], next->colour[n], part);
  return point;
}

std::array<double, 5> moments_at(const Transfer& transfer, double value, double block_length) {
  const auto [_, colour, opacity] = point_at(transfer, value);
  const double depth = std::min<double>(opacity * block_length / transfer.unit_length, kMostDepthPerBlock);
  return {depth * colour[0], depth * colour[1], depth * colour[2], depth, depth * depth};
}

// By the midpoint rule, cut at the transfer function's points so that the thinnest layer counts.
std::array<double, 5> mean_moments(const Transfer& transfer, double low, double high, double block_length) {
  if (high <= low) return moments_at(transfer, low, block_length);
  std::array<double, 5> mean{};
  auto next = std::ranges::upper_bound(transfer.points, low, {}, &TransferPoint::value);
  for (double from = low; from < high;) {
    const double to = next == transfer.points.end() ? high : std::min(high, next++->value);
    const auto moments = moments_at(transfer, (from + to) / 2, block_length);
    for (size_t n = 0; n < mean.size(); ++n) mean[n] += moments[n] * (to - from) / (high - low);
    from = to;
  }
  return mean;
}

std::vector<Interval> shaded_intervals(const std::vector<TransferPoint>& points) {
  std::vector<Interval> intervals;
  for (size_t n = 0; n < points.size(); ++n) {
    if (points[n].opacity == 0) continue;
    intervals.emplace_back(n > 0 ? points[n - 1].value : -HUGE_VAL,
                           n + 1 < points.size() ? points[n + 1].value : HUGE_VAL);
  }
  return intervals;
}

std::vector<Interval> widest_gaps(const std::vector<Interval>& shaded, Scale scale) {
  std::vector<Interval> gaps;
  double low = -HUGE_VAL;
  for (const Interval& interval : shaded) {
    if (interval.low > low) gaps.push_back({low, interval.low});
    low = interval.high;
  }
  if (low < HUGE_VAL) gaps.push_back({low, HUGE_VAL});
  std::ranges::stable_sort(gaps, std::greater(), [&](const Interval& gap) {
    return scale == Scale::log && gap.low > 0 ? gap.high / gap.low : gap.high - gap.low;
  });
  gaps.resize(std::min(gaps.size(), kMostGaps));
  return gaps;
}

double within_floats(double value) { return std::clamp<double>(value, -FLT_MAX, FLT_MAX); }

Float4 light_of(const std::array<double, 5>& moments) {
  return Float4{static_cast<float>(moments[0]), static_cast<float>(moments[1]), static_cast<float>(moments[2]),
                static_cast<float>(moments[3])};
}

}  // namespace

Float4 light_at(const Transfer& transfer, double value, double block_length) {
  return light_of(moments_at(transfer, value, block_length));
}

Palette::Palette(const Transfer& transfer, double block_length)
    : scale_(transfer.scale),
      first_(within_floats(transfer.points.front().value)),
      last_(within_floats(transfer.points.back().value)),
      first_place_(place_of(first_)),
      bins_per_place_(kInnerBins / std::max(place_of(last_) - first_place_, 1e-100)),
      shaded_(shaded_intervals(transfer.points)),
      gaps_(widest_gaps(shaded_, scale_)) {
  bins_.reserve(kInnerBins + 2);
  bins_.push_back({first_, moments_at(transfer, first_, block_length), {}});
  Moments integral{};
  double start = first_;
  for (int bin = 1; bin <= kInnerBins; ++bin) {
    const double end = std::clamp(value_at(first_place_ + bin / bins_per_place_), start, last_);
    bins_.push_back({start, mean_moments(transfer, start, end, block_length), integral});
    for (size_t n = 0; n < integral.size(); ++n) integral[n] += bins_.back().mean[n] * (end - start);
    start = end;
  }
  bins_.push_back({last_, moments_at(transfer, last_, block_length), integral});

  float slopes = 0;
  auto point = transfer.points.begin();
  for (Bin& bin : bins_) {
    for (; point + 1 < transfer.points.end() && point->value < bin.start; ++point) {
      slopes += point->opacity > 0 || point[1].opacity > 0;
    }
    bin.slopes_before = slopes;
  }
}

// A double's bits stand in for its logarithm.
double Palette::place_of(double value) const {
  return scale_ == Scale::log ? static_cast<double>(std::bit_cast<int64_t>(value)) : value;
}

double Palette::value_at(double place) const {
  return scale_ == Scale::log ? std::bit_cast<double>(static_cast<int64_t>(place)) : place;
}

const Palette::Bin& Palette::bin_of(double value) const {
  const double bin = 1 + (place_of(value) - first_place_) * bins_per_place_;
  return bins_[static_cast<int>(std::clamp<double>(bin, 0, kInnerBins + 1))];
}

Palette::Moments Palette::Bin::integral_to(double value) const {
  Moments sum;
  for (size_t n = 0; n < sum.size(); ++n) sum[n] = integral[n] + mean[n] * (value - start);
  return sum;
}

bool Palette::is_clear(double low, double high) const {
  const auto next = std::ranges::upper_bound(shaded_, low, {}, &Interval::high);
  return next == shaded_.end() || next->low >= high;
}

BandOptics Palette::over_bands(const Summary& summary) const {
  const auto edges = band_edges(summary);
  std::array<const Bin*, kBands + 1> bins;
  std::ranges::transform(edges, bins.begin(), [&](double edge) { return &bin_of(edge); });
  std::array<double, kBands> per_width;
  BandOptics optics;
  const double per_range = 1 / (edges[kBands] - edges[0] + DBL_MIN);
  for (int band = 0; band < kBands; ++band) {
    per_width[band] = 1 / (edges[band + 1] - edges[band] + DBL_MIN);
    optics.width[band] = (edges[band + 1] - edges[band]) * per_range;
    optics.share[band] = from_log_byte(summary.share[band]);
    optics.slopes[band] = bins[band + 1]->slopes_before - bins[band]->slopes_before;
  }

  ByBand squares;
  Moments below = bins[0]->integral_to(edges[0]);
  for (int band = 0; band < kBands; ++band) {
    const Moments above = bins[band + 1]->integral_to(edges[band + 1]);
    Moments mean = bins[band]->mean;
    if (bins[band + 1] != bins[band]) {
      for (size_t n = 0; n < mean.size(); ++n) mean[n] = (above[n] - below[n]) * per_width[band];
    }
    below = above;
    optics.light[band] = smaller(larger(light_of(mean), Float4{}), Float4{} + kMostDepthPerBlock);
    optics.opacity[band] = optics.light[band][3];
    squares[band] = mean[4];
  }
  for (int band = 0; band < kBands; ++band) {
    const float opacity = optics.opacity[band];
    optics.ripple[band] = std::clamp(squares[band] / (opacity * opacity + 1e-20f) - 1, 0.0f, kMostRipple);
  }
  return optics;
}

}  // namespace dlvr
