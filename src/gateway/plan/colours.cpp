#include "gateway/plan/colours.h"

namespace dlvr {

RegionMap::Holders region_holders(const FleetModel& fleet, const ReadyTimestep& timestep, Level finest,
                                  BlockId corner) {
  RegionMap::Holders holders = fleet.region_holders(timestep.facts->region(finest, corner));
  if (!timestep.colours) return holders;
  const RegionMap::Holders others = fleet.region_holders(timestep.colours->facts->region(finest, corner));
  const auto lacks_colours = [&](HolderId holder) { return std::ranges::find(others, holder) == others.end(); };
  holders.erase(std::ranges::remove_if(holders, lacks_colours).begin(), holders.end());
  return holders;
}

void add_colours(const FleetModel& fleet, const ReadyTimestep& colours, HolderId holder, Task& task) {
  const ReadyTimestep::Homes newest = colours.newest_replicas();
  const auto lends = [&](HolderId id) {
    return id < fleet.holders().size() && fleet.holders()[id].standing != Standing::failed && fleet.loans.lends(id);
  };
  std::vector<HolderId> lenders;
  bool can_be_had = true;
  for (int64_t n = 0; n < task.blocks.count(); ++n) {
    if ((*task.levels)[n] == kMissing) continue;
    const BlockId block = colours.facts->geometry.block_id(task.blocks.at(n));
    task.colour_fingerprints.push_back(colours.facts->fingerprints[block]);
    const Replicas& homes = (newest ? *newest : *colours.replicas)[block];
    if (std::ranges::count(homes, holder) > 0) continue;
    can_be_had &= std::ranges::any_of(homes, lends);
    for (int place = 0; place < kCopies; ++place) {
      const HolderId home = homes[(place + holder) % kCopies];
      if (lends(home) && std::ranges::count(lenders, home) == 0) lenders.push_back(home);
    }
  }
  if (!can_be_had) return;  // The holder then says that its copy is absent.
  std::ranges::stable_partition(lenders, [&](HolderId id) { return fleet.holders()[id].standing == Standing::well; });
  for (const HolderId lender : lenders) task.lenders.push_back({.id = lender, .of_colours = true});
}

}  // namespace dlvr
