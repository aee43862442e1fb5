// Frames take turns on a narrow incoming link. Connections share it evenly, so a later frame's answers would make an
// earlier one's late.
#pragma once

#include <map>

#include "plan/planner.h"

namespace dlvr {

class Inlet {
 public:
  explicit Inlet(FleetModel& fleet) : fleet_(fleet) {}

  // Returns whether the frame has to wait. It does so only for as long as its floor would still be drawn by `wanted`.
  bool enter(FrameId frame, const PassPlan& floor, Time wanted, Time now);
  bool is_waiting(FrameId frame) const { return waiting_.contains(frame); }
  // For a waiting frame. Ask for the oldest first.
  bool is_turn(FrameId frame, Time now) const;
  void leave(FrameId frame);

 private:
  struct Wait {
    double floor_bytes = 0;
    Time latest_start;
  };

  bool is_booked(Time now) const;

  FleetModel& fleet_;
  std::map<FrameId, Wait> waiting_;
};

}  // namespace dlvr
