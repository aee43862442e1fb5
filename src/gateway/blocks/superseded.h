#pragma once

#include <vector>

#include "gateway/cluster/context.h"

namespace dlvr {

// Tells the holders of these uploads that other content was saved first, so that `dlvr recover` does not take them for
// the saved blocks. A holder that does not answer is told by its next audit.
Async<> mark_superseded(Context& context, TimestepKey timestep, std::vector<BlockChange> uploads);

}  // namespace dlvr
