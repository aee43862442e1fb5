// Which copies that have come back go on record again. No I/O.
#pragma once

#include <set>
#include <vector>

#include "gateway/placement/repair_view.h"

namespace dlvr {

// A holder that has these blocks of one cube as spare copies takes a place among their replicas.
struct Reinstatement {
  const BlockTable* block_table = nullptr;
  CubeId cube = 0;
  std::vector<BlockId> blocks;
  int place = 0;
  HolderId holder = 0;
};

// Brings holders that were replaced while they were away back to their shares, without moving a byte. Each takes the
// places of the fullest homes, and leaves them fuller than itself, so none is ever undone. Only for blocks whose homes
// are all live and staying, and for one holder of each cube at a time. `keeping` gets all holders that have a turn.
std::vector<Reinstatement> plan_reinstatements(const RepairView& view, std::set<HolderId>& keeping);

}  // namespace dlvr
