// Drawing a frame from voxels with fewer bits of mantissa. docs/requests.md states the rule.
#pragma once

#include <bit>
#include <cstdint>

#include "common/view/view.h"

namespace dlvr {

// A number of bits lies between these. With kEveryBit, all that a float has, nothing is rounded.
constexpr int kFewestBits = 2, kEveryBit = 23;

// The middle of the floats that share the value's sign, exponent and first `bits` bits of mantissa. Zeros and
// subnormals become 0, and no data stays as it is. It never falls as the value rises, so it rounds ranges too.
constexpr float with_bits(float value, int bits) {
  constexpr uint32_t kExponent = 0x7F80'0000;
  const auto word = std::bit_cast<uint32_t>(value);
  if (bits == kEveryBit || (word & kExponent) == kExponent) return value;
  if ((word & kExponent) == 0) return 0;
  const uint32_t half = 1U << (kEveryBit - 1 - bits);
  return std::bit_cast<float>((word & ~(2 * half - 1)) | half);
}

// The fewest that resolve the transfer function's range into eight steps. kEveryBit if no fewer do.
int fewest_bits(const Transfer& transfer);

// The same for a view's own dataset. Surfaces are never rounded.
int fewest_bits(const View& view);

}  // namespace dlvr
