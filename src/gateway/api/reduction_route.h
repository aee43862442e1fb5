#pragma once

#include "gateway/api/call.h"

namespace dlvr {

// Answers with lines of JSON: a result for each timestep, and between them progress if it is asked for.
Async<Answer> post_reduction(Call& call);

}  // namespace dlvr
