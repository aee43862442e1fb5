// One step of one ray in double precision, for the few that end on a delicate slope of the transfer function.
#pragma once

#include "render/march.h"

namespace dlvr {

// The step of pixel (x, y) that ends at time `end`, in steps of the block's level, or at the ray's exit before that.
MeanOptics exact_step(const Stage& stage, const Curve& curve, const BlockToDraw& block, int x, int y, double end);

}  // namespace dlvr
