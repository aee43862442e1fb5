// Calls that change what a name stands for. Their callers may have given up on them, and gone to another gateway.
#pragma once

#include "gateway/api/call.h"

namespace dlvr {

// A client that has only finished sending looks the same.
std::function<bool()> hang_up_of(Caller& caller);

// All its steps share one deadline. Past that it begins no further change, and the answer is "outcome_unknown".
Async<Answer> carry_out(Call& call, Async<Answer> (*answer)(Call&));

template <Async<Answer> (*kAnswer)(Call&)>
Async<Answer> change(Call& call) {
  return carry_out(call, kAnswer);
}

}  // namespace dlvr
