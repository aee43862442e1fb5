// Which blocks a view shows, and which of them it lists in parts.
#pragma once

#include "common/volume/picture_kind.h"
#include "image/score/walker.h"

namespace dlvr {

// Smaller blocks are quick to draw whole, and have no cache of parts.
constexpr int kLeastBlockRankedInParts = 128;

// A block or a part.
struct Listed {
  TreeBox box;
  Looks::Node look;
  int32_t sums;  // Into Survey::sums.
  Footprint footprint;
};

// It depends on the data, the camera, the picture's size and what the view leaves out, and on nothing else.
class BlockListing {
 public:
  // The arguments must outlive it.
  BlockListing(const BlockTree& tree, std::span<const Summary> summaries, const Looks& looks, const View& view);

  const Projection& projection(int tier) const { return tiers_[tier].projection; }

  std::vector<Listed> blocks;  // In order of id and part.
  PartedBlocks parted;

 private:
  struct Tier {
    Projection projection;
    PictureKind kind;
  };

  void add(const TreeBox& box, Looks::Node node, int32_t sums);
  void list_large_blocks_in_parts();

  const BlockTree& tree_;
  const std::span<const Summary> summaries_;
  const Looks& looks_;
  std::vector<Tier> tiers_;
};

}  // namespace dlvr
