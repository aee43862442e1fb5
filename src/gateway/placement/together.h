// Keeps the blocks of a family's datasets on the same holders. No I/O.
//
// A copy that must be made anyway goes where the family's others are, or are going. Whatever is apart after that moves
// to the lead's holders, once nothing needs repair. Where such a holder is full, the lead's copy moves to the
// follower's holder instead. Only a lead moves for the sake of balance.
#pragma once

#include "gateway/placement/rebalance.h"

namespace dlvr {

// The families among a view's block tables.
class FamilyTables {
 public:
  explicit FamilyTables(const RepairView& view);

  // With this one, and the lead first. Empty if it has no family.
  std::span<const BlockTable* const> with(const TimestepKey& key) const;
  // Null if that is the key's own table, or there is none.
  const BlockTable* lead_of(const TimestepKey& key) const;
  // What a move of so many bytes does to holders' fills. A lead's counts for its followers', and theirs for nothing.
  double with_followers(const TimestepKey& key, uint64_t bytes) const;
  // Whether a lead's copy could stay on this holder, as its followers' have some room there.
  bool leaves_room(const BlockTable& lead, const HolderView& holder) const;

 private:
  using Tables = std::vector<const BlockTable*>;

  const Families& families_;
  std::map<TimestepKey, std::shared_ptr<const Tables>> tables_;
};

// Where repair should put a copy, for it to stay with its family.
class FamilyTargets {
 public:
  explicit FamilyTargets(const RepairView& view);

  // One that could take the job, if it were not busy.
  std::optional<HolderId> find(const CopyNeed& need, const CopyJob& job) const;
  void note(const CopyJob& job);

 private:
  const RepairView& view_;
  const FamilyTables families_;
  std::map<CubeKey, HolderId> going_;
};

// The place among `replicas` that one of the lead's holders should take, if any.
std::optional<int> place_to_follow(const RepairView& view, const Replicas& replicas, const Replicas& lead,
                                   HolderId holder);

Moves plan_following(const RepairView& view);

}  // namespace dlvr
