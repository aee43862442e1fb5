#include "common/volume/voxels.h"

#include <cstring>

#include "common/volume/cut_levels.h"

namespace dlvr {

BlockLevels make_levels(const BlockTree& tree, BlockId block, std::span<const float> upload) {
  return cut_levels(tree, block, tree.voxels_of(tree.leaf(block), 0, kUploadMargin), upload);
}

void copy_overlap(const IndexBox& from_box, std::span<const float> from, const IndexBox& to_box, std::span<float> to) {
  const IndexBox both = overlap(from_box, to_box);
  if (is_empty(both)) return;
  for (int z = both.low[2]; z < both.high[2]; ++z) {
    for (int y = both.low[1]; y < both.high[1]; ++y) {
      const Index3 start{both.low[0], y, z};
      std::memcpy(&to[to_box.offset(start)], &from[from_box.offset(start)], sizeof(float) * both.size(0));
    }
  }
}

}  // namespace dlvr
