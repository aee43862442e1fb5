// What the encoder and the decoder of tiles share. A section is one or two fields: up to eight bits of every voxel.
#pragma once

#include "common/tiles/tile_code.h"

namespace dlvr::tile_format {

// A field's numbers are packed in groups, each as wide as its members need.
constexpr int kGroup = 16, kMostWidth = 8;
constexpr int kMaxVoxels = kMaxTileSide * kMaxTileSide * kMaxTileSide, kMaxGroups = (kMaxVoxels + kGroup - 1) / kGroup;

// A voxel's bits in the field are those of `first + (number << shift)`. With a width of 0, nothing follows.
struct FieldHead {
  uint8_t width : 4 = 0;  // Of the numbers.
  uint8_t shift : 3 = 0;
  uint8_t is_raw : 1 = 0;  // The numbers follow as they are. Otherwise their groups' widths do, and then residuals.
  uint8_t first = 0;
};
static_assert(sizeof(FieldHead) == 2);

// The first section begins with the tile's least magnitude, as far as it has its bits. Its first field has the low
// bits of what each voxel has more. Its second has the sign, with the rest of that above it.
using TopBase = uint16_t;
constexpr int kTopLowBits = 8, kTopHighBits = 5;

// Where a section's bits lie in a float.
constexpr int lowest_bit(int section) { return kEveryBit - kSectionBits[section]; }
constexpr int bits_in(int later_section) { return kSectionBits[later_section] - kSectionBits[later_section - 1]; }
static_assert(lowest_bit(0) + kTopLowBits + kTopHighBits == 32);

// Each field costs a smooth tile about two bits a voxel. So this section may have a wide field of all the bits that
// are left, and those after it then hold zeros. Its head has their number as its width, and its residuals follow as two
// sets of signed bytes: the low ones, and what is left of each.
constexpr int kWideSection = 3, kWideBits = lowest_bit(kWideSection - 1);

// With room for the widths' codes, and for a vector past the end.
constexpr size_t kMostFieldBytes = sizeof(FieldHead) + kMaxGroups * (kGroup + 1) + 64;
constexpr size_t kMostSectionBytes = sizeof(TopBase) + 2 * kMostFieldBytes;

constexpr uint32_t kMagnitude = 0x7FFF'FFFF, kExponent = 0x7F80'0000;

}  // namespace dlvr::tile_format
