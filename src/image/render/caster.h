// The ray caster: some blocks in, one stripe of their partial image out.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "common/view/stripe.h"
#include "common/view/view.h"
#include "common/volume/tier_faces.h"
#include "common/volume/voxels.h"
#include "image/render/work.h"

namespace dlvr {

// One level of a block or of a region, with its border, ready to be drawn. Immutable. It may be cropped to any box that
// reaches 3 voxels past all that the rays meet and the transfer function tints, since steps are cut at its faces.
class Brick;
std::shared_ptr<const Brick> make_brick(const Geometry& geometry, const Voxels& voxels);
size_t memory_bytes(const Brick& brick);

// A transfer function, ready to be drawn with. Immutable, and worth keeping from frame to frame.
class Optics;
std::shared_ptr<const Optics> make_optics(const Transfer& transfer);

// A box of blocks, each at its own level.
struct Scene {
  IndexBox blocks;
  // For each block of the box: a brick that covers it, at the level to draw it at, or null to leave it out.
  std::vector<std::shared_ptr<const Brick>> bricks;
  // Likewise of the view's `colour_by` field, each at the level of the first. Null, or none at all, stands for no data.
  std::vector<std::shared_ptr<const Brick>> colours;
  uint32_t layers = 0;                // As RoundingRule takes them.
  std::vector<TierFaces> tier_faces;  // For each block, or for none. Only surfaces need them.
};

// Draws a scene's blocks front to back. One caster may draw on many threads at once.
class Caster {
 public:
  Caster(const Geometry& geometry, const View& view, std::shared_ptr<const Optics> optics, Scene scene);
  ~Caster();

  // Overwrites `stripe`, and returns the effort that it took (common/volume/effort.h). Returns soon after `cancelled`
  // is set, leaving the stripe unfinished.
  double draw(int stripe_index, const std::atomic<bool>& cancelled, Stripe& stripe, const Pause& pause = {}) const {
    return draw_and_count(stripe_index, cancelled, stripe, pause).effort;
  }
  Work draw_and_count(int stripe_index, const std::atomic<bool>& cancelled, Stripe& stripe,
                      const Pause& pause = {}) const;

 private:
  class State;
  std::unique_ptr<const State> state_;
};

}  // namespace dlvr
