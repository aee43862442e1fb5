// The lossless code of one tile, as sections that each hold some bits of every voxel. See docs/internals/tiles.md.
#pragma once

#include <span>
#include <string>

#include "common/volume/geometry.h"
#include "common/volume/sections.h"

namespace dlvr {

constexpr int kTileSide = 16, kMaxTileSide = kTileSide + kTileSide / 2 - 1;

// With up to so many bits, the lower half of a rounded float is zero. So its upper half, a bfloat16, stands for it.
constexpr int kMostHalfWordBits = 6;

using TileSections = std::array<std::string, kSections>;

// Overwrites the sections.
void encode_tile(const Index3& size, std::span<const float> values, TileSections& sections);

// `Voxel` is float, or uint16_t for half-words.
template <class Voxel>
struct TileTarget {
  Voxel* first = nullptr;
  int64_t row = 0, plane = 0;  // Strides.
};

// Gives each voxel as with_bits does, from the first sections_for(bits) sections. Unless it has every bit, no data
// becomes the usual NaN. False if a section is malformed.
[[nodiscard]] bool decode_tile(const Index3& size, std::span<const std::span<const std::byte>> sections, int bits,
                               const TileTarget<float>& target);
[[nodiscard]] bool decode_tile(const Index3& size, std::span<const std::span<const std::byte>> sections, int bits,
                               const TileTarget<uint16_t>& target);

// Of the finite values. `low` is above `high` if there are none.
struct TileRange {
  float low, high;
};
TileRange finite_range(std::span<const float> values);

// Of the same values, rounded.
constexpr TileRange with_bits(const TileRange& range, int bits) {
  return {with_bits(range.low, bits), with_bits(range.high, bits)};
}

}  // namespace dlvr
