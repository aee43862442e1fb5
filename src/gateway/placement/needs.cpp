#include "gateway/placement/needs.h"

#include <algorithm>
#include <set>

#include "gateway/placement/census.h"

namespace dlvr {
namespace {

// Of each urgency, among those that can be met. The next plan begins at another timestep.
constexpr size_t kMaxNeeds = 4096;

// Of one block's places that need another holder.
struct Places {
  int to_fill = 0, stuck = 0;
};

class NeedFinder {
 public:
  explicit NeedFinder(const RepairView& view) : view_(view), troubled_(UINT16_MAX + 1, true), takers_(view) {
    for (size_t id = 0; id < view.holders.size(); ++id) {
      troubled_[id] = view.holders[id].presence != HolderView::live || view.holders[id].draining;
    }
    for (const HolderId holder : view.findings.lost.holders()) troubled_[holder] = true;
    for (const CopyJob& job : view.running) busy_cubes_.emplace(job.of, job.cube);
    for (const auto& [cube, failure] : view.failed) {
      if (failure.resting) busy_cubes_.insert(cube);
    }
  }

  Needs find() && {
    const size_t count = view_.block_tables.size();
    for (size_t n = 0; n < count; ++n) survey(view_.block_tables[(view_.seed % count + n) % count]);
    return std::move(found_);
  }

 private:
  void survey(const BlockTable& block_table) {
    const Cubes cubes(block_table.geometry(), block_table.cluster_edge());
    const uint64_t bytes = block_bytes(block_table.geometry());
    const std::vector<Copy> spare_copies = view_.findings.spare.of(block_table.key());
    for (const BlockId block : block_table.saved_blocks()) {
      const Replicas& replicas = block_table.replicas()[block];
      if (!(troubled_[replicas[0]] || troubled_[replicas[1]] || troubled_[replicas[2]])) continue;
      CopyNeed need{&block_table, cubes.of(block), replicas};
      add_spares(std::ranges::equal_range(spare_copies, block, {}, &Copy::block), need);
      const std::vector<HolderId> spares = std::exchange(need.sources, {});
      const Places places = examine(block, bytes, spares, need);
      const size_t copies = need.sources.size();
      found_.counts.blocks_short += copies < kCopies;
      found_.counts.blocks_unreadable += copies == 0;
      need.sources.insert(need.sources.end(), spares.begin(), spares.end());
      if (need.sources.empty()) continue;
      found_.counts.copies_stuck += places.stuck;
      found_.counts.copies_to_make += places.to_fill;
      found_.counts.bytes_to_copy += places.to_fill * bytes;
      if (places.to_fill == 0 || busy_cubes_.contains({block_table.key(), need.cube})) continue;
      auto& needs = found_.by_urgency[copies];
      if (needs.size() < kMaxNeeds || needs.contains(need)) needs[need].push_back(block);
    }
  }

  // Fills in the sources on record, and the place to fill first.
  Places examine(BlockId block, uint64_t bytes, const std::vector<HolderId>& spares, CopyNeed& need) const {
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
      const auto takes_place = [&](HolderId spare) { return spare_fits(view_, need, place, spare); };
      const auto ends_grace = [&](HolderId spare) { return view_.holder(spare).draining || takes_place(spare); };
      const bool gone = holder.presence == HolderView::gone ||
                        (holder.presence == HolderView::absent && std::ranges::any_of(spares, ends_grace));
      const int urgency = lost ? 3 : gone ? 2 : int{holder.draining};
      if (urgency == 0) continue;
      const bool can_be_filled =
          std::ranges::any_of(spares, takes_place) || takers_.most_room(need.replicas, place) >= bytes;
      ++(can_be_filled ? places.to_fill : places.stuck);
      if (can_be_filled && urgency > worst) {
        worst = urgency;
        need.place = place;
      }
    }
    return places;
  }

  void add_spares(std::span<const Copy> copies, CopyNeed& need) const {
    for (const Copy& copy : copies) {
      const bool is_live = view_.holder(copy.holder).presence == HolderView::live;
      if (is_live && !is_home(need.replicas, copy.holder)) need.sources.push_back(copy.holder);
    }
  }

  const RepairView& view_;
  std::vector<char> troubled_;  // By id. A block on three untroubled holders needs no look.
  const Takers takers_;
  std::set<CubeKey> busy_cubes_;
  Needs found_;
};

}  // namespace

Needs find_needs(const RepairView& view) { return NeedFinder(view).find(); }

// It needs no room for the copy. A draining one will do if the block cannot be read otherwise.
bool spare_fits(const RepairView& view, const CopyNeed& need, int place, HolderId spare) {
  HolderView holder = view.holder(spare);
  if (need.is_unreadable) holder.draining = false;
  return holder.can_take(0) && fits_place(view, need.replicas, place, spare);
}

Takers::Takers(const RepairView& view) : view_(view) {
  for (size_t id = 0; id < view.holders.size(); ++id) {
    if (!view.holders[id].can_take(1)) continue;
    HolderId& taker = roomiest_.try_emplace(view.holders[id].group, id).first->second;
    if (view.holders[id].room_bytes > view.holders[taker].room_bytes) taker = id;
  }
}

uint64_t Takers::most_room(const Replicas& replicas, int place) const {
  uint64_t most = 0;
  for (const auto& [group, taker] : roomiest_) {
    if (fits_place(view_, replicas, place, taker)) most = std::max(most, view_.holder(taker).room_bytes);
  }
  return most;
}

}  // namespace dlvr
