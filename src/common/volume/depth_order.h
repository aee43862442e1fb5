#pragma once

#include <span>
#include <vector>

#include "common/view/view.h"
#include "common/volume/tree_box.h"

namespace dlvr {

// The places of `boxes` in the list, in an order in which every ray of the camera meets them. The camera may be
// anywhere. The boxes may have any sizes and tiers, but none may hold another. Those within any one cube of the octree
// come together, so each such run can be blended as one layer. `geometry` is that of tier 0.
std::vector<uint32_t> front_to_back(const Geometry& geometry, const Camera& camera, std::span<const TreeBox> boxes);

// No ray meets more of these boxes, which must not overlap.
uint32_t most_layers(std::span<const TreeBox> boxes);

}  // namespace dlvr
