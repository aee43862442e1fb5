#pragma once

#include "gateway/cluster/context.h"

namespace dlvr {

// Whether the holder's copies of this timestep are of another time than a restored catalog has given it, or will. Only
// that holder's note tells so.
Async<bool> knows_by_another_time(Context& context, HolderId holder, TimestepKey timestep);

}  // namespace dlvr
