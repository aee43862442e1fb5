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

// About what share of a rough tile's bytes they are. Holders and gateways count reading in this unit, so an error in it
// matters only where frames differ in their bits.
constexpr double read_share(int bits) { return (kSectionBits[sections_for(bits) - 1] + 0.5) / (kEveryBit + 0.5); }

}  // namespace dlvr
