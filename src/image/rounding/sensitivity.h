// How much a transfer function makes of a small error in a sample. journal/error-budget.md has the whole rule.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "common/view/view.h"

namespace dlvr {

// What rounding may add to a pixel in any one way, as a share of its full scale: a quarter of an 8-bit level.
constexpr double kMostRoundingError = 1e-3;

// The share of a number by which its nearest float can miss it.
constexpr double kFloatRounding = 0x1p-24;

// The vector kernel counts opacities in this unit: 1, unless all are larger or all are smaller, and then the nearest.
double opacity_unit_of(const Transfer& transfer);

// The vector kernel measures values from this one, so that an offset costs none of their digits. It is zero unless all
// the points beside any opacity lie within a factor of two. Then taking it off is exact for every float near them.
float centre_of(const Transfer& transfer);

// ln(to / from), for any two positive doubles.
double log_ratio(double from, double to);

// Whether the vector kernel can do its arithmetic between two neighbouring points, with no overflow or underflow. Their
// opacities are in that unit. For the values before the first point or after the last, give that point twice.
bool fits_floats(const TransferPoint& a, const TransferPoint& b, Scale scale);

// The values that the kernel's samples can have, among voxels from `low` to `high`.
std::pair<double, double> with_overshoot(double low, double high);

// The most by which neighbouring voxels differ: in itself, and as a share of the smaller one's size. The share is
// infinite if they may differ in sign.
struct Steepness {
  float difference = 0, share = 0;
};

// The worst that holds among some values. Opacities are optical depths per unit of the dataset's length.
struct Sensitivity {
  // It is infinite where floats cannot hold the values or the function, or cannot tell its colours apart.
  double opacity = 0;
  // How fast opacity times colour changes with the value, and that times the value's size.
  double slope = 0, relative_slope = 0;
  // The opacity that comes or goes when a sample is rounded to a float, at a slope that is too thin to have a Foot.
  double drift = 0;

  // A bound on how fast a step's opacity times colour changes, as a sample moves from one voxel to its neighbour.
  double change_between(double a, double b) const {
    // On a step that reaches down to smaller values, steeper slopes there count for less.
    const double least_size = (a > 0) == (b > 0) ? std::min(std::abs(a), std::abs(b)) : 0;
    return std::abs(b - a) * (slope * least_size > relative_slope ? relative_slope / least_size : slope);
  }
  // The same for any two such neighbours.
  double change_at(const Steepness& most) const {
    return slope == 0 ? 0 : std::min(slope * most.difference, relative_slope * most.share);
  }
};

// Around the faint end of a slope, rounding a sample changes its opacity by more than a small share. That adds up if a
// ray lingers there, which few do.
struct Foot {
  float low = 0, high = 0;  // The values between these, measured from centre_of().
  float drift = 0;          // The opacity that comes or goes, in the kernel's unit.
};

// Immutable.
class SensitivityTable {
 public:
  explicit SensitivityTable(const Transfer& transfer);

  // Of samples among voxels from `low` to `high`. All zero if there are none, or if no rounding can tint them.
  Sensitivity over(double low, double high) const;
  // Those among the same samples that could spoil a ray of this length.
  std::vector<Foot> feet_among(double low, double high, double longest_ray) const;

  // Optical depth per unit of the dataset's length, at an opacity of opacity_unit_of().
  double depth_per_length() const { return depth_per_length_; }

 private:
  std::vector<double> values_;  // Of the points.
  bool logarithmic_;
  double depth_per_length_, centre_;
  std::vector<Foot> feet_;
  // A binary tree of maxima. Leaf n is the stretch that ends at point n.
  std::vector<Sensitivity> tree_;
};

}  // namespace dlvr
