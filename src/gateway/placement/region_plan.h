// Which holders should have which coarse regions. No I/O.
#pragma once

#include <cmath>
#include <span>
#include <vector>

#include "common/volume/keys.h"

namespace dlvr {

struct RegionHost {
  HolderId id = 0;
  int group = 0;
  double speed = 0;        // Measured. Above zero.
  bool can_take = false;   // Otherwise its copies count, but it gets no more.
  bool settled = false;    // Up for a whole grace period, so worth moving copies to.
  double room = HUGE_VAL;  // For further regions of the set that is being placed.
};

struct RegionPlacement {
  std::vector<HolderId> have;  // Given. Each is one of the hosts.
  std::vector<HolderId> add, drop;
};

// Brings each region of a set to `copies`, or as near as the hosts allow, without moving any copy. Each host's number
// of regions ends up in proportion to its speed, to the nearest whole one, as far as its room allows; each region's
// hosts are spread over the groups, and have about the same total speed. `salt` varies the choice among equals.
void place_regions(std::span<RegionPlacement> regions, int copies, std::span<const RegionHost> hosts, uint64_t salt);

// In place of the other two, for a dataset that follows another: gives each region the hosts that it has in `lead`.
void follow_regions(std::span<RegionPlacement> regions, std::span<const RegionPlacement> lead, int copies,
                    std::span<const RegionHost> hosts);

// Adds up to `most` copies beyond a set's count, on settled hosts that are well short of their share, such as new
// ones. Once they are made, place_regions() drops those of the hosts that have most, which completes the moves.
void share_out_regions(std::span<RegionPlacement> regions, std::span<const RegionHost> hosts, int most);

}  // namespace dlvr
