#include "tools/ingest/batch_routes.h"

#include <algorithm>
#include <tuple>

namespace dlvr {

BatchRoute BatchRoutes::choose(std::span<const HolderId> targets, uint64_t bytes, Time now) {
  const auto can_give = [&](HolderId id) { return now >= holders_[id].giving.rests_until; };
  const auto can_take = [&](HolderId id) { return now >= holders_[id].taking.rests_until; };
  // One that cannot take must be sent the batch anyway.
  const auto burden = [&](HolderId id) {
    const Holder& holder = holders_[id];
    return std::tuple(!can_give(id), can_take(id), !holder.is_dialable, holder.owed_bytes, holder.given_bytes);
  };
  if (targets.empty()) return {};
  const HolderId giver = std::ranges::min(targets, {}, burden);
  BatchRoute route{.direct = {giver}};
  for (const HolderId id : targets) {
    if (id != giver) (can_give(giver) && can_take(id) ? route.takers : route.direct).push_back(id);
  }
  holders_[giver].owed_bytes += route.takers.size() * bytes;
  holders_[giver].given_bytes += route.takers.size() * bytes;
  return route;
}

void BatchRoutes::note_outcome(HolderId giver, HolderId taker, bool was_delivered, Time now) {
  for (Record* record : {&holders_[giver].giving, &holders_[taker].taking}) {
    if (was_delivered) {
      *record = {};
    } else if (++record->failures >= kFailuresToRest) {
      record->rests_until = now + kRest;
    }
  }
}

}  // namespace dlvr
