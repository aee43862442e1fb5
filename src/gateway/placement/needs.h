// Which places among blocks' replicas need another holder. No I/O.
#pragma once

#include <array>
#include <map>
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
  auto operator<=>(const CopyNeed&) const = default;
};

struct NeedCounts {
  uint64_t blocks_short = 0, blocks_unreadable = 0;
  uint64_t copies_to_make = 0, bytes_to_copy = 0;  // Those of running jobs included.
  uint64_t copies_stuck = 0;                       // Besides those: no holder can take them.
};

struct Needs {
  // The most urgent first, which is by live copies on record. Cubes that have a job, or rest, are left out.
  std::array<std::map<CopyNeed, std::vector<BlockId>>, kCopies + 1> by_urgency;
  NeedCounts counts;
};

// Those of copies that are lost, on a holder that is gone, or on a draining one.
Needs find_needs(const RepairView& view);

// Whether a holder that has the copy already can take the place.
bool spare_fits(const RepairView& view, const CopyNeed& need, int place, HolderId spare);

// The holders that can take copies.
class Takers {
 public:
  explicit Takers(const RepairView& view);

  // Among those that could take this place.
  uint64_t most_room(const Replicas& replicas, int place) const;

 private:
  const RepairView& view_;
  std::map<int, HolderId> roomiest_;  // Of each group.
};

}  // namespace dlvr
