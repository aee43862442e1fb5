// A floor is a whole view at one level, which is drawn before any finer pass.
#pragma once

#include "plan/planner.h"

namespace dlvr {

// Books nothing. Given the finer pass that will run beside it, the floor keeps off the holders that this needs, and
// draws what it leaves at the coarsest level in the same pieces, so that they serve both.
PassPlan plan_floor(const Lineup& lineup, const ReadyTimestep& timestep, const FleetModel& fleet, Level level,
                    const PassTerms& terms, const PassPlan& finer = {});

}  // namespace dlvr
