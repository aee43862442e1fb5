// What a frame's plan does for the field that it is coloured by.
//
// Any of a block's holders may draw it, and one that lacks the colours borrows them. A region is drawn only by holders
// that have it in both fields. For datasets that lie beside one another, neither is more than a passing state.
#pragma once

#include "gateway/plan/fleet_model.h"
#include "image/score/timestep.h"

namespace dlvr {

RegionMap::Holders region_holders(const FleetModel& fleet, const ReadyTimestep& timestep, Level finest, BlockId corner);

// As they are on record now.
ReadyTimestep::Homes homes_of(const ReadyTimestep& colours);
bool have_all_failed(const FleetModel& fleet, const Replicas& homes);

// To a task of whole blocks, for this holder.
void add_colours(const FleetModel& fleet, const ReadyTimestep& colours, HolderId holder, Task& task);

}  // namespace dlvr
