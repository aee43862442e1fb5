// Reads a box of one tier's field from leaves of any tiers. A coarser leaf's voxels are repeated, and a finer one's are
// averaged. Holders cut their leaves, and whoever asked pastes the cuts together.
#pragma once

#include <map>
#include <mutex>
#include <span>

#include "common/volume/block_tree.h"
#include "common/volume/level_box.h"
#include "common/volume/voxels.h"

namespace dlvr {

// The leaves that a box meets, in order of id.
std::vector<BlockId> leaves_meeting(const BlockTree& tree, const LevelBox& box);

// What one leaf gives to a box.
class LeafCut {
 public:
  LeafCut(const BlockTree& tree, BlockId leaf, const LevelBox& box);

  // The leaf's voxels that are needed.
  Level level() const { return level_; }
  const IndexBox& source() const { return source_; }
  // Of that whole level, without its border.
  size_t leaf_bytes() const { return leaf_bytes_; }

  size_t bytes() const;
  // Adds that many to `cuts`. `stored` has the source.
  void append(const Voxels& stored, std::vector<float>& cuts) const;

 private:
  friend class BoxPaste;

  int finer_by_ = 0;  // Tiers. Negative for a leaf that is coarser than the box's.
  Level level_ = 0, box_level_ = 0;
  IndexBox source_, target_;
  size_t leaf_bytes_ = 0;
  double voxel_share_ = 1;  // Of a voxel of tier 0.
  // It is smaller than one of the box's voxels. Its cut then has two doubles for each voxel of the box's tier that it
  // meets: the sum of its finite voxels' values times their volumes, and of those volumes.
  bool is_fragment_ = false;
};

// Threads may add leaves at the same time, and in any order. The result has the same bits.
class BoxPaste {
 public:
  BoxPaste(BlockTree tree, const LevelBox& box, std::span<float> values)
      : tree_(std::move(tree)), box_(box), values_(values) {}

  // Takes the leaf's cut from the front of `cuts`.
  void add(BlockId leaf, std::span<const float>& cuts);
  // After the last leaf.
  void finish();

 private:
  const BlockTree tree_;
  const LevelBox box_;
  const std::span<float> values_;
  std::mutex mutex_;
  std::map<BlockId, std::vector<float>> fragments_;
};

}  // namespace dlvr
