// Works out a formula for a box of voxels, in double precision. It gives the same bits on every processor.
#pragma once

#include <span>

#include "common/reduction/float_range.h"
#include "common/volume/level_box.h"

namespace dlvr {

// Voxels are taken so many at a time, at most.
constexpr int kLongestRun = 64;

// The formula is valid. Its `inputs` and the `values` fill the box, x fastest. A voxel has no data if an input that the
// formula reads has none, or if its value is no finite float.
//
// `unrounded` gets the values in doubles, and needs room for whole runs. With it, a finite value beyond all floats
// becomes the nearest of them, so that the caller can find out whether that voxel counts. Nor does any other become 0.
void evaluate(const wire::Formula& formula, const Geometry& geometry, const LevelBox& box,
              std::span<const float* const> inputs, float* values, double* unrounded = nullptr);

// Of those voxels for which `mask` has data. `count` is a multiple of 16.
Magnitudes magnitudes_of(const double* unrounded, const float* mask, int count);

}  // namespace dlvr
