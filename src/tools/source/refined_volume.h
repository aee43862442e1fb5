#pragma once

#include <functional>
#include <future>
#include <list>
#include <memory>
#include <mutex>

#include "tools/source/leaf_tree.h"
#include "tools/source/source.h"

namespace dlvr {

// Every tier's field, worked out from the leaves' own voxels. A voxel of a tier is the mean, by volume, of the finite
// leaf voxels within it, or else the coarser leaf voxel that holds it.
class RefinedVolume : public VolumeSource {
 public:
  // Fills `values` with a leaf's own voxels, x fastest. Many threads call it at once.
  using ReadLeaf = std::function<void(BlockId id, const LeafTree& tree, std::span<float> values)>;

  // It keeps the blocks that were used last, up to `memory_bytes`.
  RefinedVolume(LeafTree tree, ReadLeaf read_leaf, double memory_bytes);

  Index3 shape() const override { return tree_.geometry().shape; }
  std::string_view split() const override { return tree_.split(); }
  void read(const IndexBox& box, std::span<float> values) const override { read_tier(0, box, values); }
  void read_tier(int tier, const IndexBox& box, std::span<float> values) const override;
  void forget_what_was_read() const override;

 private:
  struct Block {
    Voxels voxels;
    // For each voxel of a split block: the share of it that has data, and that share times its unrounded mean.
    std::vector<double> shares, sums;
  };
  using Shared = std::shared_ptr<const Block>;
  struct Kept {
    TierBlock place;
    std::shared_future<Shared> block;
    size_t bytes;
  };

  Shared get(const TierBlock& place) const;
  std::shared_future<Shared> find(const TierBlock& place, std::function<Shared()> make) const;
  Block mean_of(const TierBlock& place, std::span<const Shared> children) const;

  LeafTree tree_;
  ReadLeaf read_leaf_;
  double memory_bytes_;

  mutable std::mutex mutex_;      // Guards all that follows.
  mutable std::list<Kept> kept_;  // The last used first.
  mutable std::map<TierBlock, std::list<Kept>::iterator> by_place_;
  mutable size_t bytes_ = 0;
};

}  // namespace dlvr
