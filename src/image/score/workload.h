// Predicts the effort that the ray caster will count.
#pragma once

#include "image/score/lanes.h"
#include "image/score/palette.h"
#include "image/score/projection.h"

namespace dlvr {

// How a block's volume and cells lie about one value. Lanes run by level.
struct Split {
  float share_below = 0;
  Float4 straddling{};
};

Split split_at(const Summary& summary, double value);

// How much of a block has opacity, and so cannot be skipped.
struct Fullness {
  float of_volume = 1;
  std::array<float, kLevels> of_cells{1, 1, 1, 1};  // By level.
  // By level: how many slopes of the transfer function start within a cell's range of values, on average.
  std::array<float, kLevels> slopes_per_cell{};
  float hits = 0;  // How many surfaces a ray meets in a block's edge.

  // Of a part of the block that has this many times its usual structure.
  Fullness times(float factor) const;
};

Fullness fullness_of(const Summary& summary, const Palette& palette, const BandOptics& optics);

// The blocks along the edge of a scene that holders draw a level in.
int scene_edge(int block, Level level);

// How holders will draw a view's blocks.
struct SceneLayout {
  // `unclipped` are the blocks that the clip box leaves. With gaps in the transfer function, some are left out.
  // The leaves of a tree with splits have no regions.
  SceneLayout(const Geometry& geometry, const IndexBox& unclipped, bool has_gaps, bool has_regions = true);

  int block_edge;
  bool has_surfaces = false, has_opaque_surface = false;
  float effort_of_colour = 0;  // For each step with an opacity.
  // By level.
  Float4 steps_per_edge{};
  Float4 aims_per_block{}, starts_per_block{};  // The shares of blocks for which a ray is aimed anew, and starts anew.
};

// The share of a block's or a part's level-0 tiles that rays meet, and that are not clear.
float predict_seen(const Footprint& footprint, const Fullness& fullness, int block_edge, bool is_part);

// By level. `exact_share` is the chance that the block is drawn in double precision.
std::array<float, kLevels> predict_effort(const Footprint& footprint, const Fullness& fullness, Float4 exact_share,
                                          const SceneLayout& layout);

}  // namespace dlvr
