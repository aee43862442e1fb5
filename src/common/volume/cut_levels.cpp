#include "common/volume/cut_levels.h"

namespace dlvr {

BlockLevels cut_levels(const BlockTree& tree, BlockId block, const IndexBox& box, std::span<const float> values) {
  const IndexBox own = tree.voxels_of(tree.leaf(block), 0, kUploadMargin);
  if (own == box) return make_levels(tree, block, values);
  std::vector<float> upload(own.count());
  copy_overlap(box, values, own, upload);
  return make_levels(tree, block, upload);
}

}  // namespace dlvr
