// A very coarse picture, with each block as an even cloud, to learn what lies in front of and behind each block.
#pragma once

#include "image/score/walker.h"

namespace dlvr {

// Sums over the survey's rays that meet one block or part. Lengths are in block edges.
struct SurveySums {
  float rays = 0, path = 0;
  float weight = 0;       // The path, weighted by where the block's error lies.
  float seen_weight = 0;  // That times the squared transmittance in front, as squared errors are.
  Float4 behind{};        // The colour behind the block's middle, weighted as seen_weight is.
  Float4 heading{};       // The sum of the headings along the whole ray, weighted by the path.
};

struct Survey {
  std::vector<SurveySums> sums;  // As Looks::shown runs, and then eight for each block that is listed in parts.
  float pixels_per_ray = 0;
  float foreground_pixels = 0;
};

// Spreads its rays over `rect`. It takes the background to be black, since scores must not depend on it.
Survey take_survey(const BlockTree& tree, const Projection& projection, const PixelRect& rect, const Looks& looks,
                   const PartedBlocks& parted);

}  // namespace dlvr
