// Tells whether the blocks of a timestep agree on the voxels that they share, without bringing any two together.
//
// Each block sums those voxels with random signs, and its neighbours use the opposite ones. So over a whole timestep
// all that agrees cancels, and each sum ends up about as large as the root of the squared differences.
#pragma once

#include <array>
#include <cstdint>

#include "common/volume/voxels.h"

namespace dlvr {
namespace wire {
class SeamSums;
}

struct SeamSums {
  SeamSums& operator+=(const SeamSums& other);
  bool operator==(const SeamSums&) const = default;

  std::array<uint64_t, 4> sums{};  // In steps of float32, modulo 2^64.
  BlockId blocks = 0;              // That are summed. Those that 0.4.0 or earlier recorded are not.
};

SeamSums seam_sums(const Geometry& geometry, BlockId block, const BlockLevels& levels);

// Whether they differ by more than rounding. False unless every block is summed.
bool shows_seams(const Geometry& geometry, const SeamSums& all);

wire::SeamSums to_wire(const SeamSums& seams);
// An empty message sums no blocks. Throws a Fault if it is malformed.
SeamSums from_wire(const wire::SeamSums& message);

}  // namespace dlvr
