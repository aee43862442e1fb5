// A gateway needs half of its witnesses to renew its lease, and others need a majority of them to settle a revocation
// without it. Any two such sets share a holder.
#pragma once

#include <functional>

#include "gateway/access/session.h"

namespace dlvr {

bool is_half_of(const Witnesses& witnesses, const std::set<HolderId>& holders);
bool is_majority_of(const Witnesses& witnesses, const std::set<HolderId>& holders);

// Returns at once. `answered` is called for each answer that comes in time, and may throw a Fault.
void trade_revocations(Context& context, const std::set<HolderId>& holders, wire::TradeRevocations request,
                       Duration timeout, std::function<void(HolderId, const wire::RecentRevocations&)> answered);

}  // namespace dlvr
