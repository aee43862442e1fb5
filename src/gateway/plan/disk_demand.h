// What a view's blocks would take of the disks at each level, given what their holders have in memory.
#pragma once

#include "gateway/plan/fleet_model.h"
#include "gateway/plan/ranked_view.h"
#include "image/score/timestep.h"

namespace dlvr {

// Seconds of the fleet's disks by level, for the blocks up to each of the view's marks.
using DiskDemand = std::vector<std::array<double, kLevels>>;

// All zero for small blocks, which holders do not list.
DiskDemand disk_demand(const RankedView& ranked_view, const ReadyTimestep& timestep, const FleetModel& fleet);

}  // namespace dlvr
