// Predicts the effort that the ray caster will count.
#pragma once

#include "score/palette.h"
#include "score/projection.h"

namespace dlvr {

// How much of a block has opacity, and so cannot be skipped.
struct Fullness {
  float of_volume = 1;
  std::array<float, kLevels> of_cells{1, 1, 1, 1};  // By level.
};

Fullness fullness_of(const Summary& summary, const Palette& palette);

// By level. `steps_per_edge` is for level 0.
std::array<float, kLevels> predict_effort(const Footprint& footprint, const Fullness& fullness, float steps_per_edge);

}  // namespace dlvr
