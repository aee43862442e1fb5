// Has holders reduce each block of a timestep once, whichever of them are up. It does not look into their results.
#pragma once

#include "common/protocol/reduction.pb.h"
#include "gateway/cluster/context.h"
#include "gateway/reduce/reduction_hooks.h"

namespace dlvr {

struct FanOut {
  std::vector<DatasetPtr> datasets;  // One for each of the reduction's inputs.
  uint32_t timestep = 0;
  const wire::Reduction& reduction;  // `take` may change it for the batches that follow.
  std::vector<BlockId> blocks;       // Rising.
  bool allows_missing = false;

  // The result of some blocks, in no particular order. Calls do not overlap.
  std::function<Async<>(Parcel<wire::Reduced>)> take;
  // Gets how many blocks are done, several times a second. It throws to end the work.
  std::function<Async<>(size_t)> tick;
  RoomForResult room;
};

// Throws a Fault if it is not wholly saved, or the dataset has been deleted.
Async<BlockTable> saved_timestep(Context& context, DatasetPtr dataset, uint32_t timestep);

// Those that no holder could do.
struct LeftBlocks {
  std::vector<BlockId> missing;  // No holder that is up has them, in some field.
  std::vector<BlockId> live;     // The others.
};

// Throws likewise.
Async<LeftBlocks> fan_out(Context& context, const FanOut& job);

}  // namespace dlvr
