// The calls of `dlvr recover`.
#pragma once

#include "gateway/api/call.h"

namespace dlvr {

Async<Answer> get_recovery(Call& call);
Async<Answer> start_recovery(Call& call);
Async<Answer> list_site(Call& call);
Async<Answer> write_off_holders(Call& call);

}  // namespace dlvr
