// The definition of a frame with fewer rays than pixels, followed plainly. It shares no code with the compositor.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "common/view/view.h"

namespace dlvr {

// A column and a row, of pixels or of rays.
struct Spot {
  int x = 0, y = 0;
};

struct WeightedRay {
  Spot ray;
  double weight = 0;
};

// The rays that the Catmull-Rom filter makes a pixel of. If there are as many rays as pixels, that is its own alone.
std::vector<WeightedRay> rays_of_pixel(Spot pixel, Size pixels, Size rays);

// Where a ray lies, in the reference's coordinates of pixels.
std::array<double, 2> place_of_ray(Spot ray, Size pixels, Size rays);

// A pixel in 0..255 and not rounded, from `colour_of(ray)` in the same range.
template <class ColourOf>
Rgb enlarged_pixel(Spot pixel, Size pixels, Size rays, const ColourOf& colour_of) {
  Rgb sum{};
  for (const auto& [ray, weight] : rays_of_pixel(pixel, pixels, rays)) {
    const auto colour = colour_of(ray);
    for (int c = 0; c < 3; ++c) sum[c] += weight * colour[c];
  }
  for (double& channel : sum) channel = std::clamp(channel, 0.0, 255.0);
  return sum;
}

}  // namespace dlvr
