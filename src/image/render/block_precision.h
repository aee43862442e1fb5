#pragma once

#include "image/render/optics.h"
#include "image/rounding/rounding_rule.h"

namespace dlvr {

// Whether the vector kernel draws some of a brick's voxels within the margin. `whole` is the sensitivity of all the
// brick's values.
bool floats_suffice(const Brick& brick, const IndexBox& voxels, const Optics& optics, const Sensitivity& whole,
                    const Rounding& rounding);

}  // namespace dlvr
