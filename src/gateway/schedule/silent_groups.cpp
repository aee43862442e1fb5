#include "gateway/schedule/silent_groups.h"

#include <algorithm>

namespace dlvr {
namespace {

constexpr Duration kShortestSilence = std::chrono::milliseconds(30);

}  // namespace

std::set<size_t> SilentGroups::review(const std::vector<Attempt>& attempts, const FleetModel& fleet, Duration listened,
                                      Time now) {
  std::set<size_t> silent;
  const std::map<size_t, Duration> before = std::exchange(awaited_, {});
  if (fleet.link.is_full(now)) return silent;
  const std::vector<Time>& heard = fleet.groups_heard();
  const Time anyone_heard = std::ranges::max(heard);
  for (const Attempt& attempt : attempts) {
    const size_t group = fleet.holders()[attempt.holder].group;
    if (!attempt.owed || now <= attempt.expected || heard[group] >= attempt.expected) continue;
    const Duration awaited = awaited_[group] = before.contains(group) ? before.at(group) + listened : Duration();
    const Duration patience = from_seconds(fleet.tuning.patience * to_seconds(attempt.expected - attempt.sent));
    if (awaited >= kShortestSilence && now > attempt.expected + patience && anyone_heard > attempt.expected)
      silent.insert(group);
  }
  return silent;
}

}  // namespace dlvr
