#include "gateway/access/most_holders.h"

#include <fmt/ranges.h>

#include "gateway/access/keepers.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 9s, kLookAgain = 20ms;

}  // namespace

Async<> require_kept_by_most(const Context& context, const Session& session,
                             std::function<std::set<HolderId>()> keepers, size_t least_groups) {
  co_await context.await_memory();
  for (const Time deadline = Clock::now() + kPatience;; co_await sleep_for(kLookAgain)) {
    const Witnesses present = session.present_holders();
    const std::set<HolderId> noted = keepers();
    std::vector<Keeper> now, at_best;
    std::set<std::string> lacking;
    for (const auto& [id, member] : context.roster.members()) {
      if (member.draining) continue;
      const Keeper::Hours part_time = present.contains(id) ? Keeper::awake : Keeper::asleep;
      const Keeper::Hours hours = member.is_part_time() ? part_time : Keeper::steady;
      now.push_back({member.group, hours, noted.contains(id)});
      at_best.push_back({member.group, hours, noted.contains(id) || !member.has_failed()});
      if (!noted.contains(id)) lacking.insert(member.link->name);
    }
    if (context.roster.members().empty() || is_kept_by_enough(now, least_groups)) co_return;
    if (Clock::now() < deadline && is_kept_by_enough(at_best, least_groups)) continue;
    throw Fault(FaultKind::unavailable, "unsettled",
                fmt::format("the change is in force, but too few holders have noted it for it to outlast a loss of the "
                            "catalog. Start these, or drain any that is gone for good, and repeat the call: {}",
                            fmt::join(lacking, ", ")));
  }
}

}  // namespace dlvr
