#include "common/volume/tier_faces.h"

namespace dlvr {

TierFaces TierFaces::of(const BlockTree& tree, const TreeBox& box) {
  const TreeBox leaf = box.group(1);
  const IndexBox grid = tree.geometry(box.tier).grid();
  TierFaces faces;
  for (int axis = 0; axis < 3; ++axis) {
    for (const bool is_high : {false, true}) {
      if (box.is_part() && (box.at[axis] & 1) != is_high) continue;
      TreeBox next = leaf;
      next.at[axis] += is_high ? 1 : -1;
      if (next.at[axis] < 0 || next.at[axis] >= grid.high[axis]) continue;
      const int tier = tree.leaf(tree.id_of(next)).tier;
      faces.set(axis, is_high, tier < box.tier ? kCoarser : tier > box.tier ? kFiner : kAlike);
    }
  }
  return faces;
}

}  // namespace dlvr
