// Whether a view can be drawn in time at all, and with which passes its drawing begins.
#pragma once

#include "plan/planner.h"
#include "schedule/frame_times.h"
#include "schedule/policy.h"

namespace dlvr {

struct Opening {
  std::optional<PassPlan> floor;
  PassPlan refinement;
};

// Plans one frame's passes. It books and sends nothing, so that the frame can still be refused.
class Opener {
 public:
  struct Wishes {
    bool preview = false;
    bool full_detail = false;
    bool in_background = false;  // Its refinement.
    bool beyond_share = false;   // All of its work is in the background, and it gets little of the link.
  };

  Opener(const Lineup& lineup, const ReadyTimestep& timestep, const FleetModel& fleet, const SchedulePolicy& policy,
         const FrameTimes& times, const Wishes& wishes, uint64_t seed, Time now);

  PassPlan plan_floor(const PassPlan& finer = {}) const;
  PassPlan plan_refinement() const;

  // What the floor needs to get through the holders and the link in, with a margin for what cannot be seen yet.
  Duration time_needed(const PassPlan& floor) const;

  // The finer pass, and a floor under it if that is worth its cost.
  Opening plan_both(PassPlan floor) const;

 private:
  bool needs_floor(const PassPlan& floor) const;
  RefinementTerms refinement_terms() const;

  const Lineup& lineup_;
  const ReadyTimestep& timestep_;
  const FleetModel& fleet_;
  const SchedulePolicy& policy_;
  const FrameTimes& times_;
  const Wishes wishes_;
  const uint64_t seed_;
  const Time now_;
};

}  // namespace dlvr
