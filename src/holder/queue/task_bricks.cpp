#include "holder/queue/task_bricks.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/protocol/drawn_bytes.h"
#include "common/view/ray_sieve.h"

namespace dlvr {
namespace {

// A region may serve both whole blocks and parts, and its range is then one of parts.
void widen(TreeRange& range, const TreeBox& box, const BlockTree& tree) {
  if (box.depth == range.depth) {
    for (int axis = 0; axis < 3; ++axis) {
      range.places.low[axis] = std::min(range.places.low[axis], box.at[axis]);
      range.places.high[axis] = std::max(range.places.high[axis], box.at[axis] + 1);
    }
    return;
  }
  if (box.depth > range.depth) {
    for (int axis = 0; axis < 3; ++axis) range.places.low[axis] *= 2, range.places.high[axis] *= 2;
    range.depth = box.depth;
  }
  range.places = overlap(enclosing(range.places, box.places_at(range.depth)), tree.geometry_of(range.first()).grid());
}

}  // namespace

TaskBricks bricks_of(const Subject& subject, const Task& task) {
  const BlockTree tree(subject.geometry);
  TaskBricks bricks{.use_of_block = std::vector(task.levels->size(), TaskBricks::kNone)};
  std::vector<BrickUse>& uses = bricks.uses;
  std::vector<BrickUse> colours;
  size_t drawn = 0;
  const auto add = [&](const DrawnBlock& block) {
    const TreeBox stored = task.from_parts ? block.box : tree.region_around(block.box, task.region);
    BrickKey key{subject.timestep,
                 task.region,
                 block.level,
                 task.region ? tree.id_of(stored) : block.id,
                 task.is_from_blocks() ? task.fingerprints[drawn] : subject.content,
                 part_of(stored),
                 task.bits};
    uses.push_back({key, stored, TreeRange::of(block.box)});
    if (subject.colours) {
      key.of = subject.colours->timestep;
      key.fingerprint = task.is_from_blocks() ? task.colour_fingerprints[drawn] : subject.colours->content;
      key.bits = kEveryBit;
      colours.push_back({key, stored, TreeRange::of(block.box), true});
    }
    return static_cast<int32_t>(uses.size() - 1);
  };
  // A region's blocks at one level share a brick, and so do a block's parts.
  std::array<int32_t, kLevels> of_region{};
  of_region.fill(TaskBricks::kNone);
  boost::unordered_flat_map<uint64_t, int32_t> of_block;
  // A sketch of a refined mesh lists tens of thousands of leaves between its rays. A prefetch has no stripes or view.
  const auto sieve =
      task.ids.empty() || !task.stripes ? std::nullopt : std::optional(RaySieve(subject.view, task.stripes));
  for_each_drawn_block(subject.geometry, task, [&](const DrawnBlock& block) {
    int32_t& use = bricks.use_of_block[block.offset];
    if (sieve && !sieve->may_meet(tree.bounds_of(block.box))) {
      use = TaskBricks::kNone;
    } else if (task.region || (block.box.is_part() && !task.from_parts)) {
      int32_t& shared =
          task.region
              ? of_region[block.level]
              : of_block.try_emplace(uint64_t{block.id} * kLevels + block.level, TaskBricks::kNone).first->second;
      if (shared == TaskBricks::kNone) shared = add(block);
      widen(uses[use = shared].drawn, block.box, tree);
    } else {
      use = add(block);
    }
    if (use != TaskBricks::kNone) uses[use].drawn_bytes += drawn_bytes_of(subject.geometry, block.box, block.level);
    ++drawn;
  });
  for (size_t n = 0; n < colours.size(); ++n) {
    colours[n].drawn = uses[n].drawn;
    colours[n].drawn_bytes = uses[n].drawn_bytes;
  }
  uses.insert(uses.end(), colours.begin(), colours.end());
  return bricks;
}

std::shared_ptr<const TileChooser> make_chooser(const Subject& subject, const BrickUse& use) {
  const Geometry geometry = BlockTree(subject.geometry).geometry_of(use.drawn.first());
  return std::make_shared<const TileChooser>(use.is_of_colours ? TileChooser::for_colours(geometry, subject.view)
                                                               : TileChooser(geometry, subject.view));
}

}  // namespace dlvr
