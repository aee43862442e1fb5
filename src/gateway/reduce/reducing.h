#pragma once

#include "gateway/cluster/context.h"
#include "gateway/reduce/reduction_hooks.h"
#include "gateway/reduce/request.h"

namespace dlvr {

// Answers a request, timestep by timestep, and gives the last one's line of JSON. Throws a Fault.
Async<std::string> reduce(Context& context, const ReductionRequest& request, const ReductionHooks& hooks);

}  // namespace dlvr
