// A timestep's distribution of values, from its blocks' summaries alone.
#pragma once

#include <span>
#include <vector>

#include "common/view/view.h"
#include "common/volume/block_tree.h"
#include "image/score/summary.h"

namespace dlvr {

// The range and the counts are exact. Percentiles and bins are estimates, from interpolated samples.
class ValueHistogram {
 public:
  // `summaries` has one for each block. Takes about 10 ms for 32,768 blocks, so keep the result.
  ValueHistogram(const BlockTree& tree, std::span<const Summary> summaries);
  // Of the voxels of both.
  ValueHistogram(const ValueHistogram& one, const ValueHistogram& other);

  int64_t finite_voxels() const { return finite_voxels_; }
  int64_t no_data_voxels() const { return no_data_voxels_; }

  // Of the finite voxels. Both are 0 if there are none.
  double min() const { return edges_.front(); }
  double max() const { return edges_.back(); }
  double least_positive() const { return least_positive_; }  // 0 if there is none.

  // The share of the finite voxels that lie at or below `value`.
  double share_below(double value) const;

  // The value that this share (0 to 1) of the finite voxels lies below. For the positive voxels alone, ask for a share
  // between share_below(0) and 1.
  double quantile(double share) const;

  // The same by volume, where that differs: the deep tiers of a mesh have many voxels and fill almost nothing.
  bool is_refined() const { return !volume_shares_.empty(); }
  double quantile_by_volume(double share) const;

  // How many voxels lie in each of `count` even bins from `low` to `high`. A log scale needs 0 < low.
  std::vector<double> bins(double low, double high, int count, Scale scale) const;

 private:
  double share_of_volume_below(double value) const;

  int64_t finite_voxels_ = 0, no_data_voxels_ = 0;
  double least_positive_ = 0;
  std::vector<double> edges_;          // Rising strictly.
  std::vector<double> shares_;         // At or below each edge.
  std::vector<double> volume_shares_;  // Likewise. Empty if all voxels have one size.
};

}  // namespace dlvr
