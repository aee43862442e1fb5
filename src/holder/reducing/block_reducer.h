// Reduces whole blocks, tile by tile, so that voxels never leave the processor's cache. The order of a block's sums
// follows from the reduction and the voxels alone, so every holder finds the same bits. It does no I/O.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <variant>

#include "common/tiles/tile_set.h"
#include "holder/reducing/column_patch.h"
#include "holder/reducing/tile_kernels.h"

namespace dlvr {

// A wire::Reduction, made ready for many blocks. Threads may share it.
struct ReductionPlan {
  // Throws a Fault if the message is malformed.
  explicit ReductionPlan(const wire::Reduction& reduction);

  Geometry geometry;
  LevelBox box;
  std::vector<TileRange> ranges;        // By field.
  std::vector<wire::Formula> formulas;  // Likewise.
  size_t inputs;
  bool is_plain = true;  // Each field is the input of its number.
  std::optional<size_t> weight;
  std::vector<std::variant<PlaceBins, ValueBins>> axes;  // A sphere is the first.
  size_t bins;
  bool with_moments, with_places;
  std::optional<TileRange> found;      // If only the extremes matter.
  std::optional<ColumnPatch> columns;  // Each reducer takes a copy.
};

// For one thread.
class BlockReducer {
 public:
  explicit BlockReducer(const ReductionPlan& plan);
  ~BlockReducer();

  // The tiles that may have a voxel that counts, going by the inputs' indices.
  std::vector<bool> choose(BlockId block, std::span<const TileSet> inputs) const;

  // The inputs hold the chosen tiles whole. `pace` is called about every millisecond. After an exception, drop this.
  void reduce(BlockId block, std::span<const TileSet> inputs, const std::vector<bool>& chosen,
              const std::function<void()>& pace);
  // See wire::Reduced.
  std::span<const double> largest() const { return std::span(largest_).first(plan_.ranges.size()); }
  // Call one of these after each block: the second for a projection.
  void move_into(Totals& totals);
  void append_to(std::string& packed) const { patch_->append_to(packed); }

 private:
  struct Scratch;
  struct Moments {
    double values = 0, squares = 0;
    float low = HUGE_VALF, high = -HUGE_VALF;
  };
  using Slots = std::array<SlotRange, kMaxBinAxes + 1>;

  std::optional<Slots> slots_of(const IndexBox& part, std::span<const TileSet> inputs, size_t tile) const;
  void derive_fields(const IndexBox& tile);
  void reduce_tile(const IndexBox& tile, const IndexBox& part, const Slots& slots);
  void add(size_t bin, const BinSums& sums);
  template <bool kWeighted, bool kMoments>
  void scatter(const TileSummands& tile);
  void note_extremes(const IndexBox& tile, const BinSums& sums);

  const ReductionPlan& plan_;
  const std::unique_ptr<Scratch> scratch_;
  // Neighbours mostly share a bin. They take turns among its cells, so that one addition need not wait for the last.
  const size_t cells_per_bin_;
  std::vector<uint32_t> counts_;  // These three run by cell. A bin after the last takes the voxels that are left out.
  std::vector<double> weights_;
  std::vector<Moments> moments_;
  std::vector<uint32_t> used_cells_;
  size_t used_count_ = 0;
  std::array<double, kMaxReducedFields> largest_{};
  Extreme lowest_, highest_;
  std::optional<ColumnPatch> patch_;
};

}  // namespace dlvr
