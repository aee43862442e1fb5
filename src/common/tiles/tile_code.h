// The lossless code of one tile: a predicted top section, then raw layers of two bits. See docs/internals/tiles.md.
#pragma once

#include <span>
#include <string>

#include "common/volume/geometry.h"

namespace dlvr {

constexpr int kTileSide = 16, kMaxTileSide = kTileSide + kTileSide / 2 - 1;
constexpr int kLayerBits = 2, kMaxLayers = 8, kMaxSections = 1 + kMaxLayers;

// Smaller tiles have no layers.
constexpr int kLeastLayeredVoxels = 256;

struct TileForm {
  uint16_t top_bytes = 0;
  uint8_t layers = 0;
  uint8_t shift = 0;  // Low bits that are zero in every voxel, and are not stored.
};

constexpr size_t layer_bytes(size_t voxels) { return (voxels * kLayerBits + 7) / 8; }

// Appends the top section, and then the layers, the highest first. `seed` picks the dither.
TileForm encode_tile(const Index3& size, std::span<const float> values, uint64_t seed, std::string& out);

struct TileTarget {
  float* first = nullptr;
  int64_t row = 0, plane = 0;  // Strides.
};

// With `k` bits of layers left out, a voxel is off by at most 2^(k - 24) of itself, or by 2^-126 if that is more. The
// errors are uniform and independent, and no data stays no data. False if the top section is malformed.
[[nodiscard]] bool decode_tile(const Index3& size, const TileForm& form, uint64_t seed,
                               std::span<const std::byte* const> sections, const TileTarget& target);

// Of the finite values. `low` is above `high` if there are none.
struct TileRange {
  float low, high;
};
TileRange finite_range(std::span<const float> values);

}  // namespace dlvr
