#pragma once

#include "image/render/march.h"
#include "image/rounding/rounding_rule.h"

namespace dlvr {

// The cheapest that draws some of a brick's voxels within the margin. `whole` is the sensitivity of all the
// brick's values.
Precision precision_for(const Brick& brick, const IndexBox& voxels, const Optics& optics, const Sensitivity& whole,
                        const Rounding& rounding);

}  // namespace dlvr
