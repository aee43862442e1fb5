#include "gateway/placement/needs.h"

#include <algorithm>
#include <set>

#include "gateway/placement/census.h"
#include "gateway/placement/placement.h"
#include "gateway/placement/returns.h"

namespace dlvr {
namespace {

// How many are listed of each urgency, among those that can be met. The next plan begins at another timestep.
constexpr size_t kFewestNeeds = 4096, kNeedsForEachHolder = 24;

constexpr size_t kImprovement = kCopies + 1;

// A fifth of the blocks lack one at first. Each cube has its turn on one day in so many, so that little moves in a day.
constexpr uint64_t kDaysForSecondSteadyHome = 30;

// Of one block's places that need another holder.
struct Places {
  int to_fill = 0, stuck = 0;
};

// Of the homes that have a trait, which is given by id.
int count(const std::vector<char>& trait, const Replicas& homes) {
  return trait[homes[0]] + trait[homes[1]] + trait[homes[2]];
}

class NeedFinder {
 public:
  explicit NeedFinder(const RepairView& view)
      : view_(view),
        troubled_(UINT16_MAX + 1, true),
        absent_(UINT16_MAX + 1),
        part_time_(UINT16_MAX + 1),
        takers_(view) {
    for (size_t id = 0; id < view.holders.size(); ++id) {
      troubled_[id] = view.holders[id].presence == HolderView::gone || view.holders[id].draining;
      absent_[id] = view.holders[id].presence == HolderView::absent;
      part_time_[id] = view.holders[id].part_time;
    }
    for (const HolderId holder : view.findings.lost.holders()) troubled_[holder] = true;
    for (const CopyJob& job : view.running) busy_cubes_.emplace(job.of, job.cube);
    for (const auto& [cube, failure] : view.failed) {
      if (failure.resting) busy_cubes_.insert(cube);
    }
  }

  Needs find() && {
    const size_t tables = view_.block_tables.size();
    for (size_t n = 0; n < tables; ++n) survey(view_.block_tables[(view_.seed % tables + n) % tables]);
    for (const Reinstatement& one : plan_reinstatements(view_, found_.keeping)) add(one);
    return std::move(found_);
  }

 private:
  void survey(const BlockTable& block_table) {
    std::optional<Cubes> cubes;  // A timestep that needs nothing leaves its tree packed.
    const auto cube_of = [&](BlockId block) {
      return (cubes ? *cubes : cubes.emplace(block_table.tree(), block_table.cluster_edge())).of(block);
    };
    const uint64_t bytes = block_bytes(block_table.packed_tree().finest_geometry());
    const std::vector<Copy> spare_copies = view_.findings.spare.of(block_table.key());
    const bool is_hidden = view_.hidden.contains(block_table.key().dataset);
    for (const BlockId block : block_table.saved_blocks()) {
      const Replicas& replicas = block_table.replicas()[block];
      const int steady = kCopies - count(part_time_, replicas);
      const bool lacks_steady = steady == 0 || (steady < view_.steady_homes && has_turn(block_table, cube_of(block)));
      const int absent = count(absent_, replicas);
      if (absent == 0 && count(troubled_, replicas) == 0 && !lacks_steady) continue;
      const std::vector<HolderId> spares =
          live_spares(std::ranges::equal_range(spare_copies, block, {}, &Copy::block), replicas);
      if (count(troubled_, replicas) == 0 && !lacks_steady && spares.empty()) {  // It only waits, as most do at night.
        if (is_hidden && absent == kCopies) continue;
        found_.counts.blocks_short += 1;
        found_.counts.blocks_unreadable += absent == kCopies;
        found_.counts.blocks_short_for_now += only_waits(block_table, block, kCopies - absent);
        continue;
      }
      CopyNeed need{&block_table, cube_of(block), replicas};
      Places places = examine(block, bytes, spares, need);
      const size_t copies = need.sources.size();
      if (is_hidden && copies == 0 && spares.empty()) continue;
      found_.counts.blocks_short += copies < kCopies;
      found_.counts.blocks_unreadable += copies == 0;
      found_.counts.blocks_short_for_now += only_waits(block_table, block, copies);
      need.sources.insert(need.sources.end(), spares.begin(), spares.end());
      if (need.sources.empty()) continue;
      found_.counts.copies_stuck += places.stuck;
      const bool is_repair = places.to_fill > 0;
      if (is_repair) {
        need.steady_only = wants_steady(view_, replicas, need.place) && has_steady_room(need, need.place, bytes);
        need.target = choose_spare(need, bytes, spares);
      } else if (lacks_steady && find_place_for_steady(bytes, spares, need)) {
        places.to_fill = 1;
      } else {
        continue;
      }
      if (need.target != kNoHolder) found_.keeping.insert(need.target);
      found_.counts.copies_to_make += places.to_fill;
      found_.counts.bytes_to_copy += (places.to_fill - int{need.target != kNoHolder}) * bytes;
      add(is_repair ? copies : steady == 0 ? kCopies : kImprovement, need, block);
    }
  }

  // Whether it can be read, and each of its other copies is with a part-time holder that is expected back.
  bool only_waits(const BlockTable& block_table, BlockId block, size_t live_copies) const {
    const auto expected = std::ranges::count_if(block_table.replicas()[block], [&](HolderId id) {
      return absent_[id] && part_time_[id] &&
             !(troubled_[id] && view_.findings.lost.contains({block_table.key(), block, id}));
    });
    return live_copies > 0 && expected > 0 && live_copies + expected == kCopies;
  }

  bool has_turn(const BlockTable& block_table, CubeId cube) const {
    const TimestepKey of{view_.families.founder_of(block_table.key().dataset), block_table.key().timestep};
    return (seed_of(of, cube) + view_.day) % kDaysForSecondSteadyHome == 0;
  }

  bool has_steady_room(const CopyNeed& need, int place, uint64_t bytes) const {
    return takers_.most_room(need.replicas, place, true) >= bytes;
  }

  void add(size_t urgency, const CopyNeed& need, BlockId block) {
    if (busy_cubes_.contains({need.block_table->key(), need.cube})) return;
    auto& needs = found_.by_urgency[urgency];
    const size_t most = std::max(kFewestNeeds, kNeedsForEachHolder * view_.holders.size());
    if (needs.size() < most || needs.contains(need)) needs[need].push_back(block);
  }

  void add(const Reinstatement& one) {
    const Replicas& replicas = one.block_table->replicas()[one.blocks[0]];
    CopyNeed need{one.block_table, one.cube, replicas, one.place, false, {replicas.begin(), replicas.end()},
                  one.holder};
    need.sources.push_back(one.holder);
    found_.counts.copies_to_make += one.blocks.size();
    if (view_.holder(one.holder).shunned) return;
    for (const BlockId block : one.blocks) add(kImprovement, need, block);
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
      const auto takes_place = [&](HolderId spare) { return spare_fits(need, place, spare); };
      const auto ends_grace = [&](HolderId spare) {
        return view_.holder(spare).draining || (takes_place(spare) && fits_place(view_, need.replicas, place, spare));
      };
      const bool gone = holder.presence == HolderView::gone ||
                        (holder.presence == HolderView::absent && std::ranges::any_of(spares, ends_grace));
      const int urgency = lost ? 3 : gone ? 2 : int{holder.draining};
      if (urgency == 0) continue;
      const bool can_be_filled =
          std::ranges::any_of(spares, takes_place) || takers_.most_room(need.replicas, place, false) >= bytes;
      ++(can_be_filled ? places.to_fill : places.stuck);
      if (can_be_filled && urgency > worst) {
        worst = urgency;
        need.place = place;
      }
    }
    return places;
  }

  // In place of a part-time home. False if no steady holder has the block, or room for it.
  bool find_place_for_steady(uint64_t bytes, std::vector<HolderId> spares, CopyNeed& need) const {
    std::erase_if(spares, [&](HolderId id) { return part_time_[id]; });
    need.steady_only = true;
    std::optional<int> with_room;
    for (int turn = 0; turn < kCopies; ++turn) {
      need.place = static_cast<int>((need.cube + turn) % kCopies);
      if (!part_time_[need.replicas[need.place]]) continue;
      need.target = choose_spare(need, bytes, spares);
      if (need.target != kNoHolder) return true;
      if (has_steady_room(need, need.place, bytes)) with_room = need.place;
    }
    need.place = with_room.value_or(0);
    return with_room.has_value();
  }

  // It needs no room for the copy. A draining one will do if the block cannot be read otherwise.
  bool spare_fits(const CopyNeed& need, int place, HolderId spare) const {
    HolderView holder = view_.holder(spare);
    if (need.is_unreadable) holder.draining = false;
    return holder.can_take(0) && fits_groups(view_, need.replicas, place, spare);
  }

  // One that failed last, or is draining, is only the last resort.
  HolderId choose_spare(const CopyNeed& need, uint64_t bytes, const std::vector<HolderId>& spares) const {
    HolderId last_resort = kNoHolder;
    for (const HolderId id : spares) {
      if (!spare_fits(need, need.place, id)) continue;
      if (need.steady_only && !fits_place(view_, need.replicas, need.place, id)) continue;
      const auto failed = view_.failed.find({need.block_table->key(), need.cube});
      if ((failed == view_.failed.end() || failed->second.target != id) && !view_.holder(id).draining) return id;
      if (takers_.most_room(need.replicas, need.place, need.steady_only) < bytes) last_resort = id;
    }
    return last_resort;
  }

  std::vector<HolderId> live_spares(std::span<const Copy> copies, const Replicas& replicas) const {
    std::vector<HolderId> spares;
    for (const Copy& copy : copies) {
      const bool is_live = view_.holder(copy.holder).presence == HolderView::live;
      if (is_live && !is_home(replicas, copy.holder)) spares.push_back(copy.holder);
    }
    return spares;
  }

  const RepairView& view_;
  std::vector<char> troubled_, absent_, part_time_;  // By id. Most blocks need no closer look.
  const CopyTargets takers_;
  std::set<CubeKey> busy_cubes_;
  Needs found_;
};

}  // namespace

Needs find_needs(const RepairView& view) { return NeedFinder(view).find(); }

bool CopyNeed::admits(const RepairView& view, HolderId holder) const {
  return fits_groups(view, replicas, place, holder) && !(steady_only && view.holder(holder).part_time);
}

CopyTargets::CopyTargets(const RepairView& view) : view_(view) {
  for (size_t id = 0; id < view.holders.size(); ++id) {
    if (!view.holders[id].can_take(1)) continue;
    HolderId& taker = roomiest_.try_emplace({view.holders[id].group, view.holders[id].part_time}, id).first->second;
    if (view.holders[id].room_bytes > view.holders[taker].room_bytes) taker = id;
  }
}

uint64_t CopyTargets::most_room(const Replicas& replicas, int place, bool steady_only) const {
  uint64_t most = 0;
  for (const auto& [kind, taker] : roomiest_) {
    if (steady_only && view_.holder(taker).part_time) continue;
    if (fits_groups(view_, replicas, place, taker)) most = std::max(most, view_.holder(taker).room_bytes);
  }
  return most;
}

}  // namespace dlvr
