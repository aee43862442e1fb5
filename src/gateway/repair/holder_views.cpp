#include "gateway/repair/holder_views.h"

namespace dlvr {

std::vector<HolderView> view_holders(const Context& context, const Absences& absences) {
  std::vector<HolderView> holders;
  const PlacementWeights weight = context.roster.weights();
  const Time now = Clock::now();
  for (const auto& [id, member] : context.roster.members()) {
    holders.resize(id + 1);
    const Duration grace = member.grace(context.grace_periods());
    const bool is_gone = member.has_failed_since(now - grace) || absences.length(member) > grace;
    holders[id] = {.presence = !member.has_failed() ? HolderView::live
                               : is_gone            ? HolderView::gone
                                                    : HolderView::absent,
                   .draining = member.draining,
                   .settled = member.has_been_up_since(now - context.repair_grace()),
                   .group = member.group,
                   .speed = weight.of(member.speed()),
                   .room_bytes = member.room_bytes.value_or(0),
                   .part_time = member.is_part_time()};
  }
  return holders;
}

RepairView view_cluster(const Context& context, const Absences& absences, Findings findings) {
  RepairView view{.block_tables = context.catalog.replica().all_block_tables(),
                  .holders = view_holders(context, absences),
                  .findings = std::move(findings),
                  .day = std::chrono::milliseconds(unix_ms(Clock::now())) / std::chrono::days(1)};
  view.steady_homes = steady_homes_wanted(view.holders);
  view.families = Families(context.catalog.directory());
  for (const auto& [id, deletion] : context.catalog.directory().hidden) view.hidden.insert(id);
  return view;
}

}  // namespace dlvr
