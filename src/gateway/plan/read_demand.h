// What a view's blocks would take to read and decode at each level, given what their holders have in memory.
#pragma once

#include "common/volume/sections.h"
#include "gateway/plan/fleet_model.h"
#include "gateway/plan/ranked_view.h"
#include "image/score/timestep.h"

namespace dlvr {

struct Reading {
  double disk_s = 0;  // Of the whole fleet's disks.
  double effort = 0;  // It is the same with however few rays.

  void add(double times, const Reading& more) { disk_s += times * more.disk_s, effort += times * more.effort; }
};

// By level, for the blocks up to each of the view's marks.
using ReadDemand = std::vector<std::array<Reading, kLevels>>;

// All zero for the small blocks of a uniform dataset, which mostly come from regions.
ReadDemand read_demand(const RankedView& ranked_view, const ReadyTimestep& timestep, const FleetModel& fleet,
                       int bits = kEveryBit);

}  // namespace dlvr
