// What a copy and a derivation share: each makes a dataset, or carries on with one that an earlier call has made.
#pragma once

#include "gateway/api/call.h"

namespace dlvr {

// The dataset that the call names, if there is one. Throws unless it is what the caller means.
Async<std::optional<DatasetState>> find_begun(Call& call);
// Ties the rest of the call to this dataset. A caller that wants progress learns the id, to go on at another gateway.
Async<> keep_to(Call& call, DatasetId dataset, bool wants_progress);
// Throws if one of these has been deleted, which then is why its blocks could not be had.
Async<> require_sources_there(Call& call, std::span<const DatasetState> sources);
// The last line.
Async<Answer> answer_made(Call& call);

}  // namespace dlvr
