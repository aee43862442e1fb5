// One step of one ray in double precision, for the few that single precision cannot resolve.
#pragma once

#include "image/render/march.h"

namespace dlvr {

// The step of pixel (x, y) that ends at time `end`, in steps of the block's level, or at the ray's exit before that.
// Returns its means, times its length in those steps.
MeanOptics exact_step(const Stage& stage, const Curve& curve, const BoxToDraw& block, int x, int y, double end);

}  // namespace dlvr
