#pragma once

#include <span>

#include "common/view/view.h"
#include "tools/source/leaf_tree.h"
#include "tools/source/source.h"

namespace dlvr {

// A close look at the place where a mesh is finest, with transfer functions that suit the values at that scale.
struct Zoom {
  Vec3 focus;
  double height = 0;  // Of the view, at the focus.
  std::vector<Transfer> transfers;
};

// Those that suit the values that fill most of a mesh's volume. Empty if they are all alike.
std::vector<Transfer> transfers_for_whole(const Geometry& geometry, const VolumeSource& timestep);

// One for each tier but the first, which shows that tier's leaves around the finer ones. It reads a few of them.
std::vector<Zoom> zooms_into(const Geometry& geometry, const VolumeSource& timestep);

}  // namespace dlvr
