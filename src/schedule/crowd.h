// How far floors have pushed refinement aside, and what frames then do without.
#pragma once

#include <cmath>

#include "plan/fleet_model.h"

namespace dlvr {

// Urgent work usually waits this long, or nearly so long and holders have been handing back this share of refinement.
struct Crowd {
  double wait_s = 0, shorter_wait_s = 0, declined_share = 0;

  bool is_in(const FleetModel& fleet) const {
    return fleet.urgent_backlog_s() > (fleet.declined_share() > declined_share ? shorter_wait_s : wait_s);
  }
};

constexpr Crowd kNoFrameWithoutFloor{0.3, 0.08, 0.2};
constexpr Crowd kFewBackups{INFINITY, 0.2, 0.35};
constexpr Crowd kNoRefinement{0.4, 0.15, 0.45};

}  // namespace dlvr
