// A repeated derivation takes every saved block for its own, so no upload may add one to a derived dataset.
#pragma once

#include "gateway/blocks/upload_target.h"

namespace dlvr {

// Both throw a conflict.
void require_not_derived(const Dataset& dataset);
// Lets blocks of 0.4.0 or earlier pass if they are on record, since only an upload can restore that release's bits.
Async<> require_uploadable(Context& context, UploadTarget target, std::vector<BlockId> blocks);

}  // namespace dlvr
