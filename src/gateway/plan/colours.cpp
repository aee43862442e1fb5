#include "gateway/plan/colours.h"

namespace dlvr {
namespace {

bool has_failed(const FleetModel& fleet, HolderId holder) {
  return holder >= fleet.holders().size() || fleet.holders()[holder].standing == Standing::failed;
}

}  // namespace

RegionMap::Holders region_holders(const FleetModel& fleet, const ReadyTimestep& timestep, Level finest,
                                  BlockId corner) {
  RegionMap::Holders holders = fleet.region_holders(timestep.facts->region(finest, corner));
  if (!timestep.colours) return holders;
  const RegionMap::Holders others = fleet.region_holders(timestep.colours->facts->region(finest, corner));
  const auto lacks_colours = [&](HolderId holder) { return std::ranges::find(others, holder) == others.end(); };
  holders.erase(std::ranges::remove_if(holders, lacks_colours).begin(), holders.end());
  return holders;
}

ReadyTimestep::Homes homes_of(const ReadyTimestep& colours) {
  const ReadyTimestep::Homes newest = colours.newest_replicas();
  return newest ? newest : colours.replicas;
}

bool have_all_failed(const FleetModel& fleet, const Replicas& homes) {
  return std::ranges::all_of(homes, [&](HolderId home) { return has_failed(fleet, home); });
}

void add_colours(const FleetModel& fleet, const ReadyTimestep& colours, HolderId holder, Task& task) {
  const ReadyTimestep::Homes all_homes = homes_of(colours);
  std::vector<HolderId> lenders;
  bool can_be_had = true;
  for (int64_t n = 0; n < task.blocks.count(); ++n) {
    if ((*task.levels)[n] == kMissing) continue;
    const BlockId block = colours.facts->geometry.block_id(task.blocks.at(n));
    task.colour_fingerprints.push_back(colours.facts->fingerprints[block]);
    const Replicas& homes = (*all_homes)[block];
    if (std::ranges::count(homes, holder) > 0) continue;
    can_be_had &= !have_all_failed(fleet, homes);
    for (int place = 0; place < kCopies; ++place) {
      const HolderId home = homes[(place + holder) % kCopies];
      if (!has_failed(fleet, home) && std::ranges::count(lenders, home) == 0) lenders.push_back(home);
    }
  }
  if (!can_be_had) return;  // The holder then says that its copy is absent.
  std::ranges::stable_partition(lenders, [&](HolderId id) { return fleet.loans.lends(id); });
  std::ranges::stable_partition(lenders, [&](HolderId id) { return fleet.holders()[id].standing == Standing::well; });
  for (const HolderId lender : lenders) task.lenders.push_back({.id = lender, .of_colours = true});
}

}  // namespace dlvr
