#include "gateway/placement/repair_plan.h"

#include <algorithm>
#include <array>

#include "gateway/placement/census.h"
#include "gateway/placement/placement.h"

namespace dlvr {
namespace {

// For one holder, each way. A few jobs at once hide the round trips and syncs of small ones.
constexpr int kMaxJobs = 8;
constexpr uint64_t kMaxBytes = 3 << 20;
// Targets are drawn by speed, but an idle link gets the work done sooner.
constexpr double kBusyHandicap = 20;
// Of each urgency, among those that can be met. The next plan begins at another timestep.
constexpr size_t kMaxNeeds = 4096;

struct Traffic {
  bool is_full() const { return jobs >= kMaxJobs || bytes >= kMaxBytes; }
  void add(const CopyJob& job) {
    ++jobs;
    bytes += job.bytes;
  }
  int jobs = 0;
  uint64_t bytes = 0;
};

// Blocks of one cube that have the same replicas and the same trouble.
struct Need {
  const BlockTable* block_table = nullptr;
  CubeId cube = 0;
  Replicas replicas{};
  int place = 0;
  bool is_unreadable = false;     // No copy on record is live.
  std::vector<HolderId> sources;  // Live, with the blocks.
  auto operator<=>(const Need&) const = default;
};

// Of one block's places that need another holder.
struct Places {
  int to_fill = 0, stuck = 0;
};

class Planner {
 public:
  explicit Planner(const RepairView& view)
      : view_(view), troubled_(UINT16_MAX + 1, true), sending_(view.holders.size()), receiving_(view.holders.size()) {
    for (size_t id = 0; id < view.holders.size(); ++id) {
      troubled_[id] = view.holders[id].presence != HolderView::live || view.holders[id].draining;
      if (!view.holders[id].can_take(1)) continue;
      HolderId& taker = takers_.try_emplace(view.holders[id].group, id).first->second;
      if (view.holders[id].room_bytes > view.holders[taker].room_bytes) taker = id;
    }
    for (const HolderId holder : view.findings.lost.holders()) troubled_[holder] = true;
    for (const CopyJob& job : view.running) book(job);
    for (const auto& [cube, failure] : view.failed) {
      if (failure.resting) busy_cubes_.insert(cube);
    }
  }

  RepairPlan plan() && {
    const size_t count = view_.block_tables.size();
    for (size_t n = 0; n < count; ++n) survey(view_.block_tables[(view_.seed % count + n) % count]);
    for (const auto& needs : needs_) {
      for (const auto& [need, blocks] : needs) try_to_start(need, blocks);
    }
    return std::move(plan_);
  }

 private:
  void book(const CopyJob& job) {
    sending_[job.sources[0]].add(job);
    receiving_[job.target].add(job);
    busy_cubes_.emplace(job.of, job.cube);
  }

  void survey(const BlockTable& block_table) {
    const Cubes cubes(block_table.geometry(), block_table.cluster_edge());
    const uint64_t bytes = block_bytes(block_table.geometry());
    const std::vector<Copy> spare_copies = view_.findings.spare.of(block_table.key());
    for (const BlockId block : block_table.saved_blocks()) {
      const Replicas& replicas = block_table.replicas()[block];
      if (!(troubled_[replicas[0]] || troubled_[replicas[1]] || troubled_[replicas[2]])) continue;
      Need need{&block_table, cubes.of(block), replicas};
      add_spares(std::ranges::equal_range(spare_copies, block, {}, &Copy::block), need);
      const std::vector<HolderId> spares = std::exchange(need.sources, {});
      const Places places = examine(block, bytes, spares, need);
      const size_t copies = need.sources.size();
      plan_.blocks_short += copies < kCopies;
      plan_.blocks_unreadable += copies == 0;
      need.sources.insert(need.sources.end(), spares.begin(), spares.end());
      if (need.sources.empty()) continue;
      plan_.copies_stuck += places.stuck;
      plan_.copies_to_make += places.to_fill;
      plan_.bytes_to_copy += places.to_fill * bytes;
      if (places.to_fill == 0 || busy_cubes_.contains({block_table.key(), need.cube})) continue;
      auto& needs = needs_[copies];
      if (needs.size() < kMaxNeeds || needs.contains(need)) needs[need].push_back(block);
    }
  }

  // Fills in the sources on record, and the place to fill first.
  Places examine(BlockId block, uint64_t bytes, const std::vector<HolderId>& spares, Need& need) const {
    const auto is_lost = [&](HolderId id) {
      return id == kNoHolder || view_.findings.lost.contains({need.block_table->key(), block, id});
    };
    for (const HolderId id : need.replicas) {
      if (view_.holder(id).presence == HolderView::live && !is_lost(id)) need.sources.push_back(id);
    }
    need.is_unreadable = need.sources.empty();
    Places places;
    for (int place = 0, worst = 0; place < kCopies; ++place) {
      const HolderView& holder = view_.holder(need.replicas[place]);
      const bool lost = is_lost(need.replicas[place]);
      // No grace where a spare copy can take the place, which moves no bytes, or where one holds up a drain.
      const auto takes_place = [&](HolderId spare) { return spare_fits(need, place, spare); };
      const auto ends_grace = [&](HolderId spare) { return view_.holder(spare).draining || takes_place(spare); };
      const bool gone = holder.presence == HolderView::gone ||
                        (holder.presence == HolderView::absent && std::ranges::any_of(spares, ends_grace));
      const int urgency = lost ? 3 : gone ? 2 : int{holder.draining};
      if (urgency == 0) continue;
      const bool can_be_filled = std::ranges::any_of(spares, takes_place) || most_room(need.replicas, place) >= bytes;
      ++(can_be_filled ? places.to_fill : places.stuck);
      if (can_be_filled && urgency > worst) {
        worst = urgency;
        need.place = place;
      }
    }
    return places;
  }

  // A holder that has the copy needs no room for it. A draining one will do if the block cannot be read otherwise.
  bool spare_fits(const Need& need, int place, HolderId spare) const {
    HolderView holder = view_.holder(spare);
    if (need.is_unreadable) holder.draining = false;
    return holder.can_take(0) && fits_place(view_, need.replicas, place, spare);
  }

  // Among the holders that could take this place.
  uint64_t most_room(const Replicas& replicas, int place) const {
    uint64_t most = 0;
    for (const auto& [group, taker] : takers_) {
      if (fits_place(view_, replicas, place, taker)) most = std::max(most, view_.holder(taker).room_bytes);
    }
    return most;
  }

  void add_spares(std::span<const Copy> copies, Need& need) const {
    for (const Copy& copy : copies) {
      const bool is_live = view_.holder(copy.holder).presence == HolderView::live;
      if (is_live && !is_home(need.replicas, copy.holder)) need.sources.push_back(copy.holder);
    }
  }

  void try_to_start(const Need& need, const std::vector<BlockId>& blocks) {
    const BlockTable& block_table = *need.block_table;
    if (busy_cubes_.contains({block_table.key(), need.cube})) return;
    CopyJob job{block_table.key(), need.cube, blocks, need.replicas, need.place, 0, need.sources};
    const uint64_t bytes = block_bytes(block_table.geometry());
    std::ranges::stable_sort(job.sources, {},
                             [&](HolderId id) { return std::pair(sending_[id].bytes, -view_.holder(id).speed); });
    if (sending_[job.sources[0]].is_full()) return;
    const uint64_t room_for = most_room(need.replicas, need.place) / bytes;
    const std::optional<HolderId> spare = choose_spare(need, job, room_for == 0);
    if (!spare) job.blocks.resize(std::min<uint64_t>(blocks.size(), room_for));
    job.bytes = job.blocks.size() * bytes;
    const std::optional<HolderId> target = spare ? spare : choose_target(block_table, job);
    if (!target || receiving_[*target].is_full()) return;
    job.target = *target;
    job.adopts_draining = view_.holder(job.target).draining;
    book(job);
    plan_.jobs.push_back(std::move(job));
  }

  std::optional<HolderId> failed_target(const CopyJob& job) const {
    const auto failed = view_.failed.find({job.of, job.cube});
    return failed == view_.failed.end() ? std::nullopt : std::optional(failed->second.target);
  }

  // A holder that came back with a copy. One that failed last, or is draining, is only the last resort.
  std::optional<HolderId> choose_spare(const Need& need, const CopyJob& job, bool is_last_resort) const {
    std::optional<HolderId> again;
    for (const HolderId id : job.sources) {
      if (!spare_fits(need, job.place, id)) continue;
      if (id != failed_target(job) && !view_.holder(id).draining) return id;
      if (is_last_resort) again = id;
    }
    return again;
  }

  std::optional<HolderId> choose_target(const BlockTable& block_table, const CopyJob& job) const {
    const auto fits = [&](HolderId id) {
      return view_.holder(id).can_take(job.bytes) && fits_place(view_, job.replicas, job.place, id);
    };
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
  std::vector<char> troubled_;      // By id. A block on three untroubled holders needs no look.
  std::map<int, HolderId> takers_;  // Of each group, the one that can take the most.
  std::vector<Traffic> sending_, receiving_;
  std::set<CubeKey> busy_cubes_;
  std::array<std::map<Need, std::vector<BlockId>>, kCopies + 1> needs_;  // By live copies on record.
  RepairPlan plan_;
};

}  // namespace

const HolderView& RepairView::holder(HolderId id) const {
  static const HolderView kUnknown{.group = -1};
  return id < holders.size() ? holders[id] : kUnknown;
}

bool fits_place(const RepairView& view, const Replicas& replicas, int place, HolderId holder) {
  const auto differs = [&](int step) {
    const HolderId other = replicas[(place + step) % kCopies];
    const int group = view.holder(other).group;
    return other == kNoHolder || (group >= 0 && group != view.holder(holder).group);
  };
  return differs(1) && differs(2);
}

RepairPlan plan_repair(const RepairView& view) { return Planner(view).plan(); }

}  // namespace dlvr
