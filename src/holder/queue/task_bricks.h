// Which bricks a task is drawn from.
#pragma once

#include "common/protocol/task_blocks.h"
#include "common/tiles/tile_chooser.h"

namespace dlvr {

// A brick, and what one task draws from it.
struct BrickUse {
  BrickKey key;
  TreeBox stored;   // The block, region or part that it covers.
  TreeRange drawn;  // Tight around the blocks or parts that are drawn from it.
  bool is_of_colours = false;
  double drawn_bytes = 0;  // Of those blocks or parts, by drawn_bytes_of.
};

struct TaskBricks {
  static constexpr int32_t kNone = -1;

  // Each brick once. If the subject has colours, the second half is theirs, in the order of the first.
  std::vector<BrickUse> uses;
  std::vector<int32_t> use_of_block;  // As Task::levels runs: a place in the first field's uses, or kNone.
};

TaskBricks bricks_of(const Subject& subject, const Task& task);

// It takes the places of `use.drawn` as its blocks.
std::shared_ptr<const TileChooser> make_chooser(const Subject& subject, const BrickUse& use);

}  // namespace dlvr
