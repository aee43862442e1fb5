// What the map of regions says about one set, in the planner's terms. No I/O.
#pragma once

#include "common/volume/region_map.h"
#include "gateway/placement/region_plan.h"

namespace dlvr {

// For each corner, the hosts that have its region. Corners and hosts must be in rising order.
std::vector<RegionPlacement> present_placements(const RegionMap::SetSnapshot& set, std::span<const BlockId> corners,
                                                std::span<const RegionHost> hosts);

}  // namespace dlvr
