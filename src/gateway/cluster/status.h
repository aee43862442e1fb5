#pragma once

#include "gateway/cluster/context.h"

namespace dlvr {

Async<ClusterStatus> cluster_status(Context& context);

// Gauges of the same, from memory.
void add_status_metrics(Context& context);

}  // namespace dlvr
