// How often one stream's views may begin, and when they are worth refining.
#pragma once

#include <optional>

#include "plan/fleet_model.h"

namespace dlvr {

class StreamPace {
 public:
  explicit StreamPace(Time opened) : opened_(opened) {}

  // Returns how long its refinement should wait. In a drag the next view is about to come.
  Duration note_request(Time arrived, Duration time_allowed);
  void note_start(Time now) { last_start_ = now; }
  // A drag gets only a share of the fleet and of the link.
  void note_cost(const Demand& picture, const FleetModel& fleet);

  enum class Admission { refused, tight, easy };
  void note_admission(Admission admission) { admission_ = admission; }

  // How long a view may wait behind an older one. A long wait passes the moment to refuse it.
  Duration longest_wait(Duration time_allowed) const;
  // Whether it is too soon for another picture while the last is still out.
  bool is_too_soon(const FleetModel& fleet, Duration outlet_backlog, Time now) const;

  // Whether it has lately been opened or used.
  bool is_about(Time now) const;

 private:
  Time opened_, last_start_;
  std::optional<Time> last_request_;
  Duration picture_step_{};
  Admission admission_ = Admission::easy;
};

}  // namespace dlvr
