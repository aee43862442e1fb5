#pragma once

#include <string>

#include "common/reduction/columns.h"

namespace dlvr {

// One block's part of a projection. Each column adds its voxels in their order, so every processor finds the same bits.
class ColumnPatch {
 public:
  explicit ColumnPatch(wire::Columns columns) : columns_(std::move(columns)) {}

  void begin(BlockId block, const IndexBox& voxels);
  // Adds the voxels of `part` that have data. The arrays cover `tile`, and whole vectors past it. `weights` may be
  // null.
  void add(const IndexBox& tile, const IndexBox& part, const float* values, const float* weights);
  // As common/reduction/columns.h describes.
  void append_to(std::string& packed) const;

  struct Rows;

 private:
  const wire::Columns columns_;
  uint64_t block_ = 0;
  IndexBox face_;
  std::vector<double> totals_, weights_;
};

}  // namespace dlvr
