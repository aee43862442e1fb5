#include "holder/store/revocation_board.h"

#include <algorithm>

namespace dlvr {

wire::RecentRevocations RevocationBoard::trade(const wire::TradeRevocations& request, Time now) {
  wire::RecentRevocations answer;
  for (const wire::SignedRevocation& revocation : request.post()) {
    const auto old =
        std::ranges::find(entries_, revocation.id(), [](const Entry& entry) { return entry.revocation.id(); });
    entries_.push_back({revocation, old == entries_.end() ? now : old->first_posted, now});
    if (old != entries_.end()) entries_.erase(old);
    answer.add_each_kept_for_s(to_seconds(now - entries_.back().first_posted));
  }
  for (; entries_.size() > kMostKept; entries_.pop_front()) complete_since_ = entries_.front().posted;

  answer.set_complete_for_s(to_seconds(now - complete_since_));
  for (const Entry& entry : entries_) {
    if (to_seconds(now - entry.posted) < request.newer_than_s()) *answer.add_revocations() = entry.revocation;
  }

  if (!request.renewing().empty()) renewing_[request.renewing()] = now;
  std::erase_if(renewing_, [&](const auto& entry) { return entry.second + kRenewingFor < now; });
  for (const auto& [session, asked] : renewing_) answer.add_renewing(session);
  return answer;
}

}  // namespace dlvr
