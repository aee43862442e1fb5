// Follows a projection's rays through one decoded tile, from face to face of its voxels.
#pragma once

#include "common/reduction/sightlines.h"
#include "holder/reducing/column_patch.h"

namespace dlvr {

// Each ray adds its voxels in their order, so every processor finds the same bits.
void add_sightlines(const Sightlines& rays, const ColumnPatch::Addition& addition);

}  // namespace dlvr
