#pragma once

#include "gateway/cluster/context.h"

namespace dlvr {

// Has holders read the blocks whose record lacks a VoxelHash or SeamSums, as those of earlier releases do, and records
// them. The gateway that directs repair goes through all such blocks in the background.
class BlockExaminer {
 public:
  explicit BlockExaminer(Context& context);

  // Examines the timestep at once, for a frame. It waits until the deadline, and the work goes on afterwards.
  Async<> hasten(TimestepKey key, Time deadline);

 private:
  Async<> run();
  // Gives whether nothing is left to do.
  Async<bool> examine(TimestepKey key);

  Context& context_;
  SingleFlight<TimestepKey> examining_;
  std::set<TimestepKey> under_way_;
};

}  // namespace dlvr
