// Gives work that seems stuck to a second holder. The first answer cancels its twin.
#pragma once

#include "schedule/canvas.h"
#include "schedule/policy.h"

namespace dlvr {

class Hedger {
 public:
  Hedger(Dispatcher& dispatcher, const Canvas& canvas, const FleetModel& fleet, WorkTotals& totals, HedgeRule rule)
      : dispatcher_(dispatcher), canvas_(canvas), fleet_(fleet), totals_(totals), rule_(rule) {}

  // A holder hands back refinement by itself once it has measured that it is too slow. That leaves the holders that
  // have gone silent, and urgent work, which is wanted well before its deadline.
  void hedge_stragglers(const FrameTimes& times, Time now);

  // Sends the stripes that the task owes to other holders, if they would be back by `useful_by`.
  void hedge(TaskId task, Priority priority, Due due, Time useful_by, Time now);

 private:
  bool is_in_floor(const Attempt& attempt) const;
  bool is_floor_nearly_whole() const;

  Dispatcher& dispatcher_;
  const Canvas& canvas_;
  const FleetModel& fleet_;
  WorkTotals& totals_;
  const HedgeRule rule_;
};

}  // namespace dlvr
