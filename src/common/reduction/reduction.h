// What a gateway and a holder must read alike from a wire::Reduction: its limits, and where its voxels lie.
#pragma once

#include <vector>

#include "common/protocol/reduction.pb.h"
#include "common/reduction/formula.h"
#include "common/volume/block_tree.h"
#include "common/volume/level_box.h"

namespace dlvr {

// docs/reductions.md states these.
constexpr int kMaxReducedFields = 5, kMaxBinAxes = 2, kMaxAxisBins = 8192, kMaxBins = 512 * 512;
constexpr int64_t kMaxColumns = int64_t{16'384} * 16'384;
// A picture of a refined dataset has the finest tier that gives no more, unless it names one.
constexpr int64_t kUsualMostPixels = int64_t{1024} * 1024;

// Larger totals wait on their holder until the gateway has room for them.
constexpr size_t kMostSentTotalsBytes = 32 << 10;

// Throws the Fault for a malformed message.
void validate(const wire::Reduction& reduction);

int input_count(const wire::Reduction& reduction);
size_t bin_count(const wire::Reduction& reduction);
// Its leaves are of tiers from 0 to this.
inline int finest_tier(const wire::Reduction& reduction) { return reduction.low_size() / 3 - 1; }
Geometry geometry_of(const wire::Reduction& reduction, int tier);
// The voxels that count, if a leaf of this tier has them.
LevelBox box_of(const wire::Reduction& reduction, int tier);
// The finest tier's, in space.
Box bounds_of(const wire::Reduction& reduction);

inline double voxel_centre(const Geometry& geometry, Level level, int axis, int32_t index) {
  return geometry.origin[axis] + (index + 0.5) * (geometry.spacing[axis] * (1 << level));
}

// The least floats that are no lower, and the greatest that are no higher. They may be infinite.
float float_at_least(double value);
float float_at_most(double value);

// A key's slot is the number of an axis's thresholds that it has reached. So slot 0 is below all bins, and slot n is
// bin n - 1. Both ends are inside.
struct SlotRange {
  int first = 0, last = 0;

  bool misses(int bins) const { return last == 0 || first > bins; }
};

// Along an axis of the volume, the distance after which radii about this centre repeat. Infinite if they do not.
double period_of(const wire::BinAxis& radii, const Geometry& geometry, int axis);

// An axis that bins voxels by where they lie. A voxel's key is (part(0, x) + part(1, y)) + part(2, z).
class PlaceBins {
 public:
  PlaceBins(const Geometry& geometry, Level level, const wire::BinAxis& axis);

  double part(int axis, int32_t index) const;
  const std::vector<double>& thresholds() const { return thresholds_; }
  int bins() const { return static_cast<int>(thresholds_.size()) - 1; }
  SlotRange slots_of(const IndexBox& voxels) const;

 private:
  double offset(int axis, int32_t index) const;

  Geometry geometry_;
  Level level_;
  wire::BinAxis::By by_;
  Vec3 centre_{}, periods_{};
  std::vector<double> thresholds_;
};

// Those that may have a voxel that counts, rising.
std::vector<BlockId> blocks_to_reduce(const wire::Reduction& reduction, const BlockTree& tree);

}  // namespace dlvr
