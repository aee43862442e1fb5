#include "gateway/plan/colours.h"

#include "common/protocol/task_blocks.h"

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

ColourSources::Holders ColourSources::of(const FleetModel& fleet, const ReadyTimestep& colours, const Replicas& homes,
                                         BlockId block) const {
  const auto has_them = [&](HolderId holder) { return !has_failed(fleet, holder) && !lacks(block, holder); };
  Holders sources;
  std::ranges::copy_if(homes, std::back_inserter(sources), has_them);
  if (sources.empty()) std::ranges::copy_if(colours.spares_of(block), std::back_inserter(sources), has_them);
  return sources;
}

void ColourSources::add_lenders(const FleetModel& fleet, const ReadyTimestep& colours, HolderId holder, bool doubts_own,
                                Task& task) const {
  const ReadyTimestep::Homes homes = homes_of(colours);
  std::vector<HolderId> lenders;
  std::vector<BlockId> blocks;
  for_each_drawn_block(colours.facts->geometry, task, [&](const DrawnBlock& block) { blocks.push_back(block.id); });
  for (const BlockId block : blocks) {
    const Holders sources = of(fleet, colours, (*homes)[block], block);
    if (sources.empty()) return;
    if (!doubts_own && std::ranges::count(sources, holder) > 0) continue;
    for (size_t place = 0; place < sources.size(); ++place) {
      const HolderId source = sources[(place + holder) % sources.size()];
      if (source != holder && std::ranges::count(lenders, source) == 0) lenders.push_back(source);
    }
  }
  std::ranges::stable_partition(lenders, [&](HolderId id) { return fleet.loans.lends(id); });
  std::ranges::stable_partition(lenders, [&](HolderId id) { return fleet.holders()[id].standing == Standing::well; });
  for (const HolderId lender : lenders) task.lenders.push_back({.id = lender, .of_colours = true});
}

}  // namespace dlvr
