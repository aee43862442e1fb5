// What coarsening does to a block's light under a transfer function, from any side.
#pragma once

#include "image/score/palette.h"

namespace dlvr {

// How optical depth varies from ray to ray, for rays one block edge long.
struct Clumps {
  float mean_depth = 0, variance = 0;
  ByBand excess_depth;  // Over the mean, of the rays that reach each band.
};

Clumps find_clumps(const Summary& summary, const BandOptics& optics, float mean_depth);

// The share of a change in each band's light that is left by what else its rays meet in the block.
ByBand dimming_of(const BandOptics& optics, const Clumps& clumps);

// The squared colour error that coarsening causes, for each block edge of ray. More opacity both adds light and hides
// what lies behind, so the error depends on the colour there.
struct LevelErrors {
  // At levels 1 and 2: the mean products of the errors in red, green, blue and opacity with the error in opacity.
  std::array<Float4, 2> hiding{};
  std::array<float, 2> light{};  // In front of black, summed over the channels.
  float growth_to_level_3 = 0;
  float of_neighbours = 0;  // The summed `light` at level 2 of the blocks that share a face with this one.
  Float4 drift{};           // The mean error at level 2, in red, green, blue and opacity.

  // Lanes run by level. `heading` is the sum of heading() along the rays that meet the block, as the picture sees it.
  Float4 in_front_of(Float4 colour, Float4 heading) const;

  // Which way the block drifts, whatever by how much: a plan gives its blocks about equal errors.
  Float4 heading() const;
};

// What a change in light and opacity does to a pixel, in front of this colour.
inline Float4 change_in_front_of(Float4 change, Float4 colour) { return change - change[3] * colour; }

// Estimates the errors of blocks of one size.
class ErrorModel {
 public:
  explicit ErrorModel(int block_edge_voxels);

  // Leaves `of_neighbours` at 0.
  LevelErrors errors_of(const Summary& summary, const BandOptics& optics, const Clumps& clumps) const;

 private:
  float gain_;
};

}  // namespace dlvr
