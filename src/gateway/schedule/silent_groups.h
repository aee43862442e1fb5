// A short frame ends before a stalled holder is doubtful, and its second tries would go to that holder's neighbours,
// which look idle. One holder may be silent because it is slow. So a frame looks for whole groups that have said
// nothing since its work there was due, while another has.
#pragma once

#include "gateway/schedule/dispatcher.h"

namespace dlvr {

class SilentGroups {
 public:
  // `listened` is how long the gateway has run since the last call. After a stall of its own, it has yet to read what
  // most groups have sent.
  std::set<size_t> review(const std::vector<Attempt>& attempts, const FleetModel& fleet, Duration listened, Time now);

 private:
  std::map<size_t, Duration> awaited_;  // For how long the gateway has listened for each group with overdue work.
};

}  // namespace dlvr
