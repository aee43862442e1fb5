// A very coarse picture, with each block as an even cloud, to learn what lies in front of and behind each block.
#pragma once

#include "score/looks.h"
#include "score/projection.h"

namespace dlvr {

// Sums over the survey's rays that meet one block. Lengths are in block edges.
struct Glimpse {
  float rays = 0, path = 0;
  float seen_path = 0;  // Weighted by the squared transmittance in front, as squared errors are.
  Float4 behind{};      // The colour behind the block's middle, weighted as seen_path is.
};

struct Survey {
  std::vector<Glimpse> glimpses;  // As Looks::shown runs.
  float pixels_per_ray = 0;
  float foreground_pixels = 0;
};

// Spreads its rays over `rect`.
Survey take_survey(const IndexBox& grid, const Projection& projection, const ScreenRect& rect, const Looks& looks,
                   const Rgb& background);

}  // namespace dlvr
