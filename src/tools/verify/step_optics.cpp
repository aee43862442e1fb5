#include "tools/verify/step_optics.h"

#include <algorithm>

namespace dlvr {
namespace {

// Under a log scale, values this close in ratio make the quadrature exact to about 1e-8.
constexpr double kSmoothRatio = 1.25;

// A weighted sum of samples of the transfer function. The colour is not yet divided by the opacity.
class OpticsSum {
 public:
  explicit OpticsSum(const Transfer& transfer) : transfer_(transfer) {}

  // Segment n holds the values from point n - 1 up to point n. The first and last are unbounded, and constant.
  size_t segment_of(double value) const {
    return std::ranges::upper_bound(transfer_.points, value, {}, &TransferPoint::value) - transfer_.points.begin();
  }

  void add_value(size_t segment, double value, double weight) {
    const TransferPoint &low = lower_point(segment), &high = upper_point(segment);
    const double along = &low == &high ? 0 : fraction(low.value, high.value, value);
    const double opacity = weight * std::lerp(low.opacity, high.opacity, along);
    sum_.opacity += opacity;
    for (int c = 0; c < 3; ++c) sum_.colour[c] += opacity * std::lerp(low.colour[c], high.colour[c], along);
  }

  Rgb colour_of(double value) const {
    const TransferPoint &low = lower_point(segment_of(value)), &high = upper_point(segment_of(value));
    const double along = &low == &high ? 0 : fraction(low.value, high.value, value);
    Rgb colour{};
    for (int c = 0; c < 3; ++c) colour[c] = std::lerp(low.colour[c], high.colour[c], along);
    return colour;
  }

  // Adds the integral over values that lie in one segment, divided by `span`.
  void add_range(size_t segment, double from, double to, double span) {
    const TransferPoint &low = lower_point(segment), &high = upper_point(segment);
    if (low.opacity == 0 && high.opacity == 0) return;
    const bool curved = transfer_.scale == Scale::log && &low != &high;
    while (from < to) {
      const double end = curved ? std::min(to, std::nextafter(from * kSmoothRatio, to)) : to;
      add_gauss_nodes(segment, (from + end) / 2, (end - from) / 2, (end - from) / span);
      from = end;
    }
  }

  StepOptics mean() const {
    if (sum_.opacity <= 0) return {};
    return {sum_.opacity,
            {sum_.colour[0] / sum_.opacity, sum_.colour[1] / sum_.opacity, sum_.colour[2] / sum_.opacity}};
  }

 private:
  const TransferPoint& lower_point(size_t segment) const { return transfer_.points[std::max<size_t>(segment, 1) - 1]; }
  const TransferPoint& upper_point(size_t segment) const {
    return transfer_.points[std::min(segment, transfer_.points.size() - 1)];
  }

  double fraction(double low, double high, double value) const {
    // Points may lie further apart than a double can say.
    if (transfer_.scale == Scale::linear) {
      return std::isfinite(high - low) ? (value - low) / (high - low) : (value / 2 - low / 2) / (high / 2 - low / 2);
    }
    if (std::isfinite(high / low)) return std::log1p((value - low) / low) / std::log1p((high - low) / low);
    return (std::log(value) - std::log(low)) / (std::log(high) - std::log(low));
  }

  // Three-point Gauss-Legendre quadrature, which is exact under a linear scale.
  void add_gauss_nodes(size_t segment, double middle, double radius, double weight) {
    const double reach = radius * std::sqrt(0.6);
    add_value(segment, middle - reach, weight * 5 / 18);
    add_value(segment, middle, weight * 8 / 18);
    add_value(segment, middle + reach, weight * 5 / 18);
  }

  const Transfer& transfer_;
  StepOptics sum_;
};

}  // namespace

StepOptics step_optics(const Transfer& transfer, double front_value, double back_value) {
  const auto [lowest, highest] = std::minmax(front_value, back_value);
  OpticsSum sum(transfer);
  size_t segment = sum.segment_of(lowest);
  if (lowest == highest) sum.add_value(segment, lowest, 1);
  for (double from = lowest; from < highest; ++segment) {
    const double to = segment < transfer.points.size() ? std::min(highest, transfer.points[segment].value) : highest;
    sum.add_range(segment, from, to, highest - lowest);
    from = to;
  }
  return sum.mean();
}

Rgb colour_of(const Transfer& transfer, double value) { return OpticsSum(transfer).colour_of(value); }

}  // namespace dlvr
