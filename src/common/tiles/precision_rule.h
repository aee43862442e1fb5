// How many of a voxel's low bits a transfer function cannot show: whatever they are, they move no pixel by more than
// kTileMargin. journal/error-budget.md derives the bound.
#pragma once

#include <vector>

#include "common/tiles/tile_code.h"
#include "common/view/view.h"

namespace dlvr {

// The range that values can have with every layer left out.
TileRange with_largest_errors(const TileRange& values);

class PrecisionRule {
 public:
  // No ray is longer than `diagonal`.
  PrecisionRule(const Transfer& transfer, double diagonal);

  // Whether some value in the range has an opacity.
  bool tints(const TileRange& values) const;

  // From 0 to 16, for voxels whose steps have only values in this range.
  int spare_bits(const TileRange& values) const;

 private:
  // The error that a stretch between two points can bear: as it is, and as a share of the value.
  struct Tolerance {
    double absolute, relative;
  };

  std::vector<double> values_;                     // Of the points.
  std::vector<std::pair<double, double>> tinted_;  // Open intervals, rising.
  std::vector<Tolerance> tolerances_;
};

}  // namespace dlvr
