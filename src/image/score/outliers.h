// Where a block's values lie without its few outliers.
#pragma once

#include "image/score/summary.h"

namespace dlvr {

struct UsualRange {
  double low, high;      // Within the summary's range.
  double share_outside;  // Of the finite voxels.
};

// The summary must have its range and knee.
// `finite` is the number of those voxels that have data.
Outliers find_outliers(const Voxels& voxels, size_t finite, const Summary& summary);

// The summary must have data.
UsualRange usual_range_of(const Summary& summary);

}  // namespace dlvr
