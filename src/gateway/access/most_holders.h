#pragma once

#include "gateway/access/session.h"

namespace dlvr {

// A deletion or a revocation is confirmed only once enough holders have synced it: see keepers.h.
// `keepers` gives those that have. Waits while enough are up, and otherwise throws "unsettled".
Async<> require_kept_by_most(const Context& context, const Session& session,
                             std::function<std::set<HolderId>()> keepers, size_t least_groups = 1);

}  // namespace dlvr
