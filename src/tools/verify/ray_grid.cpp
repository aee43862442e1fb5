#include "tools/verify/ray_grid.h"

#include <cmath>

namespace dlvr {
namespace {

// The centre of cell `index` of `from`, counted in cells of `to` over the same length.
double rescaled(int index, int from, int to) { return (index + 0.5) * to / from - 0.5; }

// The cubic between the middle two of four rays, whose slope at each is that of the line through its neighbours.
std::array<std::pair<int, double>, 4> spline_at(int pixel, int pixels, int rays) {
  const double place = rescaled(pixel, pixels, rays), t = place - std::floor(place);
  const double end = t * t * (3 - 2 * t), start_slope = t * (1 - t) * (1 - t), end_slope = t * t * (t - 1);
  const auto ray = [&](int offset) { return std::clamp(static_cast<int>(std::floor(place)) + offset, 0, rays - 1); };
  return {{{ray(-1), -start_slope / 2},
           {ray(0), 1 - end - end_slope / 2},
           {ray(1), end + start_slope / 2},
           {ray(2), end_slope / 2}}};
}

}  // namespace

std::vector<WeightedRay> rays_of_pixel(Spot pixel, Size pixels, Size rays) {
  std::vector<WeightedRay> found;
  for (const auto& [y, down] : spline_at(pixel.y, pixels.height, rays.height)) {
    for (const auto& [x, across] : spline_at(pixel.x, pixels.width, rays.width)) {
      if (down * across != 0) found.push_back({{x, y}, down * across});
    }
  }
  return found;
}

std::array<double, 2> place_of_ray(Spot ray, Size pixels, Size rays) {
  return {rescaled(ray.x, rays.width, pixels.width), rescaled(ray.y, rays.height, pixels.height)};
}

}  // namespace dlvr
