#pragma once

#include "gateway/cluster/context.h"

namespace dlvr {

// Has holders read the blocks whose record lacks a VoxelHash or SeamSums, as those of earlier releases do, and records
// them. The gateway that directs repair goes through all such blocks in the background.
class BlockExaminer {
 public:
  explicit BlockExaminer(Context& context);

  // Examines the timestep at once, for a frame. It waits until `latest` if that should be enough, and otherwise only
  // until `soon`. The work goes on afterwards.
  Async<> hasten(BlockTable table, Time soon, Time latest);

 private:
  Async<> run();
  // Gives whether nothing is left to do.
  Async<bool> examine(TimestepKey key);

  Context& context_;
  SingleFlight<TimestepKey> examining_;
  std::set<TimestepKey> under_way_;
};

}  // namespace dlvr
