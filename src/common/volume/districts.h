// A district is eight neighbouring regions that have the same holders, so that one task can draw them all.
#pragma once

#include "common/volume/block_tree.h"

namespace dlvr {

// In blocks. Bundles and the coarsest regions stand alone.
constexpr int district_edge(const Geometry& geometry, Level finest) {
  return region_edge(geometry.block, finest) * (finest > 0 && finest < kCoarsest ? 2 : 1);
}

inline TreeBox district_around(const Geometry& geometry, const TreeBox& box, Level finest) {
  return box.group(district_edge(geometry, finest));
}

}  // namespace dlvr
