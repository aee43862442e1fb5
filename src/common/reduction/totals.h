// What a reduction has found in some blocks. Blocks may be added in any order and any grouping, to the same bits.
#pragma once

#include <span>
#include <string>

#include "common/reduction/reduction.h"
#include "common/reduction/reproducible_sum.h"

namespace dlvr {

// Of the voxels in one bin. Without a field of weights, each has a weight of 1. Each term is multiplied by its
// voxel's volume, in voxels of tier 0.
struct BinSums {
  uint64_t count = 0;
  double weights = 0, values = 0, squares = 0;  // The last two are weighted.
  double low = HUGE_VAL, high = -HUGE_VAL;
  double volume = static_cast<double>(count);
};

// Of equal values, the one that comes first in the volume wins.
struct Extreme {
  void lower_to(const Extreme& other) {
    if (other.is_below(*this)) *this = other;
  }
  bool is_below(const Extreme& other) const {
    return value != other.value ? value < other.value : corner() < other.corner();
  }
  // In the finest voxels that there can be, with z first.
  std::array<int64_t, 3> corner() const {
    const int shift = kMaxTier - tier;
    return {int64_t{voxel[2]} << shift, int64_t{voxel[1]} << shift, int64_t{voxel[0]} << shift};
  }

  double value = HUGE_VAL;
  Index3 voxel{};
  int tier = 0;
};

class Totals {
 public:
  Totals() = default;
  explicit Totals(const wire::Reduction& reduction);

  // The sums of one whole block.
  void add(size_t bin, const BinSums& sums);

  // Only the bins that have voxels.
  std::string packed() const;
  // Throws the Fault for a malformed message, and may then have added a part.
  void add_packed(std::span<const std::byte> packed);

  size_t size() const { return counts_.size(); }
  // What the reduction's kind leaves out is as in an empty bin.
  BinSums at(size_t bin) const;

  // Only without axes. The second is of the negated values.
  Extreme lowest, highest;

 private:
  struct Moments {
    ReproducibleSum values, squares;
    double low = HUGE_VAL, high = -HUGE_VAL;
  };

  std::vector<uint64_t> counts_;
  int finest_tier_ = 0;
  std::vector<ReproducibleSum> volumes_, weights_;  // These three are empty unless the reduction needs them.
  std::vector<Moments> moments_;
};

}  // namespace dlvr
