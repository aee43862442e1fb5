// Covers a view's blocks with partial images, and gives each to holders.
#pragma once

#include "plan/assign.h"

namespace dlvr {

struct Allotment {
  Sketch sketch;
  Sharing sharing;    // It has no shares if all of a block's holders have failed.
  bool late = false;  // It is not expected in time, and has not been booked.
};

struct PassPlan {
  Cuts cuts;
  Priority priority = Priority::normal;
  std::vector<Allotment> allotments;  // The finest and most important first.
  Time finish;
  double effort = 0, bytes = 0;

  // How a refinement was arrived at.
  Basket basket;
  int trials = 0;
  size_t hopeful = 0;
};

struct PassTerms {
  Priority priority = Priority::normal;
  Time now, deadline;
  uint64_t seed = 0;
};

// Uses the largest pieces that some holders can draw promptly, since larger pieces make fewer bytes. Books them.
PassPlan cover(Assigner& assigner, const std::vector<Piece>& pieces, const Cuts& cuts, const PassTerms& terms);

// A floor is the whole view at one level. It keeps off the holders that `finer`, which will run beside it, needs.
// Books nothing.
PassPlan plan_floor(const Lineup& lineup, const ReadyTimestep& timestep, const FleetModel& fleet, Level level,
                    const PassTerms& terms, const PassPlan& finer = {});

struct RefinementTerms {
  PassTerms pass;
  double steepness = 0, favour = 0;  // See Market.
  double link_part = 1;              // It is priced as if the gateway's link were only this wide.
};

struct Quote {
  double effort = 0;                                // About what the cuts that the price allows would take.
  double error_per_effort = 0, error_per_byte = 0;  // What other frames would lose by more work.
};

// Far quicker than a plan. The deadline must lie ahead.
Quote get_quote(const Lineup& lineup, const FleetModel& fleet, const RefinementTerms& terms);

// The best cuts that the price allows and the holders can meet. A few blocks that seem too heavy for their holders are
// tried all the same, rather than let them coarsen every block after them. Books nothing.
PassPlan plan_refinement(const Lineup& lineup, const ReadyTimestep& timestep, const FleetModel& fleet,
                         const RefinementTerms& terms);

}  // namespace dlvr
