#pragma once

#include <algorithm>

#include "common/view/view.h"

namespace dlvr {

// What a large brick takes on a real holder, beyond what the score expects: journal/simulator-at-full-size.md.
struct ViewCosts {
  double share_read = 0;          // Of the floats that it needs, as coded tiles.
  double drawing_s_per_byte = 0;  // Of one core, for each byte that is decoded.
};

// Thin shells, which are clear on both sides, take more bits and far more drawing.
inline ViewCosts costs_of(const View& view) {
  const bool has_shells = std::ranges::count(view.transfer.points, 0, &TransferPoint::opacity) > 1;
  return has_shells ? ViewCosts{0.55, 1.7e-9} : ViewCosts{0.33, 0.3e-9};
}

}  // namespace dlvr
