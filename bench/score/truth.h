// What the score tries to predict, measured with the ray caster.
#pragma once

#include <vector>

#include "render/caster.h"
#include "score/ranking.h"
#include "source/source.h"

namespace dlvr {

struct LoadedVolume {
  LoadedVolume(const VolumeSource& source, int block, int threads);

  Geometry geometry;
  int threads;
  std::vector<Summary> summaries;
  std::vector<std::array<std::shared_ptr<const Brick>, kLevels>> bricks;
  double summarize_ms = 0;  // For one block, on average.
};

// The ranking with each block's true error (with all the others at level 0), effort and pixels in place of the
// predicted ones. The order stays.
Ranking measure_blocks(const LoadedVolume& volume, const View& view, Ranking ranking);

// Red, green and blue of each pixel, in 8-bit levels.
using Picture = std::vector<std::array<float, 3>>;

// `levels` runs by block id.
Picture draw_picture(const LoadedVolume& volume, const View& view, const std::vector<Level>& levels);

// Over the foreground, for a black background.
double mean_squared_error(const Picture& picture, const Picture& finest);

}  // namespace dlvr
