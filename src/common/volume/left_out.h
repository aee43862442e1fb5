#pragma once

#include <bit>
#include <cstdint>

namespace dlvr {

// Stands for a voxel that was not read, since no step with an opacity can reach it. It is a NaN that no arithmetic
// makes, so that the ray caster can tell it from the dataset's own "no data", whose edges it must draw with care.
constexpr uint32_t kLeftOutBits = 0x7FD9'3C6BU;
constexpr float kLeftOut = std::bit_cast<float>(kLeftOutBits);

}  // namespace dlvr
