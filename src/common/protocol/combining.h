// When datasets may be combined. Their voxels are paired by index and their timesteps by number, so those must stand
// for the same places and moments. What one of them does not state, such as a unit or its times, is no obstacle.
#pragma once

#include <span>

#include "common/protocol/dataset.h"
#include "common/volume/block_tree.h"

namespace dlvr {

// Names both datasets and the cure. Nothing if they may be combined at these timesteps.
std::optional<std::string> obstacle_to_combining(const Dataset& one, const Dataset& other,
                                                 std::span<const uint32_t> timesteps);

// Throws the obstacle between any two of them, as a bad_input Fault.
void require_combinable(const std::vector<const Dataset*>& datasets, std::span<const uint32_t> timesteps);

// Throws a conflict Fault unless their trees at this timestep have the same splits.
void require_same_leaves(const Dataset& one, const BlockTree& its_tree, const Dataset& other,
                         const BlockTree& others_tree, uint32_t timestep);

// From 0 to its last.
std::vector<uint32_t> all_timesteps(const Dataset& dataset);

}  // namespace dlvr
