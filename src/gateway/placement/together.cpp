#include "gateway/placement/together.h"

#include "gateway/placement/bookings.h"
#include "gateway/placement/census.h"

namespace dlvr {
namespace {

CubeKey cube_of(const BlockTable& table, BlockId block) {
  return {table.key(), Cubes(table.tree(), table.cluster_edge()).of(block)};
}

class Follower {
 public:
  explicit Follower(const RepairView& view) : view_(view), bookings_(view, {}) {
    for (const CopyJob& job : view.running) busy_.emplace(job.of, job.cube);
    for (const auto& [cube, failure] : view.failed) {
      if (failure.resting) busy_.insert(cube);
    }
  }

  Moves plan() && {
    for (const BlockTable& table : view_.block_tables) {
      const BlockTable* lead = families_.lead_of(table.key());
      if (!lead) continue;
      for (const BlockId block : table.saved_blocks()) {
        if (!std::ranges::is_permutation(table.replicas()[block], lead->replicas()[block])) follow(table, *lead, block);
      }
    }
    return std::move(moves_);
  }

 private:
  void follow(const BlockTable& table, const BlockTable& lead, BlockId block) {
    const Replicas &ours = table.replicas()[block], &theirs = lead.replicas()[block];
    const uint64_t bytes = block_bytes(table.tree());
    for (const HolderId target : theirs) {
      const std::optional<int> place = place_to_follow(view_, ours, theirs, target);
      if (!place || !is_staying(target)) continue;
      if (view_.holder(target).room_bytes >= bytes) {
        move(table, lead, block, *place, target);
      } else if (!move_lead(table, lead, block, target)) {
        ++moves_.copies_stuck;
      }
    }
  }

  bool is_staying(HolderId id) const {
    return view_.holder(id).presence == HolderView::live && !view_.holder(id).draining;
  }

  // Off a full holder. False if none of the follower's has room either.
  bool move_lead(const BlockTable& follower, const BlockTable& lead, BlockId block, HolderId full) {
    const Replicas& replicas = lead.replicas()[block];
    const auto place = static_cast<int>(std::ranges::find(replicas, full) - replicas.begin());
    // With room for the whole family, or another follower would send it on again.
    const auto bytes = static_cast<uint64_t>(families_.with_followers(lead.key(), block_bytes(lead.tree())));
    const Replicas& targets = follower.replicas()[block];
    const auto* const target = std::ranges::find_if(targets, [&](HolderId id) {
      return is_staying(id) && view_.holder(id).room_bytes >= bytes && fits_place(view_, replicas, place, id);
    });
    if (target != targets.end()) move(lead, follower, block, place, *target);
    return target != targets.end();
  }

  // To a holder of the other table's.
  void move(const BlockTable& table, const BlockTable& other, BlockId block, int place, HolderId target) {
    const uint64_t bytes = block_bytes(table.tree());
    ++moves_.copies_left;
    moves_.bytes_left += bytes;
    if (!bookings_.can_receive(target, bytes)) return;
    const CubeKey cube = cube_of(table, block);
    if (!busy_.contains(cube) && !busy_.contains(cube_of(other, block)))
      book({cube.first, cube.second, {}, table.replicas()[block], place, target}, table, other);
  }

  void book(CopyJob job, const BlockTable& table, const BlockTable& other) {
    const uint64_t bytes = block_bytes(table.tree());
    for (const BlockId block : Cubes(table.tree(), table.cluster_edge()).blocks_of(job.cube)) {
      if (table.replicas()[block] != job.replicas || !is_home(other.replicas()[block], job.target)) continue;
      if (!bookings_.can_receive(job.target, job.bytes + bytes)) break;
      job.blocks.push_back(block);
      job.bytes += bytes;
    }
    std::ranges::copy_if(job.replicas, std::back_inserter(job.sources),
                         [&](HolderId id) { return view_.holder(id).presence == HolderView::live; });
    if (job.sources.empty() || !bookings_.can_send(job)) return;
    bookings_.book(job);
    busy_.emplace(job.of, job.cube);
    moves_.jobs.push_back(std::move(job));
  }

  const RepairView& view_;
  const FamilyTables families_{view_};
  Bookings bookings_;
  std::set<CubeKey> busy_;
  Moves moves_;
};

}  // namespace

FamilyTables::FamilyTables(const RepairView& view) : families_(view.families) {
  std::map<TimestepKey, const BlockTable*> by_key;
  for (const BlockTable& table : view.block_tables) {
    if (!families_.members_with(table.key().dataset).empty()) by_key[table.key()] = &table;
  }
  const auto find = [&](const TimestepKey& key) { return by_key.contains(key) ? by_key.at(key) : nullptr; };
  for (const auto& [key, table] : by_key) {
    if (tables_.contains(key)) continue;
    const auto tables = std::make_shared<const Tables>(families_.tables_with(key, table->packed_tree().digest(), find));
    for (const BlockTable* member : *tables) tables_[member->key()] = tables;
  }
}

std::span<const BlockTable* const> FamilyTables::with(const TimestepKey& key) const {
  const auto found = tables_.find(key);
  return found == tables_.end() ? std::span<const BlockTable* const>() : *found->second;
}

const BlockTable* FamilyTables::lead_of(const TimestepKey& key) const {
  const std::span tables = with(key);
  return tables.empty() || tables.front()->key() == key ? nullptr : tables.front();
}

double FamilyTables::with_followers(const TimestepKey& key, uint64_t bytes) const {
  return lead_of(key) ? 0 : static_cast<double>(bytes * std::max<size_t>(with(key).size(), 1));
}

bool FamilyTables::leaves_room(const BlockTable& lead, const HolderView& holder) const {
  return with(lead.key()).size() < 2 || holder.room_bytes >= block_bytes(lead.tree());
}

FamilyTargets::FamilyTargets(const RepairView& view) : view_(view), families_(view) {
  for (const CopyJob& job : view.running) note(job);
}

void FamilyTargets::note(const CopyJob& job) {
  if (!families_.with(job.of).empty()) going_[{job.of, job.cube}] = job.target;
}

std::optional<HolderId> FamilyTargets::find(const CopyNeed& need, const CopyJob& job) const {
  const auto fits = [&](HolderId id) { return view_.holder(id).can_take(job.bytes) && need.admits(view_, id); };
  const BlockId block = job.blocks.front();
  for (const BlockTable* other : families_.with(job.of)) {
    if (other->key() == job.of || !is_saved(other->replicas()[block])) continue;
    if (const auto going = going_.find(cube_of(*other, block)); going != going_.end() && fits(going->second))
      return going->second;
    for (const HolderId home : other->replicas()[block]) {
      if (fits(home) && !view_.findings.lost.contains({other->key(), block, home})) return home;
    }
  }
  return std::nullopt;
}

std::optional<int> place_to_follow(const RepairView& view, const Replicas& replicas, const Replicas& lead,
                                   HolderId holder) {
  if (!is_home(lead, holder) || is_home(replicas, holder)) return std::nullopt;
  for (int place = 0; place < kCopies; ++place) {
    if (!is_home(lead, replicas[place]) && fits_place(view, replicas, place, holder)) return place;
  }
  return std::nullopt;
}

Moves plan_following(const RepairView& view) { return view.families.empty() ? Moves() : Follower(view).plan(); }

}  // namespace dlvr
