// A synthetic star on a refined mesh. Its density rises as 1 / r to a core, with a turbulent shell at every halving of
// the radius, so it has structure at any zoom. The shells expand with the timestep, and the mesh follows them.
#pragma once

#include <memory>
#include <set>

#include "tools/source/leaf_tree.h"
#include "tools/source/source.h"

namespace dlvr {

constexpr const char* kStarKind = "star";

// It, and the uniform synthetic_kinds().
std::set<std::string> names_of_synthetic_kinds();

// It has as many leaves as `most_leaves` allows, about equally many in each of its `tiers`. Throws a bad_input Fault if
// they are too few to reach the finest.
LeafTree star_tree(const Geometry& geometry, uint32_t timestep, int tiers, int most_leaves);

// On any tree. A leaf's voxels have the same bits on every processor.
std::unique_ptr<VolumeSource> make_star(LeafTree tree, uint32_t timestep, uint32_t seed, double memory_bytes);

}  // namespace dlvr
