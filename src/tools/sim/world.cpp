#include "tools/sim/world.h"

#include <cmath>

#include "common/volume/bundles.h"
#include "gateway/placement/placement.h"
#include "gateway/placement/region_plan.h"
#include "gateway/placement/region_sets.h"
#include "tools/sim/summaries.h"

namespace dlvr {
namespace {

// As a cluster keeps the parts of most fields.
constexpr int kPartCopies = 2, kPartBits = 6;

Geometry cube_of(int grid, int block) { return {{grid * block, grid * block, grid * block}, block}; }

}  // namespace

SimWorld::SimWorld(const Scenario& scenario)
    : scenario(scenario), geometry(cube_of(scenario.grid, scenario.block)), dice(scenario.traffic.seed + 1'000'003) {
  for (int id = 0; id < scenario.holders; ++id) {
    const double slowdown = std::exp(dice.between(std::log(scenario.least_slowdown), std::log(scenario.most_slowdown)));
    machines.push_back({"h" + std::to_string(id), id % scenario.groups, slowdown});
  }
}

const ReadyTimestep& SimWorld::timestep(uint32_t index) {
  if (timesteps_.contains(index)) return timesteps_[index];
  const TimestepKey key{1, index};
  const Cubes cubes(geometry,
                    scenario.cluster_edge ? scenario.cluster_edge : automatic_cluster_edge(geometry, machines.size()));
  std::vector<Candidate> candidates;
  candidates.reserve(machines.size());
  for (const SimMachine& machine : machines) {
    candidates.push_back({static_cast<HolderId>(candidates.size()), machine.group, 1 / machine.slowdown, 1e9});
  }
  last_layout_ = make_layout(cubes.grid(), candidates, last_layout_, scenario.traffic.seed + index);
  std::vector<Replicas> replicas(geometry.block_count());
  for (BlockId id = 0; id < replicas.size(); ++id) replicas[id] = last_layout_[cubes.of(id) % last_layout_.size()];
  const auto facts =
      std::make_shared<const TimestepFacts>(key, geometry, std::vector<Fingerprint>(replicas.size()),
                                            supernova_summaries(scenario.grid, scenario.block, scenario.sample_block));
  add_regions(*facts);
  return timesteps_[index] = {facts, std::make_shared<const std::vector<Replicas>>(replicas)};
}

void SimWorld::add_regions(const TimestepFacts& facts) {
  std::vector<RegionHost> hosts;
  hosts.reserve(machines.size());
  for (const SimMachine& machine : machines) {
    hosts.push_back({static_cast<HolderId>(hosts.size()), machine.group, 1 / machine.slowdown, true});
  }
  for (const RegionSet& set : region_sets(geometry, parse_region_copies(scenario.region_copies, kPartCopies))) {
    std::vector<RegionPlacement> placements(set.corners.size());
    place_regions(placements, set.copies, hosts, facts.key.timestep * kLevels + set.finest);
    for (size_t n = 0; n < placements.size(); ++n) {
      for (const HolderId holder : placements[n].add) {
        RegionKey& region = machines[holder].regions.emplace_back(facts.region(set.finest, set.corners[n]));
        region_copies_.emplace(holder, region);
        if (region.is_bundle()) region.bits = kPartBits;
      }
    }
  }
}

bool SimWorld::holds(HolderId holder, uint32_t timestep, BlockId block, Part part, Level level) const {
  const ReadyTimestep& ready = timesteps_.at(timestep);
  for (Level finest = 1; finest <= level; ++finest) {
    const IndexBox cell = geometry.cell_around(geometry.block_at(block), region_edge(geometry.block, finest));
    if (region_copies_.contains({holder, ready.facts->region(finest, geometry.block_id(cell.low))})) return true;
  }
  const auto bundle = [&] { return ready.facts->region(0, Bundles(ready.facts->tree).bundle_of(block, part)); };
  if (part != kWholeBlock && region_copies_.contains({holder, bundle()})) return true;
  return std::ranges::count((*ready.replicas)[block], holder) > 0;
}

}  // namespace dlvr
