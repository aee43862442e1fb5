#include "image/render/curve.h"

#include <algorithm>
#include <limits>

#include "image/rounding/sensitivity.h"

namespace dlvr {
namespace {

// Any more is as opaque, and its integral could overflow a double.
constexpr double kMaxOpacity = 1e250;

constexpr double kFurthestValue = 1e39;  // No sample lies further from zero.

void add(const MeanOptics& more, double weight, MeanOptics& sum) {
  for (int c = 0; c < 4; ++c) sum[c] += weight * more[c];
}

struct Moments {
  double mean, variance;
};

// Of ln(value / low), over values that run evenly from `low` to `high`.
Moments log_moments(double low, double high) {
  // Below this growth the closed form loses its digits, and the series is right to 1e-7.
  constexpr double kLeastGrowth = 0.02;
  const double g = (high - low) / low;
  if (g < kLeastGrowth) {
    return {g * (1. / 2 - g * (1. / 6 - g * (1. / 12 - g / 20))), g * g * (1. / 12 - g * (1. / 12 - g * 13 / 180))};
  }
  const double width = log_ratio(low, high), stretched = width * (high / (high - low));
  return {stretched - 1, 1 - stretched * (stretched - width)};
}

}  // namespace

float to_float(double value) {
  constexpr double kLargest = std::numeric_limits<float>::max();
  return static_cast<float>(std::clamp(value, -kLargest, kLargest));
}

Curve::Curve(const Transfer& transfer) : points(transfer.points), scale(transfer.scale) {
  const double unit = opacity_unit_of(transfer);
  for (TransferPoint& point : points) point.opacity = std::min(point.opacity / unit, kMaxOpacity);
  const size_t count = points.size();
  log_widths_.resize(count);
  integrals_.resize(2 * count);
  for (size_t n = 1; n < count; ++n) {
    if (scale == Scale::log) log_widths_[n] = log_ratio(points[n - 1].value, points[n].value);
    const double low = std::max(points[n - 1].value, -kFurthestValue), high = std::min(points[n].value, kFurthestValue);
    if (low < high) add(mean_on_slope(n, low, high), high - low, integrals_[count + n]);
  }
  for (size_t n = count - 1; n > 0; --n) {
    integrals_[n] = integrals_[2 * n];
    add(integrals_[2 * n + 1], 1, integrals_[n]);
  }
}

size_t Curve::next_point(double value) const {
  return std::ranges::upper_bound(points, value, {}, &TransferPoint::value) - points.begin();
}

double Curve::share_between(size_t next, double from, double to) const {
  if (from == to) return 0;
  if (scale == Scale::log) return log_ratio(from, to) / log_widths_[next];
  const double low = points[next - 1].value, high = points[next].value;
  return std::isfinite(high - low) ? (to - from) / (high - low) : (to / 2 - from / 2) / (high / 2 - low / 2);
}

TransferPoint Curve::on_slope(size_t next, double value) const {
  const TransferPoint &a = point_before(next), &b = point_after(next);
  TransferPoint point = a;
  point.value = value;
  if (&a == &b) return point;
  const double t = share_between(next, a.value, std::clamp(value, a.value, b.value));
  point.opacity = std::lerp(a.opacity, b.opacity, t);
  for (int c = 0; c < 3; ++c) point.colour[c] += t * (b.colour[c] - a.colour[c]);
  return point;
}

MeanOptics Curve::mean_on_slope(size_t next, double low, double high) const {
  if (is_clear(next)) return {};
  const TransferPoint &a = point_before(next), &b = point_after(next);
  // Of the share of the way from a to b.
  Moments t{};
  if (&a != &b && scale == Scale::log) {
    const Moments logs = log_moments(low, high);
    const double per_log = 1 / log_widths_[next];
    t = {share_between(next, a.value, low) + logs.mean * per_log, logs.variance * per_log * per_log};
  } else if (&a != &b) {
    const double width = share_between(next, low, high);
    t = {share_between(next, a.value, low) + width / 2, width * width / 12};
  }
  t.mean = std::min(t.mean, 1.0);
  const double rise = b.opacity - a.opacity;
  MeanOptics mean{0, 0, 0, a.opacity * (1 - t.mean) + b.opacity * t.mean};
  for (int c = 0; c < 3; ++c) {
    const double change = b.colour[c] - a.colour[c];
    mean[c] = std::clamp(mean[3] * (a.colour[c] + t.mean * change) + change * rise * t.variance, 0.0, mean[3]);
  }
  return mean;
}

MeanOptics Curve::mean(double low, size_t first, double high, size_t last) const {
  if (first == last) return mean_on_slope(first, low, high);
  const double first_end = points[first].value, last_start = points[last - 1].value;
  MeanOptics sum{};
  add(mean_on_slope(first, low, first_end), first_end - low, sum);
  add(mean_on_slope(last, last_start, high), high - last_start, sum);
  for (size_t from = points.size() + first + 1, end = points.size() + last; from < end; from /= 2, end /= 2) {
    if (from % 2) add(integrals_[from++], 1, sum);
    if (end % 2) add(integrals_[--end], 1, sum);
  }
  for (double& channel : sum) channel /= high - low;
  return sum;
}

}  // namespace dlvr
