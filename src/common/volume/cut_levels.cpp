#include "common/volume/cut_levels.h"

namespace dlvr {

BlockLevels cut_levels(const Geometry& geometry, BlockId block, const IndexBox& box, std::span<const float> values) {
  const IndexBox own = geometry.voxels_of(IndexBox::of(geometry.block_at(block)), 0, kUploadMargin);
  if (own == box) return make_levels(geometry, block, values);
  std::vector<float> upload(own.count());
  copy_overlap(box, values, own, upload);
  return make_levels(geometry, block, upload);
}

}  // namespace dlvr
