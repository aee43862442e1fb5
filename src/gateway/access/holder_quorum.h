#pragma once

#include <functional>

#include "gateway/access/session.h"

namespace dlvr {

// Returns at once. `answered` is called for each answer that comes in time, and may throw a Fault.
void trade_revocations(Context& context, Witnesses holders, wire::TradeRevocations request, Duration timeout,
                       std::function<void(HolderId, const wire::RecentRevocations&)> answered);

}  // namespace dlvr
