// Which holders should have which coarse regions. No I/O.
#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "volume/keys.h"

namespace dlvr {

// How many holders have each region, by its finest level. [0] is unused.
using RegionCopies = std::array<int, kLevels>;

// From "4,10,40". Throws a Fault.
RegionCopies parse_region_copies(const std::string& text);

// Regions may add this much to the bytes of a timestep's blocks, all three copies counted.
constexpr double kRegionAllowance = 0.25;

// All of a timestep's regions with one finest level.
struct RegionTier {
  Level finest = 1;
  int copies = 0;
  std::vector<BlockId> corners;
  uint64_t bytes = 0;  // Of one copy of them all.
};

// Coarsest first. Leaves out a tier whose regions would be no larger than those of the one below, and lowers the
// counts, finest tier first, until they fit the allowance.
std::vector<RegionTier> region_tiers(const Geometry& geometry, const RegionCopies& wanted);

// The bytes of one copy of every block.
uint64_t timestep_bytes(const Geometry& geometry);

struct RegionHost {
  HolderId id = 0;
  int group = 0;
  double speed = 0;       // Measured. Above zero.
  bool can_take = false;  // Otherwise its copies count, but it gets no more.
  bool settled = false;   // Up for a whole grace period, so worth moving copies to.
};

struct RegionPlacement {
  std::vector<HolderId> have;  // Given. Each is one of the hosts.
  std::vector<HolderId> add, drop;
};

// Brings each region of a tier to `copies`, or as near as the hosts allow, without moving any copy. Each host's number
// of regions ends up in proportion to its speed, to the nearest whole one; each region's hosts are spread over the
// groups, and have about the same total speed. `salt` varies the choice among equals.
void place_regions(std::span<RegionPlacement> regions, int copies, std::span<const RegionHost> hosts, uint64_t salt);

// Adds up to `most` copies beyond a tier's count, on settled hosts that are well short of their share, such as new
// ones. Once they are made, place_regions() drops those of the hosts that have most, which completes the moves.
void share_out_regions(std::span<RegionPlacement> regions, std::span<const RegionHost> hosts, int most);

}  // namespace dlvr
