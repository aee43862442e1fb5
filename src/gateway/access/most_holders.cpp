#include "gateway/access/most_holders.h"

#include "catalog/records/recovering.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 9s, kLookAgain = 20ms;

// One that is down counts however long, since it may be among the half that a recovery hears. But most part-time
// holders may be away all day.
Witnesses counted_holders(const Context& context, const Session& session) {
  Witnesses holders = session.present_holders();
  for (const auto& [id, member] : context.roster.members()) {
    if (!member.draining && !member.is_part_time()) holders.insert(id);
    if (is_written_off(context.catalog.directory(), id)) holders.erase(id);
  }
  return holders;
}

}  // namespace

Async<> require_kept_by_most(const Context& context, const Session& session,
                             std::function<std::set<HolderId>()> keepers) {
  for (const Time deadline = Clock::now() + kPatience;; co_await sleep_for(kLookAgain)) {
    const Witnesses present = counted_holders(context, session);
    Witnesses steady;
    for (const HolderId id : present) {
      if (!context.roster.find(id)->is_part_time()) steady.insert(id);
    }
    const auto are_enough = [&](const std::set<HolderId>& holders) {
      return is_majority_of(present, holders) && (steady.empty() || is_majority_of(steady, holders));
    };
    if (context.roster.members().empty() || are_enough(keepers())) co_return;
    std::set<HolderId> up(present.begin(), present.end());
    std::erase_if(up, [&](HolderId id) { return context.roster.find(id)->has_failed(); });
    if (Clock::now() < deadline && are_enough(up)) continue;
    throw Fault(FaultKind::unavailable, "unsettled",
                "the change is in force, but too few holders have noted it for it to outlast a loss of the catalog: "
                "start them or write them off (`dlvr recover --write-off`), and repeat the call");
  }
}

}  // namespace dlvr
