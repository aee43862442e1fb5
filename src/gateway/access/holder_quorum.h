#pragma once

#include <functional>

#include "gateway/cluster/context.h"

namespace dlvr {

// How many holders a gateway needs to renew its lease, and to settle a revocation. Any two such sets share a holder.
enum class Quorum { half, majority };

// Trades revocations with the holders that were not draining, or absent beyond the grace period, when the catalog last
// answered. Returns as soon as a quorum of them has given answers that `counts` accepts, or cannot. `counts` may
// throw a Fault, and is not called after the return.
Async<bool> ask_holder_quorum(Context& context, wire::TradeRevocations request, Quorum quorum, Duration timeout,
                              std::function<bool(const wire::RecentRevocations&)> counts);

}  // namespace dlvr
