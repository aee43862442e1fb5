// How lit surfaces look in a block. The constants were fitted to true errors: see journal/figures.md.
#pragma once

#include "image/score/looks.h"

namespace dlvr {

std::pair<Cloud, Look> look_of_surfaces(const Summary& summary, const Surfaces& surfaces, int block_edge);

}  // namespace dlvr
