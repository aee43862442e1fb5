#pragma once

#include <vector>

#include "common/view/view.h"
#include "image/score/lanes.h"
#include "image/score/summary.h"

namespace dlvr {

struct Interval {
  double low, high;
};

// A transfer function's means over each band of a block's values.
struct BandOptics {
  std::array<Float4, kBands> light;  // Red, green and blue, each times the opacity; then the opacity. Per block edge.
  ByBand opacity;
  ByBand ripple;  // The opacity's variance within the band, over its squared mean.
  ByBand width;   // As a share of the block's range.
  ByBand share;   // Of the block's volume.
  ByBand slopes;  // How many of the transfer function's slopes with an opacity start in it.
};

// As BandOptics::light, of one value. `block_length` is a block's edge in the dataset's units.
Float4 light_at(const Transfer& transfer, double value, double block_length);

// A transfer function, ready to be averaged over bands.
class Palette {
 public:
  Palette(const Transfer& transfer, double block_length);

  // Whether the opacity is zero from `low` to `high`. Exact.
  bool is_clear(double low, double high) const;

  // The widest few ranges of values that have no opacity.
  const std::vector<Interval>& gaps() const { return gaps_; }

  BandOptics over_bands(const Summary& summary) const;

 private:
  // The four of BandOptics::light, and the squared opacity.
  using Moments = std::array<double, 5>;
  struct Bin {
    double start;
    Moments mean, integral;  // The integral runs up to `start`.
    float slopes_before = 0;
    Moments integral_to(double value) const;
  };

  double place_of(double value) const;
  double value_at(double place) const;
  const Bin& bin_of(double value) const;

  Scale scale_;
  double first_, last_, first_place_, bins_per_place_;
  std::vector<Bin> bins_;         // The first and the last reach on for ever.
  std::vector<Interval> shaded_;  // The open intervals that have opacity, rising.
  std::vector<Interval> gaps_;
};

}  // namespace dlvr
