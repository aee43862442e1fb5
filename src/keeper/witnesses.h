#pragma once

#include <functional>

#include "keeper/context.h"

namespace dlvr {

// How many holders a gateway needs to renew its lease, and to settle a recall. Any two such sets share a holder.
enum class Quorum { half, majority };

// Trades recalls with the holders that were not draining, or absent beyond the grace period, when the catalog last
// answered. Returns as soon as a quorum of them has given answers that `counts` accepts, or cannot. `counts` may
// throw a Fault, and is not called after the return.
Async<bool> ask_witnesses(Context& context, wire::TradeRecalls request, Quorum quorum, Duration timeout,
                          std::function<bool(const wire::RecentRecalls&)> counts);

}  // namespace dlvr
