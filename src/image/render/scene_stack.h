// Scenes that lie behind one another, drawn as one partial image. Each may have a tier of its own, or be of parts.
#pragma once

#include <deque>
#include <span>

#include "common/volume/block_tree.h"
#include "image/render/caster.h"

namespace dlvr {

// One stack may draw on many threads at once. The view must outlive it.
class SceneStack {
 public:
  // `geometry` is tier 0's, as NearZero leaves it for the tree's finest tier. `ranges` run front to back, and `scenes`
  // has the bricks of each.
  SceneStack(const Geometry& geometry, const View& view, const std::shared_ptr<const Optics>& optics,
             std::span<const TreeRange> ranges, std::vector<Scene> scenes);

  // As Caster::draw.
  double draw(int stripe_index, const std::atomic<bool>& cancelled, Stripe& stripe, const Pause& pause = {}) const;

 private:
  std::deque<Caster> casters_;
};

}  // namespace dlvr
