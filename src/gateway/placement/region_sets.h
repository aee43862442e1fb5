// Which coarse regions a timestep has, and in how many copies. No I/O.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "catalog/records/packed_tree.h"
#include "common/volume/keys.h"

namespace dlvr {

// How many holders have each region, by its finest level. [0] is for bundles of parts.
using RegionCopies = std::array<int, kLevels>;

// From "4,10,40". Throws a Fault.
RegionCopies parse_region_copies(const std::string& text, int64_t part_copies = 0);

// Regions may add this much to the bytes of a timestep's blocks, all three copies counted.
constexpr double kRegionAllowance = 0.25;

// All of a timestep's regions with one finest level, or all of its bundles.
struct RegionSet {
  Level finest = 1;
  int copies = 0;
  std::vector<BlockId> corners;
  uint64_t bytes = 0;  // Of one copy of them all, as if nothing were compressed.
};

// Coarsest first. Leaves out a set whose regions would be small, and no larger than those of the one below. Lowers the
// counts, finest set first, until they fit the allowance. Bundles come last, and have an allowance of their own.
std::vector<RegionSet> region_sets(const Geometry& geometry, const RegionCopies& wanted);

// The bytes of one copy of every block. With splits, every leaf counts as the largest.
uint64_t timestep_bytes(const PackedTree& tree);

}  // namespace dlvr
