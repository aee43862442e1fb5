// The vector loops of a reduction, over one decoded tile. They give the same bits on every processor.
//
// An array has a value for each of `count` voxels, which is a multiple of kSumLanes. A voxel is left out by making its
// value no data.
#pragma once

#include <optional>

#include "common/reduction/totals.h"
#include "common/tiles/tile_code.h"

namespace dlvr {

// Voxel n is added to partial sum n % kSumLanes, however wide the vectors are.
constexpr int kSumLanes = 16;

// A tile, and the whole vectors that may be written past its last row.
template <class T>
struct alignas(64) TileArray : std::array<T, kMaxTileSide * kMaxTileSide * kMaxTileSide + 2 * kSumLanes> {};

// Finds a value's slot among many thresholds. If they are evenly spaced, it is calculated. Otherwise, or if it is too
// near a threshold for that, a table by its leading bits gives the first that it can be.
class ValueBins {
 public:
  explicit ValueBins(const wire::BinAxis& axis);

  SlotRange slots_of(const TileRange& range) const;

  size_t field;
  int bins;
  std::vector<float> thresholds;  // Then enough infinite ones for any search.
  int32_t lowest = 0, highest = 0, shift = 0, first_step = 0;
  std::vector<int32_t> table;

  // (value or its logarithm - start) * scale is within `doubt` of n at threshold n.
  struct Spacing {
    bool is_log = false;
    float start = 0, scale = 0, doubt = 0;
  };
  std::optional<Spacing> spacing;
};

void leave_out_beyond(const TileRange& range, const float* field, int count, float* values);

// The slots lie within `within`, except those of voxels that are left out.
void find_slots(const ValueBins& axis, SlotRange within, const float* field, int count, int32_t* slots);
void find_slots(const PlaceBins& axis, SlotRange within, const IndexBox& tile, int32_t* slots);

// Makes each bin `bins * bin + slot - 1`, and leaves out the voxels whose slots are no bins.
void refine_bins(const int32_t* slots, int bins, int count, int32_t* voxel_bins, float* values);

struct TileSummands {
  const float *values, *weights;  // The second may be null.
  int count;
  bool with_moments;
};
// Makes each voxel's bin one of that bin's cells, by turns. Those that are left out get the spare bin's.
void find_cells(const TileSummands& tile, int cells_per_bin, int32_t spare_bin, int32_t* voxel_bins);

// Of the voxels in one bin, or of all if there are no `voxel_bins`.
BinSums sum_tile(const TileSummands& tile, const int32_t* voxel_bins, int32_t bin);

}  // namespace dlvr
