#include "schedule/inlet.h"

#include <algorithm>

namespace dlvr {
namespace {

// A link is narrow if a usual floor fills it for this long.
constexpr double kNarrowSeconds = 0.08;
constexpr double kLongestQueueSeconds = 0.3;

}  // namespace

bool Inlet::is_booked(Time now) const {
  const bool is_narrow = fleet_.usual_floor().bytes > kNarrowSeconds * fleet_.link.bytes_per_s();
  // A link can also be full of answers that were cancelled too late.
  return is_narrow && (fleet_.link.pressing_bytes(now) > kLongestQueueSeconds * fleet_.link.bytes_per_s() ||
                       fleet_.link.is_full(now));
}

bool Inlet::enter(FrameId frame, const PassPlan& floor, Time wanted, Time now) {
  const Duration own_time = std::max(floor.finish - now, from_seconds(floor.bytes / fleet_.link.bytes_per_s()));
  const Time latest_start = wanted - 2 * own_time;
  if (now >= latest_start || (!is_booked(now) && waiting_.empty())) return false;
  waiting_[frame] = {floor.bytes, latest_start};
  fleet_.link.waiting_bytes += floor.bytes;
  return true;
}

bool Inlet::is_turn(FrameId frame, Time now) const { return !is_booked(now) || now >= waiting_.at(frame).latest_start; }

void Inlet::leave(FrameId frame) {
  if (!waiting_.erase(frame)) return;
  fleet_.link.waiting_bytes = 0;
  for (const auto& [other, wait] : waiting_) fleet_.link.waiting_bytes += wait.floor_bytes;
}

}  // namespace dlvr
