#pragma once

#include "image/score/summary.h"

namespace dlvr {

// The summary's range and knee must be set. `own` is the block's own voxels of level 0.
PatchMap map_patches(const Voxels& voxels, const IndexBox& own, int block_edge, const Summary& summary);

}  // namespace dlvr
