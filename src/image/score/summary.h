// What a gateway keeps of a block, to score it by.
//
// A block's range of values is cut into bands. Whatever the transfer function, the light along a ray is about a
// weighted sum of the ray's lengths above each band's lower edge. So probe rays, cast once, tell how those lengths
// change with the level, and any transfer function's error follows from that.
#pragma once

#include <array>
#include <cstdint>

#include "common/volume/voxels.h"

namespace dlvr {

constexpr int kBands = 16;
using ByBand = std::array<float, kBands>;

// The ray caster skips clear space in cells of this size.
constexpr int kVoxelsPerCell = 4;

// The unit of Summary::growth_to_level_3.
constexpr float kGrowthUnit = 16;

// A number from 0 to 4 in one byte, to within 3%.
enum class LogByte : uint8_t {};
LogByte to_log_byte(double value);
extern const std::array<float, 256> kLogByteValues;
inline float from_log_byte(LogByte byte) { return kLogByteValues[static_cast<uint8_t>(byte)]; }

// How the probes' lengths above each band's lower edge deviate from some baseline. Lengths are in block edges.
struct Deviation {
  std::array<LogByte, kBands> rms{};         // For a ray one block edge long.
  std::array<int8_t, kBands> correlation{};  // With the band below, times 127.
  bool operator==(const Deviation&) const = default;
};

constexpr int kPatchesPerEdge = 4, kPatchKinds = 4;
constexpr int kPatches = kPatchesPerEdge * kPatchesPerEdge * kPatchesPerEdge;

// Where in a block its values lie. It is cut into patches, and each patch is of one of a few kinds.
struct PatchMap {
  static constexpr float kStepsPerBand = 15;

  std::array<uint8_t, kPatches / 4> packed_kinds{};  // Two bits a patch, x fastest.
  std::array<uint8_t, kPatchKinds> lows{}, highs{};  // A kind's typical range, in steps among the bands.

  int kind(int patch) const { return packed_kinds[patch / 4] >> (patch % 4 * 2) & 3; }
  std::array<int, kPatchKinds> counts() const;  // Of the patches, by kind.
  bool operator==(const PatchMap&) const = default;
};

// A few voxels far from the rest. Probes count each of them many times, and bands that reach them are too wide for the
// rest. All zero if there are none, as in every summary of release 0.2.0.
struct Outliers {
  uint8_t below = 0, above = 0;  // How far the rest reach from a centre, in knees, on a log scale.
  uint8_t share_and_centre = 0;  // The first on a log scale. In the low two bits, the second: -1, 0 or 1 knee, plus 1.
  bool operator==(const Outliers&) const = default;
};

// Stored as its bytes, so it has no padding, and a change of layout is a change of the catalog's format. Any bytes are
// safe to rank.
struct Summary {
  // Of the finite level-0 voxels, the border included. min > max if there are none.
  float min = 0, max = 0;
  float least_positive = 0;             // 0 if there is none.
  float knee = 0;                       // A usual magnitude. See knee_of().
  uint32_t no_data = 0;                 // How many of the block's own level-0 voxels are not finite.
  std::array<LogByte, kBands> share{};  // Of the block's volume.
  Deviation unevenness;                 // Level 0 against the block's mean.
  std::array<Deviation, 2> coarsening;  // Levels 1 and 2 against level 0.
  // At levels 0 and 3: the share of the cells that hold values on both sides of each band's lower edge.
  std::array<std::array<LogByte, kBands>, 2> straddling{};
  PatchMap patches;
  LogByte growth_to_level_3{};  // Its squared deviations over those of level 2.
  Outliers outliers;

  bool has_data() const { return min <= max && std::isfinite(min) && std::isfinite(max); }
  bool operator==(const Summary&) const = default;
};

static_assert(sizeof(Summary) == 192);

// Bands are even in the value below this magnitude, and in its logarithm above it.
double knee_of(const Summary& summary);

// From min to max, never falling. The summary must have data.
std::array<double, kBands + 1> band_edges(const Summary& summary);

// Whether the largest values are so far above the usual ones that the bands cannot tell those apart.
bool is_knee_raised(const Summary& summary);

// Where a value of the range lies among the bands, from 0 to kBands.
float band_position(const Summary& summary, double value);

Summary summarize(const BlockTree& tree, BlockId block, const BlockLevels& levels);

}  // namespace dlvr
