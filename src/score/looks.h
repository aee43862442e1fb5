// How a block looks under a transfer function, from any side.
#pragma once

#include "score/palette.h"

namespace dlvr {

// The squared colour error that one level causes, for each block edge of ray. More opacity both adds light and hides
// what lies behind, so it depends on the colour there.
struct LevelError {
  float light = 0;  // In front of black, summed over the channels.
  Float4 hiding{};  // The mean products of the errors in red, green, blue and opacity with the error in opacity.

  float in_front_of(Float4 colour) const;
};

struct Look {
  bool shows = false;  // Whether it can add anything at level 0. If not, the rest is zero.
  Float4 colour{};
  // For each block edge of ray: the optical depth that gives the mean of the transmittance, and of its square.
  float depth = 0, depth_of_square = 0;
  float covered = 0;                           // The share of rays that it tints.
  float shaded = 0;                            // The share of its volume that has opacity.
  std::array<LevelError, kCoarsest> errors{};  // Of levels 1 to 3.
};

Look look_of(const Summary& summary, const Palette& palette);

}  // namespace dlvr
