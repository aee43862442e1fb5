#include "gateway/access/most_holders.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 9s, kLookAgain = 20ms;

}  // namespace

Async<> require_kept_by_most(const Roster& roster, const Session& session,
                             std::function<std::set<HolderId>()> keepers) {
  for (const Time deadline = Clock::now() + kPatience;; co_await sleep_for(kLookAgain)) {
    const Witnesses present = session.present_holders();
    if (roster.members().empty() || is_majority_of(present, keepers())) co_return;
    std::set<HolderId> up(present.begin(), present.end());
    std::erase_if(up, [&](HolderId id) { return roster.find(id)->has_failed(); });
    if (Clock::now() < deadline && is_majority_of(present, up)) continue;
    throw Fault(FaultKind::unavailable, "unsettled",
                "the change is in force, but too few holders have noted it for it to outlast a loss of the catalog: "
                "start them, and repeat the call");
  }
}

}  // namespace dlvr
