#pragma once

#include "gateway/api/call.h"

namespace dlvr {

// POST /v1/datasets/NAME/derive. See docs/fields.md.
Async<Answer> post_derivation(Call& call);

}  // namespace dlvr
