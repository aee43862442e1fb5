#include "common/volume/level_box.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "common/base/fault.h"

namespace dlvr {

// Of a voxel. A point this near a voxel's face lies on it, so that 0.3 is in the fourth voxel of 0.1.
constexpr double kRounding = 1e-6;

IndexBox rescaled(const IndexBox& box, int shift) {
  const auto scaled = [shift](int64_t place) {
    return static_cast<int32_t>(shift >= 0 ? std::min<int64_t>(place << shift, INT32_MAX) : place >> -shift);
  };
  IndexBox met;
  for (int axis = 0; axis < 3; ++axis) {
    met.low[axis] = scaled(box.low[axis]);
    met.high[axis] = shift >= 0 ? scaled(box.high[axis]) : scaled(box.high[axis] - 1) + 1;
  }
  return met;
}

bool has_tier(const Geometry& geometry, int tier) {
  return tier >= 0 && tier <= kMaxTier && BlockTree(geometry).can_have(TreeBox::block({}, tier));
}

double voxel_share(const Geometry& geometry, int tier) {
  return std::ldexp(1, -tier * static_cast<int>(3 - std::ranges::count(geometry.shape, 1)));
}

size_t LevelBox::bytes() const {
  const double exact = 1.0 * sizeof(float) * voxels.size(0) * voxels.size(1) * voxels.size(2);
  return static_cast<size_t>(std::min(exact, 0x1p62));
}

LevelBox LevelBox::meeting(const Geometry& geometry, Level level, const Box& box, const char* what) {
  LevelBox met{.level = level};
  for (int axis = 0; axis < 3; ++axis) {
    const double origin = geometry.origin[axis], spacing = geometry.spacing[axis], size = geometry.shape[axis];
    const double low = (box.min[axis] - origin) / spacing, high = (box.max[axis] - origin) / spacing;
    const bool meets = low <= high && low <= size + kRounding && high >= -kRounding;
    if (!meets) {
      throw Fault(FaultKind::bad_input, "bad_request",
                  fmt::format("{} meets no voxel: the volume's {} runs from {} to {}", what, "xyz"[axis], origin,
                              origin + size * spacing));
    }
    const double first = std::clamp(std::floor(low + kRounding), 0.0, size - 1);
    const double last = std::clamp(std::ceil(high - kRounding) - 1, first, size - 1);
    met.voxels.low[axis] = static_cast<int32_t>(first) >> level;
    met.voxels.high[axis] = (static_cast<int32_t>(last) >> level) + 1;
  }
  return met;
}

Box LevelBox::bounds(const Geometry& geometry) const {
  Box box;
  for (int axis = 0; axis < 3; ++axis) {
    box.min[axis] = geometry.origin[axis] + geometry.spacing[axis] * (voxels.low[axis] << level);
    box.max[axis] = geometry.origin[axis] + geometry.spacing[axis] * (voxels.high[axis] << level);
  }
  return box;
}

bool LevelBox::is_within_limits(const Geometry& geometry, size_t parts) const {
  return bytes() <= kMaxBoxBytes / parts && block_bytes(geometry) <= kMaxBoxBlockBytes / parts &&
         std::cmp_less_equal(blocks(geometry).count(), kMaxBoxBlocks / parts);
}

bool LevelBox::lies_in(const Geometry& geometry) const {
  for (int axis = 0; axis < 3; ++axis) {
    if (voxels.low[axis] >= voxels.high[axis]) return false;
  }
  return geometry.voxels_of(geometry.grid(), level).contains(voxels);
}

IndexBox LevelBox::blocks(const Geometry& geometry) const {
  const int edge = geometry.block >> level;
  IndexBox blocks;
  for (int axis = 0; axis < 3; ++axis) {
    blocks.low[axis] = voxels.low[axis] / edge;
    blocks.high[axis] = (voxels.high[axis] + edge - 1) / edge;
  }
  return blocks;
}

LevelBox LevelBox::part_in(const BlockTree& tree, BlockId block) const {
  return {level, overlap(tree.voxels_of(tree.leaf(block), level), voxels), tier};
}

LevelBox with_margin(const BlockTree& tree, BlockId leaf) {
  return {0, tree.voxels_of(tree.leaf(leaf), 0, kUploadMargin), tree.leaf(leaf).tier};
}

size_t LevelBox::block_bytes(const Geometry& geometry) const {
  return geometry.voxels_of(blocks(geometry), level).count() * sizeof(float);
}

}  // namespace dlvr
