// The codec's unit is a patch of 16x8 pixels: four columns of a stripe.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "common/view/stripe.h"

namespace dlvr {

constexpr int kPatchColumns = 4;
constexpr int kPatchWidth = kPatchColumns * kQuadSide;
constexpr int kPatchQuads = kPatchColumns * kQuadsPerColumn;

// Alpha's root, and three tints.
constexpr int kChannels = 4;

// A colour for the whole patch. Where its pixels all have this colour its tints are zero, whatever their alpha.
using Base = std::array<int, 3>;
constexpr int kBaseWhite = (1 << 11) - 1;

// Frequencies are coded in groups of 4 across by 2 down. Each quad of a plane holds one member of every group, so that
// a vector's lanes are groups.
constexpr int kGroups = kQuadPixels, kMembers = kPatchQuads;
constexpr int frequency_across(int member, int group) { return group % kQuadSide * kPatchColumns + member / 2; }
constexpr int frequency_down(int member, int group) { return group / kQuadSide * kQuadsPerColumn + member % 2; }

// One channel's pixels, laid out as a stripe is, or its frequencies.
struct alignas(64) Plane {
  float quads[kPatchQuads][kQuadPixels];

  float* quad(int column, int row) { return quads[column * kQuadsPerColumn + row]; }
  const float* quad(int column, int row) const { return quads[column * kQuadsPerColumn + row]; }
};
using Planes = std::array<Plane, kChannels>;

// One channel's frequencies in whole steps.
struct alignas(64) Coefficients {
  int32_t members[kMembers][kGroups];
};
using Channels = std::array<Coefficients, kChannels>;

// Both codes take coefficients of so many bits. A patch with larger ones is sent as their low and their high parts.
constexpr int kCodedBits = 15;

// The last resort is to send a patch's floats.
constexpr size_t kUnpackedPatchBytes = kPatchQuads * sizeof(PixelQuad);

}  // namespace dlvr
