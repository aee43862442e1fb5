#pragma once

#include "gateway/api/call.h"
#include "gateway/reduce/reduction_hooks.h"

namespace dlvr {

// Without `send`. They borrow the call.
ReductionHooks hooks_for(Call& call, bool wants_progress);
// Hold it while the holders work.
Async<FairShare::Share> turn_to_reduce(Call& call, const ReductionHooks& hooks);

// Answers with lines of JSON: a result for each timestep, and between them progress if it is asked for.
Async<Answer> post_reduction(Call& call);

}  // namespace dlvr
