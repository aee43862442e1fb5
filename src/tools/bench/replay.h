#pragma once

#include <span>
#include <vector>

#include "common/base/time.h"
#include "tools/bench/stream_log.h"
#include "tools/bench/traffic.h"
#include "tools/client/access.h"

namespace dlvr {

// Sends each request at `start` plus its time, whatever has come back, on its user's WebSocket. User n begins on
// gateway n modulo their count. When a stream breaks, or its gateway gives no sign of life (tools/client/failover.h),
// its user moves to the next gateway, and asks there for the newest view in the time that remains. Returns each user's
// streams in the order of time.
std::vector<StreamLog> replay(const Access& access, std::span<const PlannedRequest> plan, Time start, Spool& spool);

}  // namespace dlvr
