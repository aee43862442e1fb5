#pragma once

#include <memory>
#include <string>

#include "common/volume/block_tree.h"

namespace dlvr {

// A tree as the catalog has it, at about a bit for each leaf. A BlockTree takes 20 bytes, which is too much to keep for
// every timestep. Copies share their memory, and may go to other threads.
class PackedTree {
 public:
  PackedTree() = default;
  PackedTree(const BlockTree& tree);
  PackedTree(const Geometry& uniform) : PackedTree(BlockTree(uniform)) {}

  // The latest ones are remembered, up to kMostUnpackedLeaves in all. The largest takes some milliseconds otherwise.
  BlockTree unpacked() const;
  static constexpr size_t kMostUnpackedLeaves = 6'000'000;

  // As in BlockTree.
  const Geometry& geometry() const { return geometry_; }
  Geometry finest_geometry() const { return BlockTree(geometry_).geometry(finest_tier_); }
  std::string_view packed() const { return bits_ ? *bits_ : std::string_view(); }
  uint64_t digest() const { return digest_; }
  bool is_uniform() const { return !bits_; }
  BlockId leaf_count() const { return leaf_count_; }

  bool is(const BlockTree& tree) const { return geometry_ == tree.geometry() && packed() == tree.packed(); }

 private:
  Geometry geometry_;
  std::shared_ptr<const std::string> bits_;  // Null if it has no splits.
  uint64_t digest_ = 0;
  BlockId leaf_count_ = 0;
  int finest_tier_ = 0;
};

}  // namespace dlvr
