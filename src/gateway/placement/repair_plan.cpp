#include "gateway/placement/repair_plan.h"

#include <algorithm>
#include <set>

#include "gateway/placement/census.h"
#include "gateway/placement/placement.h"

namespace dlvr {
namespace {

// For one holder, each way. A few jobs at once hide the round trips and syncs of small ones.
constexpr int kMaxJobs = 8;
constexpr uint64_t kMaxBytes = 3 << 20;
// Targets are drawn by speed, but an idle link gets the work done sooner.
constexpr double kBusyHandicap = 20;

struct Traffic {
  bool is_full() const { return jobs >= kMaxJobs || bytes >= kMaxBytes; }
  void add(const CopyJob& job) {
    ++jobs;
    bytes += job.bytes;
  }
  int jobs = 0;
  uint64_t bytes = 0;
};

class Planner {
 public:
  explicit Planner(const RepairView& view)
      : view_(view), takers_(view), sending_(view.holders.size()), receiving_(view.holders.size()) {
    for (const CopyJob& job : view.running) book(job);
  }

  RepairPlan plan() && {
    const Needs found = find_needs(view_);
    for (const auto& needs : found.by_urgency) {
      for (const auto& [need, blocks] : needs) try_to_start(need, blocks);
    }
    return {found.counts, std::move(jobs_)};
  }

 private:
  void book(const CopyJob& job) {
    sending_[job.sources[0]].add(job);
    receiving_[job.target].add(job);
    busy_cubes_.emplace(job.of, job.cube);
  }

  void try_to_start(const CopyNeed& need, const std::vector<BlockId>& blocks) {
    const BlockTable& block_table = *need.block_table;
    if (busy_cubes_.contains({block_table.key(), need.cube})) return;
    CopyJob job{block_table.key(), need.cube, blocks, need.replicas, need.place, 0, need.sources};
    const uint64_t bytes = block_bytes(block_table.geometry());
    std::ranges::stable_sort(job.sources, {},
                             [&](HolderId id) { return std::pair(sending_[id].bytes, -view_.holder(id).speed); });
    if (sending_[job.sources[0]].is_full()) return;
    const uint64_t room_for = takers_.most_room(need.replicas, need.place, need.steady_only) / bytes;
    if (need.target == kNoHolder) job.blocks.resize(std::min<uint64_t>(blocks.size(), room_for));
    job.bytes = job.blocks.size() * bytes;
    const std::optional<HolderId> target = need.target != kNoHolder ? need.target : choose_target(need, job);
    if (!target || receiving_[*target].is_full()) return;
    job.target = *target;
    job.adopts_draining = view_.holder(job.target).draining;
    book(job);
    jobs_.push_back(std::move(job));
  }

  std::optional<HolderId> failed_target(const CopyJob& job) const {
    const auto failed = view_.failed.find({job.of, job.cube});
    return failed == view_.failed.end() ? std::nullopt : std::optional(failed->second.target);
  }

  std::optional<HolderId> choose_target(const CopyNeed& need, const CopyJob& job) const {
    const BlockTable& block_table = *need.block_table;
    const auto fits = [&](HolderId id) { return view_.holder(id).can_take(job.bytes) && need.admits(view_, id); };
    const std::optional<HolderId> failed = failed_target(job);
    const auto may_take = [&](HolderId id) { return fits(id) && id != failed; };
    // The holder that has the rest of the cube.
    const HolderId old_home = job.replicas[job.place];
    const auto same_replicas = [&](BlockId block) { return block_table.replicas()[block] == job.replicas; };
    const size_t together = std::ranges::count_if(
        Cubes(block_table.geometry(), block_table.cluster_edge()).blocks_of(job.cube), same_replicas);
    if (together > job.blocks.size() && may_take(old_home)) return old_home;

    std::optional<HolderId> best;
    double best_lot = 0;
    for (size_t id = 0; id < view_.holders.size(); ++id) {
      if (receiving_[id].is_full() || !may_take(id)) continue;
      const Candidate candidate{static_cast<HolderId>(id), 0, view_.holders[id].speed};
      const double lot =
          lot_of(candidate, view_.seed + seed_of(job.of, job.cube)) / (1 + kBusyHandicap * receiving_[id].jobs);
      if (lot > best_lot) std::tie(best, best_lot) = std::pair(candidate.id, lot);
    }
    if (!best && failed && fits(*failed)) return failed;
    return best;
  }

  const RepairView& view_;
  const Takers takers_;
  std::vector<Traffic> sending_, receiving_;
  std::set<CubeKey> busy_cubes_;
  std::vector<CopyJob> jobs_;
};

}  // namespace

RepairPlan plan_repair(const RepairView& view) { return Planner(view).plan(); }

}  // namespace dlvr
