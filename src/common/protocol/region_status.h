#pragma once

#include <nlohmann/json.hpp>

#include <cstdint>

namespace dlvr {

// The coarse regions of all ready timesteps.
struct RegionStatus {
  uint64_t copies = 0, wanted = 0;  // Absent holders' copies count until they are back or removed.
  uint64_t bytes = 0;
  double share_of_block_bytes = 0;  // With all three copies of the blocks counted.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RegionStatus, copies, wanted, bytes, share_of_block_bytes)

}  // namespace dlvr
