// Has the blocks that users keep looking at copied to more holders, ahead of the frames that will need them.
#pragma once

#include <map>

#include "gateway/plan/fleet_model.h"
#include "gateway/plan/ranked_view.h"

namespace dlvr {

class Spreader {
 public:
  // Call it for each view. Gives the tasks to send, which only fetch.
  std::map<HolderId, std::vector<Task>> note_view(const RankedView& view, const ReadyTimestep& timestep,
                                                  const FleetModel& fleet, uint64_t seed, Time now);

 private:
  struct Heat {
    double views = 0;  // Older ones count less.
    Time seen, next_copy;
  };

  std::map<BrickTag, Heat> heat_;
  Time next_sweep_;
};

}  // namespace dlvr
