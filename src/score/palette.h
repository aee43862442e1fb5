#pragma once

#include <vector>

#include "picture/view.h"
#include "score/lanes.h"
#include "score/summary.h"

namespace dlvr {

// A transfer function's means over one band of values.
struct BandOptics {
  Float4 light;  // Red, green and blue, each times the opacity; then the opacity. All per block edge.
  float ripple;  // The opacity's variance within the band.
  float shaded;  // The share of the band whose opacity is not zero.
};

// A transfer function, ready to be averaged over bands.
class Palette {
 public:
  // `block_length` is a block's edge in the dataset's units.
  Palette(const Transfer& transfer, double block_length);

  // Whether the opacity is zero from `low` to `high`. Exact.
  bool is_clear(double low, double high) const;

  std::array<BandOptics, kBands> over_bands(const Summary& summary) const;

 private:
  // The four of BandOptics::light, the squared opacity, and 1 where there is opacity.
  using Moments = std::array<double, 6>;
  struct Bin {
    double start;
    Moments mean, integral;  // The integral runs up to `start`.
  };

  double place_of(double value) const;
  double value_at(double place) const;
  const Bin& bin_of(double value) const;

  Scale scale_;
  double first_, last_, first_place_, bins_per_place_;
  std::vector<Bin> bins_;                          // The first and the last reach on for ever.
  std::vector<std::pair<double, double>> shaded_;  // The open intervals that have opacity, rising.
};

}  // namespace dlvr
