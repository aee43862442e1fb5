#pragma once

#include "catalog/records/families.h"
#include "common/protocol/admin.h"
#include "gateway/placement/region_map.h"
#include "gateway/placement/region_plan.h"
#include "gateway/placement/region_sets.h"
#include "gateway/repair/region_orders.h"

namespace dlvr {

// In copies of regions.
struct RegionProgress {
  uint64_t built = 0, wanted = 0;
};

// Keeps the coarse regions and the bundles of every ready timestep on their number of holders. Every gateway hears what
// the holders announce, and the one that directs repair acts on it. Nothing is recorded, so another can take over at
// any time.
class RegionDirector {
 public:
  // Throws a Fault if policy.region_copies or policy.part_copies is malformed.
  explicit RegionDirector(Context& context);

  Async<RegionProgress> progress(BlockTable block_table);
  // Fills in the regions of the cluster, and of each dataset.
  void report(ClusterStatus& cluster);

 private:
  struct Review {
    Time due;
    int tries = 0;            // Reviews in a row that found copies missing.
    bool was_whole = false;   // At the last review that was not put off.
    bool is_put_off = false;  // Always once, since the repair of blocks may be only about to begin.
  };

  Async<> run();
  Async<> review_due_sets();
  Async<> review(RegionSetKey key, RegionSet set, std::vector<RegionHost> hosts, const Families& families);
  Async<> discard(RegionSetKey key);
  void note_failure(const RegionOrder& order, const Fault& fault);

  const std::vector<RegionSet>& sets_of(const BlockTable& block_table);
  std::vector<RegionSetKey> due_sets(Time now);
  const RegionSet* wanted(const RegionSetKey& key);
  std::vector<RegionHost> hosts() const;
  // By finest level: how many of them could take a copy.
  std::array<size_t, kLevels> count_takers(std::span<const RegionHost> hosts) const;

  Context& context_;
  const RegionCopies copies_;
  const RegionMap& map_;
  RegionOrders orders_;
  std::map<DatasetId, std::vector<RegionSet>> sets_;
  std::map<RegionSetKey, Review> reviews_;
  std::map<HolderId, Time> avoided_until_;
};

}  // namespace dlvr
