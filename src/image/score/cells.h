#pragma once

#include "image/score/summary.h"

namespace dlvr {

// For each band: the share of one level's cells that hold values on both sides of the band's lower edge.
std::array<LogByte, kBands> straddling_cells(const Voxels& voxels, const std::array<double, kBands + 1>& edges);

}  // namespace dlvr
