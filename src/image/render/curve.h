// A transfer function in double precision.
#pragma once

#include <vector>

#include "common/view/view.h"

namespace dlvr {

// Red, green and blue, each times opacity, and then opacity.
using MeanOptics = std::array<double, 4>;

// Opacities are in the unit of opacity_unit_of(), so that they keep their digits as floats. Stretch n holds the values
// from point n - 1 up to point n. The first and the last are endless.
class Curve {
 public:
  explicit Curve(const Transfer& transfer);

  // The index of the first point above `value`, which is that of its stretch.
  size_t next_point(double value) const;
  size_t next_point(double value, size_t guess) const {
    const bool holds =
        (guess == 0 || points[guess - 1].value <= value) && (guess == points.size() || value < points[guess].value);
    return holds ? guess : next_point(value);
  }

  // The points at a stretch's ends. An endless one has the same point at both.
  const TransferPoint& point_before(size_t next) const { return points[next > 0 ? next - 1 : 0]; }
  const TransferPoint& point_after(size_t next) const { return points[next < points.size() ? next : next - 1]; }

  bool is_clear(size_t next) const { return point_before(next).opacity == 0 && point_after(next).opacity == 0; }

  // Stretch `next` at `value`, or at its end that is nearest to that.
  TransferPoint on_slope(size_t next, double value) const;

  Rgb colour_at(double value) const { return on_slope(next_point(value), value).colour; }

  // Over values that run evenly from `low`, in stretch `first`, to `high`, in stretch `last`. Its cost grows with the
  // logarithm of the points between them.
  MeanOptics mean(double low, size_t first, double high, size_t last) const;

  std::vector<TransferPoint> points;
  Scale scale;

 private:
  // The share of a slope's width that lies between two values.
  double share_between(size_t next, double from, double to) const;
  MeanOptics mean_on_slope(size_t next, double low, double high) const;

  std::vector<double> log_widths_;  // Of the slopes, if the scale is logarithmic.
  // A binary tree of sums, whose leaf points.size() + n is the integral over stretch n. Running sums would lose a faint
  // slope's digits behind a dense one.
  std::vector<MeanOptics> integrals_;
};

// The nearest finite float.
float to_float(double value);

}  // namespace dlvr
