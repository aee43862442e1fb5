// Groups the blocks that a stripe meets into boxes, each of which the kernel draws in one go.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "image/render/caster.h"
#include "image/render/colouring.h"
#include "image/rounding/rounding_rule.h"

namespace dlvr {

// A holder may draw only a few stripes of a large scene, so a block is first looked at when a stripe meets it. Many
// threads may use one finder at once. The stage and the optics must outlive it.
class BoxFinder {
 public:
  BoxFinder(const Geometry& geometry, const View& view, const Stage& stage, const Optics& optics, Scene scene);

  // Appends them front to back.
  void find(int stripe_index, std::vector<BoxToDraw>& boxes) const;

 private:
  // A brick that may have an opacity.
  struct Paint {
    const Brick& brick;
    Occupancy occupancy;
    ReachableOptics optics;
    Sensitivity sensitivity;  // Of all its values.
    double span;              // As RoundingRule::at takes it.
    std::vector<Foot> feet;
  };

  // What a brick adds in one block. One that is clear may need doubles too: then the kernel's rounding could tint it.
  struct Verdict {
    bool is_known : 1 = false, is_tinted : 1 = false, has_steep : 1 = false;
    Precision precision = Precision::floats;
  };

  struct Block {
    Index3 at;
    const Paint* paint;  // Null if it adds nothing.
  };

  const Cells& cells_for(const Brick& brick) const;
  const Paint* paint_of(const Index3& block) const;
  const Brick* colour_brick_of(const Index3& block) const;
  Precision precision_among(const Paint& paint, const IndexBox& voxels, const RoundingRule::Leeway& leeway,
                            std::vector<SteepSpot>& spots) const;
  Precision precision_of(const Paint& paint, const Index3& block, const IndexBox& own,
                         std::vector<SteepSpot>& spots) const;
  Box on_stage(const Brick& brick, const IndexBox& voxels) const;
  Verdict judge(const Paint& paint, const Index3& block) const;
  // Remembers it, if this is the block's own brick.
  Verdict verdict_on(const Paint& paint, const Index3& block) const;
  void divide(std::span<Block> blocks, int stripe_index, std::vector<BoxToDraw>& boxes) const;
  bool draws_as_one(std::span<const Block> blocks, const IndexBox& box, const Paint& paint) const;
  double widest_beam_pixels(const IndexBox& box, const Paint& paint) const;
  BoxToDraw describe(const IndexBox& box, const Paint& paint, int stripe_index) const;

  Geometry geometry_;
  const Stage& stage_;
  const Optics& optics_;
  RoundingRule rule_;
  bool has_surfaces_;
  std::unique_ptr<const Colouring> colouring_;
  Scene scene_;
  Index3 corner_;  // The scene's first voxel.
  std::map<const Brick*, Paint> paints_;
  mutable std::vector<std::atomic<Verdict>> known_;  // For each block.
  mutable std::mutex steep_mutex_;
  mutable std::map<std::pair<const Paint*, Index3>, std::vector<SteepSpot>> steep_;
};

}  // namespace dlvr
