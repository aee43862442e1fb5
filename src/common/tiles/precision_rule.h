// How many of a voxel's low bits a transfer function cannot show. journal/error-budget.md derives the bound.
#pragma once

#include <array>
#include <vector>

#include "common/tiles/tile_code.h"
#include "common/view/view.h"

namespace dlvr {

// What the bits that are left out may add to a pixel's error, in 8-bit levels, whatever the data. The bias needs a ray
// that stays on one corner of the transfer function for the volume's whole diagonal.
constexpr double kMostTileBias = 0.15, kMostTileDeviation = 0.03;

// The range that values can have with every layer left out.
TileRange with_largest_errors(const TileRange& values);

class PrecisionRule {
 public:
  // No ray is longer than `diagonal`. `voxel_length` is the longest edge of a voxel of level 0.
  PrecisionRule(const Transfer& transfer, double diagonal, double voxel_length);

  // Whether some value in the range has an opacity.
  bool tints(const TileRange& values) const;

  // From 0 to 16, for voxels whose steps have only values in this range.
  int spare_bits(const TileRange& values, Level level) const;

 private:
  // The error that a stretch between two points can bear: as it is, and as a share of the value.
  struct Tolerance {
    double absolute, relative;
  };

  std::vector<double> values_;                     // Of the points.
  std::vector<std::pair<double, double>> tinted_;  // Open intervals, rising.
  std::array<std::vector<Tolerance>, kLevels> tolerances_;
};

}  // namespace dlvr
