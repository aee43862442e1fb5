// A task reads and decodes only the tiles of a large brick that it draws from. So holders measure what that costs, and
// gateways forecast it, by the blocks or parts that are drawn, and not by the whole brick.
#pragma once

#include <algorithm>
#include <cmath>

#include "common/protocol/brick_key.h"

namespace dlvr {

// Of a block or a part at this level, as floats.
inline double drawn_bytes_of(const Geometry& geometry, const TreeBox& box, Level level) {
  const double edge = geometry.block >> (level + box.is_part());
  return sizeof(float) * edge * edge * edge;
}

// What a ReadCost is multiplied by. `drawn_bytes` is the sum for all that is drawn from the brick. Any task costs a
// share of the whole, for its index and its seek, so a run of tiny tasks cannot make a large one seem far too dear.
inline double costed_bytes(double brick_bytes, double drawn_bytes) {
  constexpr double kDecodedWholeBytes = 2 * kLargeBrickBytes, kShareOfAnyTask = 1.0 / 16;
  if (brick_bytes < kDecodedWholeBytes) return brick_bytes;
  return std::lerp(std::min(brick_bytes, drawn_bytes), brick_bytes, kShareOfAnyTask);
}

}  // namespace dlvr
