// One plan in the making. It owns a snapshot of all that it reads, so any thread can make it while the loop goes on.
#pragma once

#include <functional>

#include "gateway/schedule/pass_chooser.h"

namespace dlvr {

// Without the calls that only the loop may make. So a plan knows of no spare copies, and its pass finds them.
ReadyTimestep snapshot_of(const ReadyTimestep& timestep);

enum class PlanKind : uint8_t { sketch, finer };

class Planning {
 public:
  using Choose = std::function<PassChoice(const PassChooser&, Time)>;

  Planning(PlanKind kind, Choose choose, const PassContext& frame, const SchedulePolicy& policy, FrameTerms terms,
           Time now);

  PlanKind kind() const { return kind_; }

  // Call it once, on any thread. It ends early after `cancel`, and its choice is then void.
  void run();
  void cancel() { stop_.request_stop(); }
  // Its choice, with the times that the fleet's present backlogs give. A piece has no shares if its holder has failed
  // meanwhile.
  PassChoice take_choice(const FleetModel& fleet, Time now);

 private:
  const PlanKind kind_;
  const Choose choose_;
  const std::shared_ptr<const RankedView> ranked_view_;
  const ReadyTimestep timestep_;
  const FleetModel fleet_;
  const FrameTimes times_;
  const SchedulePolicy policy_;
  const FrameTerms terms_;
  const uint64_t seed_;
  const Time taken_;
  std::stop_source stop_;
  PassChoice choice_;
};

}  // namespace dlvr
