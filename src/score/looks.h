// How a block looks under a transfer function, from any side.
#pragma once

#include <span>

#include "score/workload.h"

namespace dlvr {

// The squared colour error that levels 1 and 2 cause, for each block edge of ray. More opacity both adds light and
// hides what lies behind, so the error depends on the colour there.
struct LevelErrors {
  // The mean products of the errors in red, green, blue and opacity with the error in opacity.
  std::array<Float4, 2> hiding{};
  std::array<float, 2> light{};  // In front of black, summed over the channels.
  float growth_to_level_3 = 0;

  // By level.
  std::array<float, kLevels> in_front_of(Float4 colour) const;
};

// Where in a block its opacity lies. Lanes run by the kind of patch.
struct Patchiness {
  Float4 depth_of_square{};  // As in Cloud.
  Float4 error_weight{};
  PatchMap map;
};

// What the survey reads at every step. Kept apart from the rest, so that a timestep's fit the processor's cache.
struct Cloud {
  Float4 colour{};
  // For each block edge of ray: the optical depth that gives the mean of the transmittance, and of its square.
  float depth = 0, depth_of_square = 0;
  float covered = 0;       // The share of rays that it tints.
  bool is_patchy = false;  // If not, Look::patchiness is unset.
};

struct Look {
  Fullness fullness;
  LevelErrors errors;
  Patchiness patchiness;
};

// The looks of the blocks that can add anything at level 0.
struct Looks {
  Looks(std::span<const Summary> summaries, const Palette& palette);

  static constexpr int32_t kClear = -1;
  std::vector<int32_t> index_of_block;  // Into `clouds` and `shown`, or kClear.
  std::vector<Cloud> clouds;
  std::vector<Look> shown;
};

}  // namespace dlvr
