// Calls that are answered in a bounded time. Their callers may have given up on them, and gone to another gateway.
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

// Refuses the call once its Deadline has passed.
Async<Answer> answer_in_time(Call& call, Async<Answer> (*answer)(Call&));
// The same for one that saves blocks. A refusal is "outcome_unknown" if they may have been sent to the catalog, and
// otherwise they never will be.
Async<Answer> save_in_time(Call& call, Async<Answer> (*answer)(Call&));

template <Async<Answer> (*kAnswer)(Call&)>
Async<Answer> timely(Call& call) {
  return answer_in_time(call, kAnswer);
}

template <Async<Answer> (*kAnswer)(Call&)>
Async<Answer> saving(Call& call) {
  return save_in_time(call, kAnswer);
}

}  // namespace dlvr
