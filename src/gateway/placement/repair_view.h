// What the director knows of holders and their copies when it plans.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "catalog/records/families.h"
#include "gateway/placement/copy_set.h"
#include "gateway/placement/cubes.h"

namespace dlvr {

struct HolderView {
  enum Presence {
    live,
    absent,  // For less than its grace period.
    gone,
  };
  Presence presence = absent;
  bool draining = false;
  bool settled = false;  // Live for a whole grace period, so worth giving its share.
  int group = 0;
  double speed = 1;
  uint64_t room_bytes = UINT64_MAX;
  bool shunned = false;  // It has just failed to take a copy.
  bool part_time = false;

  bool can_take(uint64_t bytes) const { return presence == live && !draining && !shunned && room_bytes >= bytes; }
};

// Where holders' disks are known to differ from the record.
struct Findings {
  CopySet lost;
  CopySet spare;  // Good copies that are not on record.
};

// Copies some blocks of one cube to `target`, which then takes one place among their replicas.
struct CopyJob {
  // If not, the target has the blocks already, and only reads them back.
  bool moves_bytes() const { return std::ranges::find(sources, target) == sources.end(); }

  TimestepKey of;
  CubeId cube = 0;
  std::vector<BlockId> blocks;
  Replicas replicas{};
  int place = 0;
  HolderId target = 0;            // May be replicas[place] itself.
  std::vector<HolderId> sources;  // The first is asked first.
  uint64_t bytes = 0;
  bool adopts_draining = false;  // The target is draining, but has the blocks' only live copies.
};

using CubeKey = std::pair<TimestepKey, CubeId>;

// A cube whose last job failed.
struct FailedCube {
  bool resting = false;  // It is not to be tried yet.
  HolderId target = 0;   // Of that job. The next goes to another, if there is one.
};

struct RepairView {
  const HolderView& holder(HolderId id) const;

  std::vector<BlockTable> block_tables;
  std::vector<HolderView> holders;  // By id.
  Findings findings;
  std::vector<CopyJob> running;
  std::map<CubeKey, FailedCube> failed;
  uint64_t seed = 0;
  int steady_homes = 1;  // That each block should have. See steady_homes_wanted().
  int64_t day = 0;       // Rises by one every 24 hours.
  Families families;
  std::set<DatasetId> hidden;  // They are repaired, but a block of theirs that has no copy was deleted, and is no loss.
};

// Whether `holder` could take this place without sharing a group with the other two.
bool fits_groups(const RepairView& view, const Replicas& replicas, int place, HolderId holder);

// The same, and without taking away a steady home that the block should have.
bool fits_place(const RepairView& view, const Replicas& replicas, int place, HolderId holder);

// Whether the other two places have fewer steady holders than the block should have.
bool wants_steady(const RepairView& view, const Replicas& replicas, int place);

int steady_homes_wanted(std::span<const HolderView> holders);

}  // namespace dlvr
