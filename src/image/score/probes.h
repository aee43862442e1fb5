#pragma once

#include "image/score/summary.h"

namespace dlvr {

// Casts rays of all directions through the voxels `own` at every level, and fills in the summary's shares and
// deviations. Its range and knee must be set.
void cast_probes(const BlockLevels& levels, const IndexBox& own, int block_edge, Summary& summary);

}  // namespace dlvr
