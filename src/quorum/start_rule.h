// Decides whether a catalog member may vote with the disk that it has. No I/O, and no clock.
//
// A member cannot tell that its disk is old. So while the others have a quorum it never uses its disk, and joins
// afresh. This rule is for when they have none. Then only a bare majority starts, those with the newest logs. A leader
// needs the vote of every one of them, so it has all that any of them has. The rest then join afresh.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"

namespace dlvr {

// The last entry of a Raft log, ordered as Raft orders logs. Zero for an empty disk.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct MemberState {
  enum Kind { absent, waiting, running };

  std::string name;
  Kind kind = absent;
  LogPosition position;  // Of a waiting member.
};

// An absent member may have the only fresh log, so the others give it this long.
constexpr Duration kWaitForAbsent = std::chrono::seconds(10);
// If a majority runs and still has no quorum, some of them are no voters. One more starts each time that this passes.
constexpr Duration kWaitForElection = std::chrono::seconds(20);

bool may_start_from_own_disk(const MemberState& self, const std::vector<MemberState>& others, Duration waited);

}  // namespace dlvr
