// Predicts the effort that the ray caster will count.
#pragma once

#include "score/lanes.h"
#include "score/palette.h"
#include "score/projection.h"

namespace dlvr {

// How much of a block has opacity, and so cannot be skipped.
struct Fullness {
  float of_volume = 1;
  std::array<float, kLevels> of_cells{1, 1, 1, 1};  // By level.
};

Fullness fullness_of(const Summary& summary, const Palette& palette);

// How holders will draw a view's blocks.
struct SceneLayout {
  // `unclipped` are the blocks that the clip box leaves. With gaps in the transfer function, some are left out.
  SceneLayout(const Geometry& geometry, const IndexBox& unclipped, bool has_gaps);

  // By level.
  Float4 steps_per_edge{};
  Float4 aims_per_block{}, starts_per_block{};  // The shares of blocks for which a ray is aimed anew, and starts anew.
};

// By level.
std::array<float, kLevels> predict_effort(const Footprint& footprint, const Fullness& fullness,
                                          const SceneLayout& layout);

}  // namespace dlvr
