// Tells whether the blocks of a timestep agree on the voxels that they share, without bringing any two together.
//
// Each block adds up a hash of each such voxel, and its neighbours subtract theirs. So over a whole timestep the digest
// is zero only if they all agree. Leaves of different tiers share no voxels, and are not compared.
//
// Releases up to 0.5.0 let margins differ by rounding, and their timesteps are still judged that way. For those, each
// block also sums the voxels with random signs, and its neighbours use the opposite ones. Each sum ends up about as
// large as the root of the squared differences.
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
  uint64_t digest = 0;             // It lacks the blocks that 0.5.0 or earlier recorded.
};

enum class Margins { exact, rounded };

SeamSums seam_sums(const BlockTree& tree, BlockId block, const BlockLevels& levels);

// False unless every block is summed.
bool shows_seams(const BlockTree& tree, const SeamSums& all, Margins margins);

wire::SeamSums to_wire(const SeamSums& seams);
// An empty message sums no blocks. Throws a Fault if it is malformed.
SeamSums from_wire(const wire::SeamSums& message);

}  // namespace dlvr
