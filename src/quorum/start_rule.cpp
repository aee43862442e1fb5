#include "quorum/start_rule.h"

#include <algorithm>
#include <tuple>

namespace dlvr {

bool may_start_from_own_disk(const MemberState& self, const std::vector<MemberState>& others, Duration waited) {
  if (self.position == LogPosition()) return false;
  const int64_t members = std::ssize(others) + 1;
  const int64_t majority = members / 2 + 1;
  const int64_t absent = std::ranges::count(others, MemberState::absent, &MemberState::kind);
  if (members - absent < majority || (absent > 0 && waited < kWaitForAbsent)) return false;
  const int64_t ahead = std::ranges::count_if(others, [&](const MemberState& other) {
    return other.kind == MemberState::running ||
           (other.kind == MemberState::waiting &&
            std::tie(other.position, other.name) > std::tie(self.position, self.name));
  });
  return ahead < majority + waited / kWaitForElection;
}

}  // namespace dlvr
