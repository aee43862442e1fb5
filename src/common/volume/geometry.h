#pragma once

#include <array>
#include <cstdint>

#include "common/base/ids.h"
#include "common/view/vec.h"

namespace dlvr {

using Index3 = std::array<int32_t, 3>;

// The cells (blocks, or voxels of one level) from `low` up to, but without, `high`. Offsets run x fastest.
struct IndexBox {
  Index3 low{}, high{};

  int32_t size(int axis) const { return high[axis] - low[axis]; }
  int64_t count() const { return int64_t{size(0)} * size(1) * size(2); }
  int64_t offset(const Index3& at) const {
    return at[0] - low[0] + size(0) * (at[1] - low[1] + int64_t{size(1)} * (at[2] - low[2]));
  }
  Index3 at(int64_t offset) const {
    return {low[0] + static_cast<int32_t>(offset % size(0)), low[1] + static_cast<int32_t>(offset / size(0) % size(1)),
            low[2] + static_cast<int32_t>(offset / size(0) / size(1))};
  }
  bool contains(const IndexBox& other) const;
  static IndexBox of(const Index3& cell) { return {cell, {cell[0] + 1, cell[1] + 1, cell[2] + 1}}; }
  auto operator<=>(const IndexBox&) const = default;
};

// An upload carries this many of its neighbours' voxels on every side: one voxel of the coarsest level.
constexpr int kUploadMargin = 1 << kCoarsest;

// Where a dataset's voxels and blocks lie.
struct Geometry {
  Index3 shape{};
  int block = 32;
  Vec3 origin{{0, 0, 0}}, spacing{{1, 1, 1}};

  IndexBox grid() const;
  BlockId block_count() const { return static_cast<BlockId>(grid().count()); }
  Index3 block_at(BlockId id) const { return grid().at(id); }
  BlockId block_id(const Index3& at) const { return static_cast<BlockId>(grid().offset(at)); }

  // The aligned cube of `edge` blocks that holds `at`, cut off at the grid's faces.
  IndexBox cell_around(const Index3& at, int edge) const;

  // The voxels of `blocks` at `level` and `margin` more on every side, cut off at the volume's faces.
  IndexBox voxels_of(const IndexBox& blocks, Level level = 0, int margin = 0) const;

  Box bounds_of(const IndexBox& blocks) const;
  bool operator==(const Geometry&) const = default;
};

constexpr int64_t kMaxBlocksPerTimestep = 1 << 18;

// Throws a Fault that names the field.
void validate(const Geometry& geometry);

}  // namespace dlvr
