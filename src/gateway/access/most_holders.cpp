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
    std::set<std::string> down, slow;
    for (const auto& [id, member] : context.roster.members()) {
      if (member.draining) continue;
      const Keeper::Hours part_time = present.contains(id) ? Keeper::awake : Keeper::asleep;
      const Keeper::Hours hours = member.is_part_time() ? part_time : Keeper::steady;
      now.push_back({member.group, hours, noted.contains(id)});
      at_best.push_back({member.group, hours, noted.contains(id) || !member.has_failed()});
      if (!noted.contains(id)) (member.has_failed() ? down : slow).insert(member.link->name);
    }
    if (context.roster.members().empty() || is_kept_by_enough(now, least_groups)) co_return;
    const bool are_enough_up = is_kept_by_enough(at_best, least_groups);
    if (Clock::now() < deadline && are_enough_up) continue;
    throw Fault(FaultKind::unavailable, "unsettled",
                fmt::format("the change is in force, but too few holders have noted it for it to outlast a loss of the "
                            "catalog. {}, and repeat the call: {}",
                            are_enough_up ? "Wait for these, which are up but have not written it"
                                          : "Start these, or drain any that is gone for good",
                            fmt::join(are_enough_up ? slow : down, ", ")));
  }
}

}  // namespace dlvr
