#include "gateway/placement/region_map.h"

namespace dlvr {

std::vector<RegionPlacement> present_placements(const RegionMap::SetSnapshot& set, std::span<const BlockId> corners,
                                                std::span<const RegionHost> hosts) {
  std::vector<RegionPlacement> placements(corners.size());
  for (const auto& [corner, holder] : set.copies()) {
    const auto place = std::ranges::equal_range(corners, corner);
    if (!place.empty() && std::ranges::binary_search(hosts, holder, {}, &RegionHost::id))
      placements[place.begin() - corners.begin()].have.push_back(holder);
  }
  return placements;
}

}  // namespace dlvr
