#pragma once

#include "image/render/march.h"
#include "image/rounding/rounding_rule.h"

namespace dlvr {

// A camera of round numbers puts several samples of one ray right on planes of voxel centres. Each slips in its own
// way, so no ray beside it has the same light. This share of their worst slip counts: see
// journal/bugs/diagonal-view-of-slats.md.
constexpr double kSlipOnPlanes = 1.0 / 8;

// The cheapest that draws some of a brick's voxels within the margin. `whole` is the sensitivity of all the
// brick's values. If only a few small boxes of voxels are too steep for floats, and `steep` is given, they are put
// there and do not count.
Precision precision_for(const Brick& brick, const IndexBox& voxels, const Optics& optics, const Sensitivity& whole,
                        const Rounding& rounding, std::vector<IndexBox>* steep = nullptr);

}  // namespace dlvr
