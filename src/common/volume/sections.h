// A voxel's bits are stored in sections, the highest first, so a frame with fewer bits reads only the first few.
#pragma once

#include <algorithm>
#include <array>

#include "common/view/bits.h"

namespace dlvr {

// The bits of mantissa that are known after each section. The first has the sign and the exponent too.
constexpr std::array kSectionBits{4, 6, 9, 12, 15, kEveryBit};
constexpr int kSections = kSectionBits.size();

// How many it takes to know so many bits.
constexpr int sections_for(int bits) {
  return static_cast<int>(std::ranges::lower_bound(kSectionBits, bits) - kSectionBits.begin()) + 1;
}

}  // namespace dlvr
