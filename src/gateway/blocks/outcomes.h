// Tells holders how their uploads have ended, so that `dlvr recover` takes the saved content and no other. A holder
// that fails to answer is passed over.
#pragma once

#include <map>
#include <vector>

#include "gateway/cluster/context.h"

namespace dlvr {

// These uploads or repairs are on record. One without a summary repeats an earlier upload.
Async<> give_receipts(Context& context, TimestepKey timestep, std::vector<BlockChange> uploads);

// Other content was saved first. A holder that misses this is told by its next audit.
Async<> mark_superseded(Context& context, TimestepKey timestep, std::vector<BlockChange> uploads);

// Their upload has ended before any commit. Leaves out those whose blocks are saved.
Async<> mark_withdrawn(Context& context, std::map<HolderId, std::vector<BlockKey>> copies);

}  // namespace dlvr
