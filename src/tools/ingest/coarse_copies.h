#pragma once

#include <functional>

#include "tools/ingest/gateway_calls.h"

namespace dlvr {

// Copies of coarse regions, which the cluster makes by itself once a timestep is ready.
struct CoarseCopies {
  uint64_t built = 0, wanted = 0;
};

// Waits until those of timesteps `first` up to `end` are built, or until `deadline`. Timesteps that other writers have
// yet to finish are left out. The blocks are saved by now, so a gateway's failure only ends the wait. Throws if the
// dataset is gone.
CoarseCopies wait_for_coarse_copies(GatewayCalls& gateway, uint32_t first, uint32_t end, Time deadline,
                                    const std::function<void(const CoarseCopies&)>& on_progress);

}  // namespace dlvr
