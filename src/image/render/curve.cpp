#include "image/render/curve.h"

#include <algorithm>
#include <limits>

namespace dlvr {
namespace {

// Any more is as opaque, and could overflow a float.
constexpr double kMaxOpacity = 1e18;

// Gauss's two-point rule, which is exact on a linear scale. On a logarithmic one it gets this ratio at a time.
constexpr double kGaussNodes[] = {0.21132486540518713, 0.7886751345948129};
constexpr double kGaussRatio = 1.3;

constexpr double kFurthestValue = 1e39;  // No sample lies further from the centre.

void add(const MeanOptics& more, MeanOptics& sum) {
  for (int c = 0; c < 4; ++c) sum[c] += more[c];
}

MeanOptics weighted(const TransferPoint& point, double weight) {
  const double opacity = weight * point.opacity;
  return {opacity * point.colour[0], opacity * point.colour[1], opacity * point.colour[2], opacity};
}

}  // namespace

float to_float(double value) {
  constexpr double kLargest = std::numeric_limits<float>::max();
  return static_cast<float>(std::clamp(value, -kLargest, kLargest));
}

Curve::Curve(const Transfer& transfer) : points(transfer.points), logarithmic(transfer.scale == Scale::log) {
  centre = choose_centre();
  opacity_unit = choose_opacity_unit();
  for (TransferPoint& point : points) {
    point.value -= centre;
    point.opacity = std::min(point.opacity / opacity_unit, kMaxOpacity);
  }
  const size_t count = points.size();
  const auto reachable = [](double value) { return std::clamp(value, -kFurthestValue, kFurthestValue); };
  integrals_.resize(2 * count);
  for (size_t n = 1; n < count; ++n) {
    integrals_[count + n] = integral_on_slope(n, reachable(points[n - 1].value), reachable(points[n].value));
  }
  for (size_t n = count - 1; n > 0; --n) {
    integrals_[n] = integrals_[2 * n];
    add(integrals_[2 * n + 1], integrals_[n]);
  }
}

// Zero, unless measuring values from the thinnest slope resolves the whole function much better.
float Curve::choose_centre() const {
  struct Worst {
    double coarseness = 0, value = 0;
  };
  const auto worst_from = [&](double origin) {
    Worst worst;
    for_each_slope([&](const TransferPoint& a, const TransferPoint& b) {
      const double coarseness = std::abs(a.value - origin) / (b.value - a.value);
      if (coarseness > worst.coarseness) worst = {coarseness, a.value};
    });
    return worst;
  };
  const Worst plain = worst_from(0);
  const bool better = plain.coarseness > 100 && worst_from(plain.value).coarseness < plain.coarseness / 4;
  return better && std::abs(plain.value) < 1e37 ? to_float(plain.value) : 0;
}

// 1, unless all opacities are larger or all are smaller: then the nearest of them.
double Curve::choose_opacity_unit() const {
  double least = std::numeric_limits<double>::infinity(), most = 0;
  for (const TransferPoint& point : points) {
    if (point.opacity > 0) least = std::min(least, point.opacity), most = std::max(most, point.opacity);
  }
  return most > 0 ? std::clamp(1.0, least, most) : 1;
}

size_t Curve::next_point(double value) const {
  return std::ranges::upper_bound(points, value, {}, &TransferPoint::value) - points.begin();
}

bool Curve::is_clear(size_t next) const {
  return points[std::max<size_t>(next, 1) - 1].opacity == 0 && points[std::min(next, points.size() - 1)].opacity == 0;
}

double Curve::log_ratio(double from, double to) const {
  const double growth = (to - from) / (from + centre);
  return std::abs(growth) < 0.5 ? std::log1p(growth) : std::log(to + centre) - std::log(from + centre);
}

TransferPoint Curve::on_slope(size_t next, double value) const {
  const TransferPoint &a = points[std::max<size_t>(next, 1) - 1], &b = points[std::min(next, points.size() - 1)];
  TransferPoint point = a;
  point.value = value;
  if (a.value == b.value || is_clear(next)) return point;
  const double t = logarithmic ? log_ratio(a.value, value) / log_ratio(a.value, b.value)
                               : (value / 2 - a.value / 2) / (b.value / 2 - a.value / 2);
  point.opacity = a.opacity * (1 - t) + b.opacity * t;
  for (int c = 0; c < 3; ++c) point.colour[c] += t * (b.colour[c] - a.colour[c]);
  return point;
}

MeanOptics Curve::integral_on_slope(size_t next, double low, double high) const {
  MeanOptics sum{};
  if (is_clear(next)) return sum;
  for (double from = low, to = 0; from < high; from = to) {
    const double further = (from + centre) * kGaussRatio - centre;
    to = logarithmic && next % points.size() != 0 && further > from ? std::min(high, further) : high;
    for (const double node : kGaussNodes)
      add(weighted(on_slope(next, from + node * (to - from)), (to - from) / 2), sum);
  }
  return sum;
}

MeanOptics Curve::mean(double low, double high) const {
  const size_t first = next_point(low), last = next_point(high);
  if (low == high) return weighted(on_slope(first, low), 1);
  MeanOptics sum = integral_on_slope(first, low, first == last ? high : points[first].value);
  if (first != last) add(integral_on_slope(last, points[last - 1].value, high), sum);
  for (size_t from = points.size() + first + 1, end = points.size() + last; from < end; from /= 2, end /= 2) {
    if (from % 2) add(integrals_[from++], sum);
    if (end % 2) add(integrals_[--end], sum);
  }
  for (double& channel : sum) channel /= high - low;
  return sum;
}

}  // namespace dlvr
