#pragma once

#include "gateway/api/call.h"

namespace dlvr {

// POST /v1/frames. If the caller hangs up, the frame's work is cancelled.
Async<Answer> post_frame(Call& call);

}  // namespace dlvr
