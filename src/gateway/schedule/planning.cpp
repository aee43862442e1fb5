#include "gateway/schedule/planning.h"

#include <algorithm>

namespace dlvr {
namespace {

Time start_on(const HolderModel& holder, Priority priority, Time now) {
  return std::max(holder.processor.free_at[static_cast<int>(priority)], now);
}

}  // namespace

ReadyTimestep snapshot_of(const ReadyTimestep& timestep) {
  ReadyTimestep snapshot{timestep.facts, timestep.replicas};
  if (timestep.colours) snapshot.colours = std::make_shared<const ReadyTimestep>(snapshot_of(*timestep.colours));
  return snapshot;
}

Planning::Planning(PlanKind kind, Choose choose, const PassContext& frame, const SchedulePolicy& policy,
                   FrameTerms terms, Time now)
    : kind_(kind),
      choose_(std::move(choose)),
      ranked_view_(frame.ranked_view),
      timestep_(snapshot_of(frame.timestep)),
      fleet_(frame.fleet.snapshot(ranked_view_->style())),
      times_(frame.times),
      policy_(policy),
      terms_(std::move(terms)),
      seed_(frame.seed),
      taken_(now) {}

void Planning::run() {
  if (stop_.stop_requested()) return;
  const PassChooser chooser(*ranked_view_, timestep_, fleet_, times_, policy_, terms_, seed_, stop_.get_token());
  choice_ = choose_(chooser, taken_);
  if (choice_.plan && !stop_.stop_requested()) chooser.planner().write_tasks(*choice_.plan);
}

PassChoice Planning::take_choice(const FleetModel& fleet, Time now) {
  if (!choice_.plan) return std::move(choice_);
  PassPlan& plan = *choice_.plan;
  const auto has_failed = [&](HolderId id) { return fleet.holders()[id].standing == Standing::failed; };
  const auto is_void = [&](const Share& share) {
    return has_failed(share.by.holder) || std::ranges::any_of(share.lenders, has_failed);
  };
  for (Assignment& assignment : plan.assignments) {
    Sharing& sharing = assignment.sharing;
    if (std::ranges::any_of(sharing.shares, is_void)) sharing.shares.clear();
    for (Share& share : sharing.shares) {
      const Duration later = start_on(fleet.holders()[share.by.holder], sharing.priority, now) -
                             start_on(fleet_.holders()[share.by.holder], sharing.priority, taken_);
      share.finish += std::max(later, Duration());
      sharing.finish = std::max(sharing.finish, share.finish);
    }
    plan.finish = std::max({plan.finish, sharing.finish, now});
  }
  return std::move(choice_);
}

}  // namespace dlvr
