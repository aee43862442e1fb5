#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/volume/keys.h"

namespace dlvr {

// One timestep's regions with one finest level.
struct TierKey {
  static TierKey around(const RegionKey& region) { return {region.of, region.finest, region.content}; }
  RegionKey region(BlockId corner) const { return {of, finest, corner, content}; }

  TimestepKey of;
  Level finest = 1;
  Fingerprint content = 0;
  auto operator<=>(const TierKey&) const = default;
};

// Who has which regions, as the holders have announced. An absent holder keeps its entries. No I/O.
class RegionMap {
 public:
  struct Tier {
    std::map<BlockId, std::vector<HolderId>> holders;  // By corner.
    size_t copies = 0;
  };

  // The holder's next announcement is of all that it has.
  void expect_everything(HolderId holder) { reconnected_.insert(holder); }
  void announce(HolderId holder, const std::vector<RegionKey>& added, const std::vector<RegionKey>& removed);

  bool has_heard(HolderId holder) const { return heard_.contains(holder); }
  const std::map<TierKey, Tier>& tiers() const { return tiers_; }
  const std::vector<HolderId>& holders(const RegionKey& region) const;

 private:
  void remove(HolderId holder, const RegionKey& region);
  void forget(HolderId holder);

  std::map<TierKey, Tier> tiers_;
  std::set<HolderId> heard_, reconnected_;
};

}  // namespace dlvr
