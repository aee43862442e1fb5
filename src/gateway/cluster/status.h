#pragma once

#include "gateway/cluster/context.h"

namespace dlvr {

Async<ClusterStatus> cluster_status(Context& context);

// Whether the present director has written the directory's `repair`, since it took office.
bool has_fresh_report(const Directory& directory);

// The director's report, and at least what this gateway can see for itself.
Async<RepairStatus> repair_status(Context& context);

// Gauges of the same, from memory.
void add_status_metrics(Context& context);

}  // namespace dlvr
