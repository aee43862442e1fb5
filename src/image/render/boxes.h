// Groups the blocks that a stripe meets into boxes, each of which the kernel draws in one go.
#pragma once

#include <atomic>
#include <map>
#include <span>
#include <vector>

#include "image/render/caster.h"
#include "image/render/march.h"

namespace dlvr {

// A holder may draw only a few stripes of a large scene, so a block is first looked at when a stripe meets it. Many
// threads may use one finder at once. The stage and the optics must outlive it.
class BoxFinder {
 public:
  BoxFinder(const Geometry& geometry, const Stage& stage, const Optics& optics, Scene scene);

  // Appends them front to back.
  void find(int stripe_index, std::vector<BoxToDraw>& boxes) const;

 private:
  // A brick that may have an opacity.
  struct Paint {
    const Brick& brick;
    Occupancy occupancy;
    ReachableOptics optics;
  };

  struct Block {
    Index3 at;
    const Paint* paint;  // Null if it adds nothing.
  };

  const Paint* paint_of(const Index3& block) const;
  bool tints(const Paint& paint, const Index3& block) const;
  void divide(std::span<Block> blocks, int stripe_index, std::vector<BoxToDraw>& boxes) const;
  bool draws_as_one(std::span<const Block> blocks, const IndexBox& box, const Paint& paint) const;
  double widest_beam_pixels(const IndexBox& box, const Paint& paint) const;
  BoxToDraw describe(const IndexBox& box, const Paint& paint, int stripe_index) const;

  Geometry geometry_;
  const Stage& stage_;
  Scene scene_;
  Index3 corner_;  // The scene's first voxel.
  std::map<const Brick*, Paint> paints_;
  enum class Tint : uint8_t { unknown, clear, tinted };
  mutable std::vector<std::atomic<Tint>> known_;  // For each block.
};

}  // namespace dlvr
