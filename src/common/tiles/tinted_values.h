#pragma once

#include <vector>

#include "common/tiles/tile_code.h"
#include "common/view/transfer.h"

namespace dlvr {

// The values to which a transfer function gives an opacity.
class TintedValues {
 public:
  explicit TintedValues(const Transfer& transfer);

  // Whether the range has any.
  bool meet(const TileRange& range) const;

 private:
  std::vector<std::pair<double, double>> intervals_;  // Open, and rising.
};

}  // namespace dlvr
