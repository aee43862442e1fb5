#pragma once

#include "common/protocol/work.h"
#include "common/volume/block_tree.h"

namespace dlvr {

// A block or a part that a task draws.
struct DrawnBlock {
  size_t offset = 0;  // In Task::levels.
  TreeBox box;
  BlockId id = 0;
  Level level = 0;
};

// Calls visit(DrawnBlock) for each, in the order of the task's fingerprints. `geometry` is its subject's.
template <class Visit>
void for_each_drawn_block(const Geometry& geometry, const Task& task, Visit visit) {
  const IndexBox grid = geometry.grid();
  const std::vector<Level>& levels = *task.levels;
  size_t n = 0, drawn = 0;
  for (const TreeRange& scene : task.scenes) {
    const IndexBox& box = scene.places;
    const int up = scene.depth;
    for (int32_t z = box.low[2]; z < box.high[2]; ++z) {
      for (int32_t y = box.low[1]; y < box.high[1]; ++y) {
        for (int32_t x = box.low[0]; x < box.high[0]; ++x, ++n) {
          if (levels[n] == kMissing) continue;
          const auto id =
              task.ids.empty() ? static_cast<BlockId>(grid.offset({x >> up, y >> up, z >> up})) : task.ids[drawn++];
          visit(DrawnBlock{n, scene.box_at({x, y, z}), id, levels[n]});
        }
      }
    }
  }
}

// Names the place of a task, which may draw nothing there.
inline BlockId corner_of(const Geometry& geometry, const Task& task) {
  return task.ids.empty() ? BlockTree(geometry).id_of(task.scenes.front().first()) : task.ids.front();
}

}  // namespace dlvr
