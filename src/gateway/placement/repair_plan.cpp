#include "gateway/placement/repair_plan.h"

#include <algorithm>
#include <set>

#include "gateway/placement/bookings.h"
#include "gateway/placement/census.h"
#include "gateway/placement/together.h"

namespace dlvr {
namespace {

std::vector<HolderId> holders_that_can_take(const RepairView& view) {
  std::vector<HolderId> holders;
  for (size_t id = 0; id < view.holders.size(); ++id) {
    if (view.holders[id].can_take(1)) holders.push_back(id);
  }
  return holders;
}

class Planner {
 public:
  explicit Planner(const RepairView& view) : view_(view), takers_(view), bookings_(view, holders_that_can_take(view)) {}

  RepairPlan plan() && {
    const Needs found = find_needs(view_);
    for (const auto& needs : found.by_urgency) {
      for (const auto& [need, blocks] : needs) try_to_book(need, blocks);
    }
    return {found.counts, std::move(jobs_)};
  }

 private:
  void try_to_book(const CopyNeed& need, const std::vector<BlockId>& blocks) {
    const BlockTable& block_table = *need.block_table;
    if (busy_cubes_.contains({block_table.key(), need.cube})) return;
    CopyJob job{block_table.key(), need.cube, blocks, need.replicas, need.place, 0, need.sources};
    const uint64_t bytes = block_bytes(block_table.tree());
    std::ranges::stable_sort(job.sources, std::greater(), [&](HolderId id) { return view_.holder(id).speed; });
    if (need.target == kNoHolder && !bookings_.can_send(job)) return;
    const uint64_t room_for = takers_.most_room(need.replicas, need.place, need.steady_only) / bytes;
    if (need.target == kNoHolder) job.blocks.resize(std::min<uint64_t>(blocks.size(), room_for));
    job.bytes = job.blocks.size() * bytes;
    const std::optional<HolderId> target = need.target != kNoHolder ? need.target : choose_target(need, job);
    if (!target || !bookings_.can_receive(*target, 0)) return;
    job.target = *target;
    job.adopts_draining = view_.holder(job.target).draining;
    bookings_.book(job);
    family_targets_.note(job);
    busy_cubes_.emplace(job.of, job.cube);
    jobs_.push_back(std::move(job));
  }

  std::optional<HolderId> failed_target(const CopyJob& job) const {
    const auto failed = view_.failed.find({job.of, job.cube});
    return failed == view_.failed.end() ? std::nullopt : std::optional(failed->second.target);
  }

  std::optional<HolderId> choose_target(const CopyNeed& need, const CopyJob& job) {
    const BlockTable& block_table = *need.block_table;
    const auto fits = [&](HolderId id) { return bookings_.can_receive(id, job.bytes) && need.admits(view_, id); };
    const std::optional<HolderId> failed = failed_target(job);
    const auto may_take = [&](HolderId id) { return fits(id) && id != failed; };
    // Its family's holder is worth waiting for, or the copy would have to be made twice.
    if (const std::optional<HolderId> theirs = family_targets_.find(need, job); theirs && theirs != failed)
      return fits(*theirs) ? theirs : std::nullopt;
    // The holder that has the rest of the cube.
    const HolderId old_home = job.replicas[job.place];
    const auto same_replicas = [&](BlockId block) { return block_table.replicas()[block] == job.replicas; };
    const size_t together =
        std::ranges::count_if(Cubes(block_table.tree(), block_table.cluster_edge()).blocks_of(job.cube), same_replicas);
    if (together > job.blocks.size() && may_take(old_home)) return old_home;

    const std::optional<HolderId> best = bookings_.least_busy(job.bytes, may_take);
    if (!best && failed && fits(*failed)) return failed;
    return best;
  }

  const RepairView& view_;
  const CopyTargets takers_;
  Bookings bookings_;
  FamilyTargets family_targets_{view_};
  std::set<CubeKey> busy_cubes_;
  std::vector<CopyJob> jobs_;
};

}  // namespace

RepairPlan plan_repair(const RepairView& view) { return Planner(view).plan(); }

}  // namespace dlvr
