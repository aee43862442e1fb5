// What the score tries to predict, measured with the ray caster.
#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "image/render/caster.h"
#include "image/score/ranking.h"
#include "plans.h"
#include "tools/source/source.h"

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

// Of drawing all the listed blocks at one level, in the scenes that holders get: regions, or at level 0 small cubes.
double measure_effort(const LoadedVolume& volume, const View& view, const Ranking& listed, Level level);

// Red, green and blue of each pixel, in 8-bit levels.
using Picture = std::vector<std::array<float, 3>>;

Picture draw_picture(const LoadedVolume& volume, const View& view, const Ranking& ranking, const Cuts& cuts);

// The same for a view of fewer rays, enlarged to its pixels. Its pixels run row by row.
Picture draw_enlarged(const LoadedVolume& volume, const View& view, const Ranking& ranking, const Cuts& cuts);

// Over the foreground, for a black background.
double mean_squared_error(const Picture& picture, const Picture& finest);

// In dB, capped at 48 as a frame's quality is.
inline double psnr(double squared_error) { return std::min(48.0, 10 * std::log10(255 * 255 / squared_error)); }
inline double error_at_psnr(double db) { return 255 * 255 * std::pow(10, -db / 10); }

}  // namespace dlvr
