#pragma once

#include <cmath>

namespace dlvr {

// Partial images are packed in patches of 16 by 8 rays, so a small one costs far more than its own rays do. Gives what
// so many pieces with so many rays together come to.
inline double packed_rays(double rays, double pieces = 1) {
  constexpr double kRimRays = 8;
  return rays + 2 * kRimRays * std::sqrt(rays * pieces) + kRimRays * kRimRays * pieces;
}

}  // namespace dlvr
