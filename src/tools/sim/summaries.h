#pragma once

#include <vector>

#include "image/score/summary.h"

namespace dlvr {

// Of a supernova with `grid` blocks of edge `block` along each side. To be quick, they are made from blocks of edge
// `sample_block`, and corrected for that. Thread-safe.
std::vector<Summary> supernova_summaries(int grid, int block, int sample_block);

}  // namespace dlvr
