#pragma once

#include "common/protocol/work.h"
#include "common/volume/block_tree.h"

namespace dlvr {

// Calls visit(offset in the task's box, id, level) for each block that a task draws, in the order of its fingerprints.
template <class Visit>
void for_each_drawn_block(const BlockTree& tree, const Task& task, Visit visit) {
  DLVR_CHECK(tree.is_uniform());  // A task names blocks of tier 0.
  const std::vector<Level>& levels = *task.levels;
  const IndexBox& box = task.blocks;
  size_t n = 0;
  for (int32_t z = box.low[2]; z < box.high[2]; ++z) {
    for (int32_t y = box.low[1]; y < box.high[1]; ++y) {
      for (int32_t x = box.low[0]; x < box.high[0]; ++x, ++n) {
        if (levels[n] != kMissing) visit(n, tree.id_of(TreeBox::block({x, y, z})), levels[n]);
      }
    }
  }
}

}  // namespace dlvr
