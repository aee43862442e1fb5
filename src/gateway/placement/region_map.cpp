#include "gateway/placement/region_map.h"

namespace dlvr {

void RegionMap::announce(HolderId holder, const std::vector<RegionKey>& added, const std::vector<RegionKey>& removed) {
  const bool first = heard_.insert(holder).second;
  if (reconnected_.erase(holder) > 0 && !first) forget(holder);
  for (const RegionKey& region : removed) remove(holder, region);
  for (const RegionKey& region : added) {
    Tier& tier = tiers_[TierKey::around(region)];
    std::vector<HolderId>& holders = tier.holders[region.corner];
    if (std::ranges::find(holders, holder) != holders.end()) continue;
    holders.push_back(holder);
    ++tier.copies;
  }
}

const std::vector<HolderId>& RegionMap::holders(const RegionKey& region) const {
  static const std::vector<HolderId> nobody;
  const auto tier = tiers_.find(TierKey::around(region));
  if (tier == tiers_.end()) return nobody;
  const auto found = tier->second.holders.find(region.corner);
  return found == tier->second.holders.end() ? nobody : found->second;
}

void RegionMap::remove(HolderId holder, const RegionKey& region) {
  if (holders(region).empty()) return;
  const TierKey key = TierKey::around(region);
  Tier& tier = tiers_[key];
  tier.copies -= std::erase(tier.holders[region.corner], holder);
  if (tier.holders[region.corner].empty()) tier.holders.erase(region.corner);
  if (tier.copies == 0) tiers_.erase(key);
}

void RegionMap::forget(HolderId holder) {
  std::vector<RegionKey> held;
  for (const auto& [key, tier] : tiers_) {
    for (const auto& [corner, holders] : tier.holders) {
      if (std::ranges::find(holders, holder) != holders.end()) held.push_back(key.region(corner));
    }
  }
  for (const RegionKey& region : held) remove(holder, region);
}

}  // namespace dlvr
