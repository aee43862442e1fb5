// Which places among blocks' replicas need another holder. No I/O.
#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "gateway/placement/repair_view.h"

namespace dlvr {

// Blocks of one cube that have the same replicas and the same trouble.
struct CopyNeed {
  const BlockTable* block_table = nullptr;
  CubeId cube = 0;
  Replicas replicas{};
  int place = 0;
  bool is_unreadable = false;     // No copy on record is live.
  std::vector<HolderId> sources;  // Live, with the blocks.
  HolderId target = kNoHolder;    // One of those that is to take the place, so that no bytes move.
  bool steady_only = false;       // The block needs a steady home here, and a steady holder has room.

  // Whether this holder may take the place, if it has room.
  bool admits(const RepairView& view, HolderId holder) const;
  auto operator<=>(const CopyNeed&) const = default;
};

struct NeedCounts {
  uint64_t blocks_short = 0, blocks_unreadable = 0;
  uint64_t blocks_short_for_now = 0;               // See RepairStatus.
  uint64_t copies_to_make = 0, bytes_to_copy = 0;  // Those of running jobs included.
  uint64_t copies_stuck = 0;                       // Besides those: no holder can take them.
};

struct Needs {
  // The most urgent first, which is by live copies on record, and last what is only an improvement. Cubes that
  // have a job, or rest, are left out.
  std::array<std::map<CopyNeed, std::vector<BlockId>>, kCopies + 2> by_urgency;
  NeedCounts counts;
  std::set<HolderId> keeping;  // Some of their spare copies are to go on record. Other holders' may be dropped.
};

// Those of copies that are lost, on a holder that is gone, or on a draining one; of blocks that lack a steady home;
// and of copies that have come back.
Needs find_needs(const RepairView& view);

// The holders that can take copies.
class CopyTargets {
 public:
  explicit CopyTargets(const RepairView& view);

  // Among those that could take this place.
  uint64_t most_room(const Replicas& replicas, int place, bool steady_only) const;

 private:
  const RepairView& view_;
  std::map<std::pair<int, bool>, HolderId> roomiest_;  // By group, and by whether they are part-time.
};

}  // namespace dlvr
