// The codec's unit is a patch of 16x8 pixels: four columns of a stripe.
#pragma once

#include <array>
#include <cstdint>

#include "picture/stripe.h"

namespace dlvr {

constexpr int kPatchColumns = 4;
constexpr int kPatchWidth = kPatchColumns * kTileSide;
constexpr int kPatchTiles = kPatchColumns * kTilesPerColumn;

// Alpha's root, and three tints.
constexpr int kChannels = 4;

// A colour for the whole patch. Where its pixels all have this colour its tints are zero, whatever their alpha.
using Base = std::array<int, 3>;
constexpr int kBaseWhite = (1 << 11) - 1;

// Frequencies are coded in groups of 4 across by 2 down. Each tile of a plane holds one member of every group, so that
// a vector's lanes are groups.
constexpr int kGroups = kTilePixels, kMembers = kPatchTiles;
constexpr int frequency_across(int member, int group) { return group % kTileSide * kPatchColumns + member / 2; }
constexpr int frequency_down(int member, int group) { return group / kTileSide * kTilesPerColumn + member % 2; }

// One channel's pixels, laid out as a stripe is, or its frequencies.
struct alignas(64) Plane {
  float tiles[kPatchTiles][kTilePixels];

  float* tile(int column, int row) { return tiles[column * kTilesPerColumn + row]; }
  const float* tile(int column, int row) const { return tiles[column * kTilesPerColumn + row]; }
};
using Planes = std::array<Plane, kChannels>;

// One channel's frequencies in whole steps.
struct alignas(64) Coefficients {
  int32_t members[kMembers][kGroups];
};
using Channels = std::array<Coefficients, kChannels>;

}  // namespace dlvr
