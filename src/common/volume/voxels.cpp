#include "common/volume/voxels.h"

#include <algorithm>
#include <cstring>

#include "common/base/check.h"
#include "common/base/huge_pages.h"
#include "common/volume/tree_box.h"

namespace dlvr {
namespace {

// Sums and counts of finite voxels. Coarser means come from these, so that no rounded value is averaged again.
struct Sums {
  IndexBox box;
  std::vector<double> total;
  std::vector<uint16_t> count;
};

// Sums each 2x2x2 cube of `box`, whose low corner is even. add(offset, total, count) adds one cell.
template <class Add>
Sums halve(const IndexBox& box, Add add) {
  Sums half;
  for (int axis = 0; axis < 3; ++axis) {
    half.box.low[axis] = box.low[axis] / 2;
    half.box.high[axis] = (box.high[axis] + 1) / 2;
  }
  reserve_huge(half.total, half.box.count());
  half.total.resize(half.box.count());
  half.count.resize(half.box.count());
  for (int z = box.low[2]; z < box.high[2]; ++z) {
    for (int y = box.low[1]; y < box.high[1]; ++y) {
      const int64_t from = box.offset({box.low[0], y, z}), to = half.box.offset({half.box.low[0], y / 2, z / 2});
      for (int x = 0; x < box.size(0); ++x) add(from + x, half.total[to + x / 2], half.count[to + x / 2]);
    }
  }
  return half;
}

Voxels crop(const BlockTree& tree, BlockId block, Level level, const IndexBox& box, std::span<const float> values) {
  Voxels voxels{level, tree.voxels_of(tree.leaf(block), level, kBorder), {}};
  reserve_huge(voxels.values, voxels.box.count());
  voxels.values.resize(voxels.box.count());
  copy_overlap(box, values, voxels.box, voxels.values);
  return voxels;
}

}  // namespace

BlockLevels make_levels(const BlockTree& tree, BlockId block, std::span<const float> upload) {
  const IndexBox box = tree.voxels_of(tree.leaf(block), 0, kUploadMargin);
  DLVR_CHECK(std::ssize(upload) == box.count());
  BlockLevels levels;
  Sums sums = halve(box, [&](int64_t n, double& total, uint16_t& count) {
    const bool finite = std::isfinite(upload[n]);
    total += finite ? upload[n] : 0;
    count += finite;
  });
  for (Level level = 1; level < kLevels; ++level) {
    std::vector<float> means(sums.total.size());
    for (size_t n = 0; n < means.size(); ++n) means[n] = sums.count[n] ? sums.total[n] / sums.count[n] : NAN;
    levels[level] = crop(tree, block, level, sums.box, means);
    sums = halve(sums.box, [&](int64_t n, double& total, uint16_t& count) {
      total += sums.total[n];
      count += sums.count[n];
    });
  }
  levels[0] = crop(tree, block, 0, box, upload);  // Last, when the large sums are gone.
  return levels;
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
