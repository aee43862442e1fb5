#include "gateway/plan/disk_demand.h"

#include <algorithm>

namespace dlvr {
namespace {

constexpr Rank kSamplesPerMark = 4;

struct BlockSeconds {
  double cold = 0, warm = 0;
};

// A holder's speed is both its share of the blocks and the weight of its disk.
BlockSeconds seconds_per_block(const Geometry& geometry, Level level, const FleetModel& fleet) {
  const double capacity = fleet.capacity(), bytes = full_brick_bytes(geometry, 0, level);
  BlockSeconds seconds;
  for (const HolderModel& holder : fleet.holders()) {
    const double share = holder.standing == Standing::well ? holder.speed / capacity : 0;
    seconds.cold += share * share * bytes * holder.reads.cold[read_class(0, level)].disk_s;
    seconds.warm += share * share * bytes * holder.reads.warm[read_class(0, level)].disk_s;
  }
  return seconds;
}

bool is_in_memory(const ReadyTimestep& timestep, BlockId block, Level level, const FleetModel& fleet) {
  const TimestepFacts& facts = *timestep.facts;
  if (!may_be_large(facts.geometry, 0, level)) return false;
  const BrickTag tag = tag_of(brick_around(facts.key, facts.geometry, facts.geometry.block_at(block), 0, level));
  return std::ranges::any_of((*timestep.replicas)[block], [&](HolderId id) {
    if (id >= fleet.holders().size()) return false;
    const HolderModel& holder = fleet.holders()[id];
    return holder.standing == Standing::well && (holder.bricks.is_warm(tag) || holder.bricks.is_coming(tag));
  });
}

}  // namespace

DiskDemand disk_demand(const RankedView& ranked_view, const ReadyTimestep& timestep, const FleetModel& fleet) {
  const std::vector<RankedView::Mark>& marks = ranked_view.marks();
  DiskDemand demand(marks.size());
  if (!may_be_large(timestep.facts->geometry, 0, 0)) return demand;
  for (Level level = 0; level < kCoarsest; ++level) {
    const BlockSeconds seconds = seconds_per_block(timestep.facts->geometry, level, fleet);
    for (size_t n = 1; n < marks.size(); ++n) {
      const Rank first = marks[n - 1].rank, count = marks[n].rank - first, samples = std::min(count, kSamplesPerMark);
      double sum = 0;
      for (Rank sample = 0; sample < samples; ++sample) {
        const BlockId block = ranked_view.ranking()[first + sample * count / samples].id;
        sum += is_in_memory(timestep, block, level, fleet) ? seconds.warm : seconds.cold;
      }
      demand[n][level] = demand[n - 1][level] + sum * count / samples;
    }
  }
  return demand;
}

}  // namespace dlvr
