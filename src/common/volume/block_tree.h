#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/check.h"
#include "common/volume/keys.h"
#include "common/volume/tree_box.h"

namespace dlvr {

// The finest tier that a tree over this geometry may have.
int deepest_tier(const Geometry& geometry);

// Which blocks a timestep has, and where they lie. Each block of tier 0 is a leaf, or is split into its children of the
// next tier, and so on. The leaves are the timestep's blocks. Their ids run depth first: tier 0 with x fastest, and
// children by their octants' numbers, without those that lie wholly outside the volume.
//
// It never changes, and copies share their memory. A tree with no splits takes none for its blocks.
class BlockTree {
 public:
  BlockTree() = default;  // With no blocks.
  // With no splits, which is what a uniform dataset's geometry stands for.
  BlockTree(const Geometry& geometry) : geometry_(geometry), roots_(geometry.grid()) {}

  // `split` has a digit for each block, depth first: 1 if it is split, and 0 for a leaf. Throws a bad_input Fault,
  // also for more than kMaxBlocksPerTimestep leaves. The geometry must be valid.
  static BlockTree parse(const Geometry& geometry, std::string_view split);
  std::string split() const;
  // The same digits as bits, lowest first, and then a 1 that marks their end. Empty if there are no splits.
  static BlockTree unpack(const Geometry& geometry, std::string_view packed);
  std::string_view packed() const { return splits_ ? splits_->packed : std::string_view(); }
  // Of packed(). It is 0 only if there are no splits. It is stored, so it can never change.
  static uint64_t digest_of(std::string_view packed);
  uint64_t digest() const { return splits_ ? splits_->digest : 0; }
  // Whether any tree of this geometry could have this block.
  bool can_have(const TreeBox& block) const;

  bool operator==(const BlockTree& other) const;

  // Of tier 0, which is the dataset's own.
  const Geometry& geometry() const { return geometry_; }
  // A leaf is the block at TreeBox::at of its tier's geometry, but its id is not that geometry's block_id(). A deep
  // tier has too many blocks for ids, and even for IndexBox::count().
  Geometry geometry(int tier) const;
  // The geometry in which the box is a block, or a group of them. A part's has half the edge.
  Geometry geometry_of(const TreeBox& box) const;

  // The same tree elsewhere, as NearZero needs it.
  BlockTree moved_to(const Vec3& origin) const;

  bool is_uniform() const { return !splits_; }
  int finest_tier() const { return splits_ ? splits_->finest_tier : 0; }
  BlockId leaf_count() const { return static_cast<BlockId>(splits_ ? splits_->leaves.size() : roots_.count()); }

  TreeBox leaf(BlockId id) const { return splits_ ? splits_->leaves[id] : TreeBox::block(roots_.at(id)); }
  // The leaf that holds a box's low corner, which must lie in the volume. That is a leaf's own id, a part's block, and
  // the lowest id in a group.
  BlockId id_of(const TreeBox& box) const {
    return splits_ ? find_leaf(box) : static_cast<BlockId>(roots_.offset(box.places_at(0).low));
  }
  // The one whose bounds hold the point. Nothing if it lies outside the volume, or on one of its high faces.
  std::optional<BlockId> leaf_at(const Vec3& point) const;

  // These three stop at the volume's faces. Blocks and voxels are those of the box's tier, and `margin` adds voxels on
  // every side. Boxes that meet in a face have the same number for it, whatever their tiers.
  IndexBox blocks_of(const TreeBox& box) const;
  IndexBox voxels_of(const TreeBox& box, Level level = 0, int margin = 0) const;
  Box bounds_of(const TreeBox& box) const;

  // The cube of the box's tier that a region with this finest level has around it. For level 0, that is its block.
  TreeBox region_around(const TreeBox& box, Level finest) const {
    return box.group(finest ? region_edge(geometry_.block, finest) : 1);
  }
  // Those that hold any voxel, by their numbers. A part has none.
  std::vector<TreeBox> octants(const TreeBox& box) const;

  // Calls visit(id, leaf), in order of id, for each leaf that meets these blocks of a tier, be it coarser or finer.
  template <class Visit>
  void for_each_leaf_in(int tier, const IndexBox& blocks, Visit visit) const;
  template <class Visit>
  void for_each_leaf(Visit visit) const {
    for_each_leaf_in(0, roots_, visit);
  }
  // In order of id. Leaves that only touch it are left out.
  std::vector<BlockId> leaves_in(const TreeBox& box) const;
  std::vector<BlockId> leaves_in(const Box& box) const;

  // The leaves of any tier that touch this one in a face, an edge or a corner, in order of id.
  std::vector<BlockId> neighbours(BlockId id) const;

 private:
  // A leaf's id, or kBranch plus a place in Splits::branches, or kOutside.
  using Node = uint32_t;
  static constexpr Node kBranch = 1U << 31, kOutside = ~Node{0};

  struct Splits {
    std::vector<Node> roots;
    std::vector<std::array<Node, 8>> branches;
    std::vector<TreeBox> leaves;
    int finest_tier = 0;
    std::string packed;
    uint64_t digest = 0;
  };
  class Parser;

  BlockId find_leaf(const TreeBox& box) const;
  std::vector<BlockId> leaves_in(int tier, const IndexBox& blocks) const;
  // The blocks of tier 0 that these blocks of a tier meet.
  IndexBox roots_meeting(int tier, const IndexBox& blocks) const;
  void print(Node node, std::string& split) const;
  template <class Visit>
  void descend(Node node, const TreeBox& block, int tier, const IndexBox& blocks, Visit& visit) const;

  Geometry geometry_;
  IndexBox roots_;
  std::shared_ptr<const Splits> splits_;  // Null if there are none.
};

template <class Visit>
void BlockTree::for_each_leaf_in(int tier, const IndexBox& blocks, Visit visit) const {
  const IndexBox met = roots_meeting(tier, blocks);
  const Splits* const splits = splits_.get();
  for (int32_t z = met.low[2]; z < met.high[2]; ++z) {
    for (int32_t y = met.low[1]; y < met.high[1]; ++y) {
      auto root = static_cast<BlockId>(roots_.offset({met.low[0], y, z}));
      for (int32_t x = met.low[0]; x < met.high[0]; ++x, ++root) {
        if (splits) {
          descend(splits->roots[root], TreeBox::block({x, y, z}), tier, blocks, visit);
        } else {
          visit(root, TreeBox::block({x, y, z}));
        }
      }
    }
  }
}

template <class Visit>
void BlockTree::descend(Node node, const TreeBox& block, int tier, const IndexBox& blocks, Visit& visit) const {
  if (node == kOutside || is_empty(overlap(block.places_at(tier), blocks))) return;
  if (node < kBranch) return visit(node, block);
  for (int n = 0; n < 8; ++n) descend(splits_->branches[node - kBranch][n], block.child(n), tier, blocks, visit);
}

}  // namespace dlvr
