#include "gateway/plan/spreader.h"

#include <algorithm>
#include <cmath>

#include "common/base/hash.h"
#include "gateway/plan/borrowing.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr double kCoolingSeconds = 20, kViewsOfAHotBlock = 1.5;
constexpr Duration kSweepPeriod = 60s, kFetchTime = 20s, kBetweenCopies = 500ms;
constexpr size_t kMostBlocksWeighed = 64;
constexpr int kMostCopiesForOneView = 6;

// Faster holders are likelier.
std::optional<HolderId> pick_holder(const FleetModel& fleet, std::span<const HolderId> taken, uint64_t seed) {
  std::optional<HolderId> best;
  double most = 0;
  for (size_t id = 0; id < fleet.holders().size(); ++id) {
    const HolderModel& holder = fleet.holders()[id];
    const double weight = holder.speed * static_cast<double>(scramble(seed + id) % 1024 + 1);
    if (weight <= most || holder.standing != Standing::well || !fleet.loans.lends(id) || std::ranges::count(taken, id))
      continue;
    best = id;
    most = weight;
  }
  return best;
}

}  // namespace

std::map<HolderId, std::vector<Task>> Spreader::note_view(const RankedView& view, const ReadyTimestep& timestep,
                                                          const FleetModel& fleet, uint64_t seed, Time now) {
  std::map<HolderId, std::vector<Task>> tasks;
  if (fleet.tuning.spread == 0) return tasks;
  if (now > next_sweep_) {
    next_sweep_ = now + kSweepPeriod;
    std::erase_if(heat_, [&](const auto& entry) { return entry.second.seen + kSweepPeriod < now; });
  }
  const TimestepFacts& facts = *timestep.facts;
  const bool whole = fleet.tuning.spread_whole > 0;
  int copies_left = kMostCopiesForOneView;
  for (const RankedBlock& block :
       std::span(view.ranking()).first(std::min(view.ranking().size(), kMostBlocksWeighed))) {
    const Index3 at = facts.geometry.block_at(block.id);
    const BrickKey key = brick_around(facts.key, facts.geometry, at, 0, 0);
    const Replicas& replicas = (*timestep.replicas)[block.id];
    std::vector<HolderId> sources(replicas.begin(), replicas.end());
    for (const auto& [holder, bytes] : fleet.loans.copies_of(tag_of(key))) {
      if (bytes > 0.9 * loan_bytes(facts.geometry, key, whole ? 0.7F : block.seen))
        sources.insert(sources.begin(), holder);
    }
    std::erase_if(sources, [&](HolderId id) { return !fleet.loans.lends(id); });
    double speed = 0;
    for (const HolderId id : sources) speed += fleet.holders()[id].speed;
    if (sources.empty() || block.effort[0] < fleet.tuning.spread * speed) continue;

    Heat& heat = heat_[tag_of(key)];
    heat.views = 1 + heat.views * std::exp(-to_seconds(now - std::exchange(heat.seen, now)) / kCoolingSeconds);
    if (heat.views < kViewsOfAHotBlock || now < heat.next_copy) continue;
    const std::optional<HolderId> holder = pick_holder(fleet, sources, scramble(seed + block.id));
    if (!holder) continue;
    heat.next_copy = now + (whole ? 4 : 1) * kBetweenCopies;
    Task task{.priority = Priority::background,
              .time_left = kFetchTime,
              .blocks = IndexBox::of(at),
              .levels = std::make_shared<const std::vector<Level>>(1, 0),
              .fingerprints = {facts.fingerprints[block.id]},
              .stripes = ~StripeMask{0},
              .first_stripe = block.first_stripe,
              .end_stripe = block.end_stripe,
              .purpose = whole ? Purpose::fetch_whole : Purpose::fetch_seen};
    task.lenders = {{sources[scramble(seed) % sources.size()]}, {sources.back()}};
    tasks[*holder].push_back(std::move(task));
    if (--copies_left == 0) break;
  }
  return tasks;
}

}  // namespace dlvr
