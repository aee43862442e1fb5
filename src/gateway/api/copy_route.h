#pragma once

#include "gateway/api/call.h"

namespace dlvr {

// POST /v1/datasets/NAME/copy. See docs/copying.md.
Async<Answer> post_copy(Call& call);

}  // namespace dlvr
