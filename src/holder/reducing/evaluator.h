// Works out a formula for a box of voxels, in double precision. It gives the same bits on every processor.
#pragma once

#include <span>

#include "common/reduction/formula.h"
#include "common/volume/level_box.h"

namespace dlvr {

// The formula is valid. Its `inputs` and the `values` fill the box, x fastest. A voxel has no data if an input that the
// formula reads has none, or if its value is no finite float. Gives the largest finite magnitude before rounding.
double evaluate(const wire::Formula& formula, const Geometry& geometry, const LevelBox& box,
                std::span<const float* const> inputs, float* values);

}  // namespace dlvr
