// The grids of rays that a pass can be cast with. Each has half the rays of the one before.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>

#include "common/view/view.h"

namespace dlvr {

// Grid 0 has a ray for each pixel.
using RayGrid = uint8_t;
constexpr RayGrid kRayGrids = 9;

// Along a picture's longer side.
constexpr int kFewestRays = 64;

// Between neighbouring rays, in pixels.
inline double pitch_of(RayGrid grid) { return std::exp2(grid / 2.0); }

constexpr double ray_share(RayGrid grid) { return 1.0 / (1 << grid); }

inline RayGrid sparsest_grid(Size pixels) {
  RayGrid grid = 0;
  while (grid + 1 < kRayGrids && std::max(pixels.width, pixels.height) / pitch_of(grid + 1) >= kFewestRays) ++grid;
  return grid;
}

// As View::fewer_rays.
inline std::optional<Size> fewer_rays_of(Size pixels, RayGrid grid) {
  if (grid == 0) return std::nullopt;
  const double longer = std::max(pixels.width, pixels.height), share = std::round(longer / pitch_of(grid)) / longer;
  const auto along = [share](int side) { return std::max(static_cast<int>(std::lround(share * side)), 1); };
  return Size{along(pixels.width), along(pixels.height)};
}

}  // namespace dlvr
