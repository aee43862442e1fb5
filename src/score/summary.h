#pragma once

#include <array>
#include <cstdint>

#include "volume/voxels.h"

namespace dlvr {

// What a gateway keeps of a block, to score it by. Stored as its bytes, so it has no padding.
struct Summary {
  // Of the finite level-0 voxels, the border included. min > max if there are none.
  float min = 0, max = 0;
  std::array<uint8_t, 120> detail{};
  bool operator==(const Summary&) const = default;
};

Summary summarize(const Geometry& geometry, BlockId block, const BlockLevels& levels);

}  // namespace dlvr
