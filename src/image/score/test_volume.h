// For tests and benchmarks: volumes given by a formula.
#pragma once

#include <vector>

#include "image/score/summary.h"

namespace dlvr {

// field(x, y, z) gives a voxel's value.
template <class Field>
BlockLevels levels_of_field(const Geometry& geometry, BlockId block, const Field& field) {
  const IndexBox box = geometry.voxels_of(IndexBox::of(geometry.block_at(block)), 0, kUploadMargin);
  std::vector<float> upload;
  upload.reserve(box.count());
  for (int z = box.low[2]; z < box.high[2]; ++z) {
    for (int y = box.low[1]; y < box.high[1]; ++y) {
      for (int x = box.low[0]; x < box.high[0]; ++x) upload.push_back(field(x, y, z));
    }
  }
  return make_levels(geometry, block, upload);
}

template <class Field>
std::vector<Summary> summarize_field(const Geometry& geometry, const Field& field) {
  std::vector<Summary> summaries(geometry.block_count());
  for (BlockId id = 0; id < summaries.size(); ++id)
    summaries[id] = summarize(geometry, id, levels_of_field(geometry, id, field));
  return summaries;
}

}  // namespace dlvr
