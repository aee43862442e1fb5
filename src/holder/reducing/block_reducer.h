// Reduces whole blocks, tile by tile, so that voxels never leave the processor's cache. The order of a block's sums
// follows from the reduction and the voxels alone, so every holder finds the same bits. It does no I/O.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <variant>

#include "common/reduction/float_range.h"
#include "common/tiles/tile_set.h"
#include "holder/reducing/column_patch.h"
#include "holder/reducing/faint_values.h"
#include "holder/reducing/tile_kernels.h"

namespace dlvr {

// What depends on a leaf's tier.
struct TierPlan {
  TierPlan(const wire::Reduction& reduction, int tier);

  Geometry geometry;
  LevelBox box;
  double voxel_volume;                                   // In voxels of tier 0.
  std::vector<std::variant<PlaceBins, ValueBins>> axes;  // A sphere is the first.
  std::optional<ColumnPatch> columns;                    // Each reducer takes a copy.
};

// A wire::Reduction, made ready for many blocks. Threads may share it.
struct ReductionPlan {
  // Throws a Fault if the message is malformed.
  ReductionPlan(const wire::Reduction& reduction, BlockTree leaves);

  // Those of the leaf's own voxels that count.
  IndexBox voxels_of(BlockId leaf) const;
  const TierPlan& tier_of(BlockId leaf) const { return tiers[tree.leaf(leaf).tier]; }

  BlockTree tree;
  Level level;
  std::vector<TierPlan> tiers;
  std::vector<TileRange> ranges;          // By field.
  std::vector<wire::Formula> formulas;    // Likewise.
  std::vector<bool> with_tiny_threshold;  // Likewise.
  std::vector<bool> is_bare;              // Likewise: it is one of the inputs.
  size_t inputs;
  bool is_plain = true;  // Each field is the input of its number.
  std::optional<size_t> weight;
  size_t bins;
  bool with_moments, with_places;
  std::optional<TileRange> found;  // If only the extremes matter.
};

// For one thread.
class BlockReducer {
 public:
  explicit BlockReducer(const ReductionPlan& plan);
  ~BlockReducer();

  // The tiles that may have a voxel that counts, going by the inputs' indices.
  std::vector<bool> choose(BlockId block, std::span<const TileSet> inputs) const;

  // The inputs hold the chosen tiles whole. `pace` is called about every millisecond. After an exception, drop this.
  // A block may come in several calls, each with later tiles. The result has the same bits.
  void reduce(BlockId block, std::span<const TileSet> inputs, const std::vector<bool>& chosen,
              const std::function<void()>& pace, bool is_first = true, bool is_last = true);
  // See wire::Reduced.
  const Magnitudes& magnitudes(int field) const { return magnitudes_[field]; }
  // Call one of these after each block: the second for a projection.
  void move_into(Totals& totals);
  void append_to(std::string& packed) const;

 private:
  struct Scratch;
  // Kahan's. Millions of like terms all round one way, and a deviation is the root of a small difference of such sums.
  struct CompensatedSum {
    void add(double term) {
      const double corrected = term - excess, next = sum + corrected;
      excess = (next - sum) - corrected;
      sum = next;
    }

    double sum = 0, excess = 0;
  };
  struct Moments {
    void add(double more_values, double more_squares, double least, double most) {
      values.add(more_values);
      squares.add(more_squares);
      low = std::min(low, least);
      high = std::max(high, most);
    }

    CompensatedSum values, squares;
    double low = HUGE_VAL, high = -HUGE_VAL;
  };
  using Slots = std::array<SlotRange, kMaxBinAxes + 1>;

  std::optional<Slots> slots_of(const TierPlan& tier, const IndexBox& part, std::span<const TileSet> inputs,
                                size_t tile) const;
  void derive_fields(const IndexBox& tile);
  void reduce_tile(const IndexBox& tile, const IndexBox& part, const Slots& slots);
  bool note_magnitudes(const IndexBox& tile, const IndexBox& part, int count);
  std::pair<Lifted, Lifted> value_and_weight(int voxel) const;
  void bin_faint_voxels(const IndexBox& tile, const int32_t* bins, int only_bin);
  void project_faint_voxels(const IndexBox& tile, const IndexBox& part);
  void add(size_t bin, const BinSums& sums);
  template <bool kWeighted, bool kMoments>
  void scatter(const TileSummands& tile);
  void note_extremes(const IndexBox& tile, const BinSums& sums);

  const ReductionPlan& plan_;
  const TierPlan* tier_ = nullptr;  // Of the latest block.
  const std::unique_ptr<Scratch> scratch_;
  // Neighbours mostly share a bin. They take turns among its cells, so that one addition need not wait for the last.
  const size_t cells_per_bin_;
  std::vector<uint32_t> counts_;  // These three run by cell. A bin after the last takes the voxels that are left out.
  std::vector<CompensatedSum> weights_;
  std::vector<Moments> moments_;
  std::vector<uint32_t> used_cells_;
  size_t used_count_ = 0;
  std::array<Magnitudes, kMaxReducedFields> magnitudes_;
  Extreme lowest_, highest_;
  std::optional<ColumnPatch> patch_;
  IndexBox own_;                                                    // The latest block's voxels that count.
  std::map<std::pair<double, double>, ColumnPatch> faint_patches_;  // By the scales of their values and weights.
};

}  // namespace dlvr
