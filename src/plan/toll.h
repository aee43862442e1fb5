// What other frames lose, in mean squared error, if one takes a share of the holders or of the link.
#pragma once

#include <algorithm>
#include <array>

namespace dlvr {

// How full something is that all frames share, as a share of what it can do in this frame's time.
struct Pressure {
  double now = 0, usually = 0;
  double burst = 0;   // What the floors of a few more frames would add.
  double unfelt = 0;  // Lasting pressure up to this harms nobody, and nor does a burst up to twice this.
  double size = 1;    // What it can do in this frame's time: effort, or bytes.
};

class Toll {
 public:
  // See Market.
  Toll(const Pressure& pressure, double steepness, double company);

  // Of all of it, at the rate at which this share's last bit is paid.
  double price(double share) const { return prices_[step_of(share)]; }
  double of(double share) const {
    const int n = step_of(share);
    return sums_[n] + prices_[n] * (share - static_cast<double>(n) / kSteps);
  }

 private:
  static constexpr int kSteps = 128;
  static int step_of(double share) { return std::clamp<double>(share * kSteps, 0, kSteps - 1); }

  std::array<double, kSteps> prices_{}, sums_{};
};

}  // namespace dlvr
