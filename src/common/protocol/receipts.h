// How soon a holder confirms its orders, and so what its silence means.
#pragma once

#include "common/base/time.h"
#include "common/protocol/work.h"

namespace dlvr {

// Its heartbeats leave no gap as long as this, so a holder that sends nothing for so long has stalled or is cut off.
constexpr Duration kTellingSilence = std::chrono::milliseconds(500);
// A sketch with less than twice that time left is confirmed within this, and other orders by the next heartbeat.
constexpr Duration kReceiptWithin = std::chrono::milliseconds(40);
// Once such a receipt is overdue by as much as kTellingSilence allows a heartbeat, one missed heartbeat tells.
constexpr Duration kReceiptOverdue = std::chrono::milliseconds(220), kMissedHeartbeat = std::chrono::milliseconds(320);
// A gateway looks for such silences this often.
constexpr Duration kSilenceCheck = std::chrono::milliseconds(50);

inline bool is_hurried_sketch(const Task& task) {
  return task.priority == Priority::urgent && task.time_left < 2 * kTellingSilence;
}

}  // namespace dlvr
