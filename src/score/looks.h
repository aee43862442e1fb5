// How a block looks under a transfer function, from any side.
#pragma once

#include "score/workload.h"

namespace dlvr {

// The squared colour error that one level causes, for each block edge of ray. More opacity both adds light and hides
// what lies behind, so it depends on the colour there.
struct LevelError {
  float light = 0;  // In front of black, summed over the channels.
  Float4 hiding{};  // The mean products of the errors in red, green, blue and opacity with the error in opacity.

  float in_front_of(Float4 colour) const;
};

struct Look {
  bool shows = false;  // Whether it can add anything at level 0. If not, the rest means nothing.
  Float4 colour{};
  // For each block edge of ray: the optical depth that gives the mean of the transmittance, and of its square.
  float depth = 0, depth_of_square = 0;
  float covered = 0;  // The share of rays that it tints.
  Fullness fullness;
  std::array<LevelError, 2> errors{};  // Of levels 1 and 2.
  float growth_to_level_3 = 0;
};

Look look_of(const Summary& summary, const Palette& palette);

}  // namespace dlvr
