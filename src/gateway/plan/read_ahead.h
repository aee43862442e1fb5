// Guesses what a user will ask for next, and plans the reading of its voxels. No I/O and no clock.
#pragma once

#include <map>
#include <optional>

#include "common/protocol/frame.h"
#include "gateway/plan/planner.h"

namespace dlvr {

struct Forecast {
  uint32_t timestep = 0;
  Duration within{};  // About how long until it is asked for.
};

// Follows one user's requests.
class RequestPredictor {
 public:
  // Playback goes on by its last stride. A drag comes to rest on much the same voxels, and refines nothing until then.
  std::optional<Forecast> next_after(const TimestepKey& asked, Time now);
  Time last_request() const { return asked_; }

 private:
  TimestepKey last_;
  Time asked_, stepped_, forecast_;
};

// Each holder's tasks in the pass that a frame with this limit would buy, if the disks had `within` more for it.
// Those that need no disk are left out. They last for twice that time.
std::map<HolderId, std::vector<Task>> plan_reading(const RankedView& ranked_view, const ReadyTimestep& timestep,
                                                   const FleetModel& fleet, Duration limit, Duration within, Time now,
                                                   const BitOptions& bits = BitOptions());

}  // namespace dlvr
