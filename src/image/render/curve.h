// A transfer function in double precision.
#pragma once

#include <vector>

#include "common/view/view.h"

namespace dlvr {

// Red, green and blue, each times opacity, and then opacity.
using MeanOptics = std::array<double, 4>;

// Values are measured from `centre`, and opacities in `opacity_unit`, so that both keep their digits as floats.
class Curve {
 public:
  explicit Curve(const Transfer& transfer);

  // The index of the first point above `value`.
  size_t next_point(double value) const;

  // The slope that ends at point `next`, carried on to `value`.
  TransferPoint on_slope(size_t next, double value) const;

  // ln(to / from), of the values before they were centred.
  double log_ratio(double from, double to) const;

  // Over values that run evenly from `low` to `high`. Its cost grows with the logarithm of the points between them.
  MeanOptics mean(double low, double high) const;

  // Calls visit(a, b) for each pair of neighbouring points with an opacity between them.
  template <class Visit>
  void for_each_slope(Visit visit) const {
    for (size_t n = 1; n < points.size(); ++n) {
      if (!is_clear(n)) visit(points[n - 1], points[n]);
    }
  }

  std::vector<TransferPoint> points;
  bool logarithmic;
  float centre = 0;
  double opacity_unit = 1;

 private:
  bool is_clear(size_t next) const;
  float choose_centre() const;
  double choose_opacity_unit() const;
  MeanOptics integral_on_slope(size_t next, double low, double high) const;

  // A binary tree of sums, whose leaf points.size() + n is the integral over the slope that ends at point n. Running
  // sums would lose a faint slope's digits behind a dense one.
  std::vector<MeanOptics> integrals_;
};

// The nearest finite float.
float to_float(double value);

}  // namespace dlvr
