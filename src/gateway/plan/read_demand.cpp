#include "gateway/plan/read_demand.h"

#include <algorithm>

namespace dlvr {
namespace {

constexpr Rank kSamplesPerMark = 4;

struct BlockReading {
  Reading cold, warm;
};

// By level. A holder's speed is both its share of the blocks and the weight of its disk.
std::array<BlockReading, kCoarsest> reading_per_block(const BlockTree& tree, const FleetModel& fleet, int bits) {
  const double capacity = fleet.capacity();
  std::array<double, kCoarsest> bytes{};
  for (Level level = 0; level < kCoarsest; ++level)
    bytes[level] = read_share(bits) * full_brick_bytes(tree.geometry(), 0, level);
  std::array<BlockReading, kCoarsest> per_block;
  for (const HolderModel& holder : fleet.holders()) {
    const double share = holder.standing == Standing::well ? holder.speed / capacity : 0;
    for (Level level = 0; level < kCoarsest; ++level) {
      const auto& [cold, warm] = std::tie(holder.reads.cold, holder.reads.warm);
      // Coarse levels are mostly drawn from regions, which are often kept decoded.
      const Level region = tree.is_uniform() ? level : 0;
      const int own = read_class(0, level, bits), usual = read_class(region, level, bits);
      per_block[level].cold.add(share * bytes[level], {share * cold[own].disk_s, (region ? warm : cold)[usual].effort});
      per_block[level].warm.add(share * bytes[level], {share * warm[own].disk_s, warm[usual].effort});
    }
  }
  return per_block;
}

bool is_in_memory(const ReadyTimestep& timestep, BlockId block, Level level, const FleetModel& fleet) {
  const BrickTag tag = tag_of({.of = timestep.facts->key, .level = level, .corner = block});
  return std::ranges::any_of((*timestep.replicas)[block], [&](HolderId id) {
    if (id >= fleet.holders().size()) return false;
    const HolderModel& holder = fleet.holders()[id];
    return (holder.bricks.is_warm(tag) || holder.bricks.is_coming(tag)) && holder.standing == Standing::well;
  });
}

}  // namespace

ReadDemand read_demand(const RankedView& ranked_view, const ReadyTimestep& timestep, const FleetModel& fleet,
                       int bits) {
  const std::vector<RankedView::Mark>& marks = ranked_view.marks();
  const Geometry& geometry = timestep.facts->geometry;
  ReadDemand demand(marks.size());
  Level large_levels = 0;
  while (large_levels < kCoarsest && may_be_large(geometry, 0, large_levels)) ++large_levels;
  if (large_levels == 0 && timestep.facts->tree.is_uniform()) return demand;
  const std::array per_block = reading_per_block(timestep.facts->tree, fleet, bits);
  for (size_t n = 1; n < marks.size(); ++n) {
    const Rank first = marks[n - 1].rank, count = marks[n].rank - first, samples = std::min(count, kSamplesPerMark);
    demand[n] = demand[n - 1];
    for (Rank sample = 0; sample < samples; ++sample) {
      const RankedBlock& row = ranked_view.ranking()[first + sample * count / samples];
      const double blocks = (row.part == kWholeBlock ? 1.0 : 1.0 / 8) * count / samples;
      for (Level level = 0; level < kCoarsest; ++level) {
        const bool is_warm = level < large_levels && is_in_memory(timestep, row.id, level, fleet);
        demand[n][level].add(blocks, is_warm ? per_block[level].warm : per_block[level].cold);
      }
    }
  }
  return demand;
}

}  // namespace dlvr
