#include "gateway/placement/rebalance.h"

#include <algorithm>
#include <random>

#include "gateway/placement/census.h"
#include "gateway/placement/fills.h"

namespace dlvr {
namespace {

constexpr double kStartBelow = 0.5, kStopAbove = 0.9;  // Of the fair share.
constexpr size_t kMaxJobs = 4;                         // In the whole cluster, and one for each target.
constexpr int kCubesSampled = 128;

// A random cube as a job with no target yet, if it is saved whole on three live holders.
std::optional<CopyJob> sample_cube(const RepairView& view, std::mt19937_64& random) {
  const BlockTable& block_table = view.block_tables[random() % view.block_tables.size()];
  const Cubes cubes(block_table.geometry(), block_table.cluster_edge());
  CopyJob job{block_table.key(), static_cast<CubeId>(random() % cubes.count())};
  job.blocks = cubes.blocks_of(job.cube);
  job.replicas = block_table.replicas()[job.blocks[0]];
  job.sources.assign(job.replicas.begin(), job.replicas.end());
  job.bytes = job.blocks.size() * block_bytes(block_table.geometry());
  const auto is_together = [&](BlockId block) { return block_table.replicas()[block] == job.replicas; };
  const auto is_live = [&](HolderId id) { return view.holder(id).presence == HolderView::live; };
  const bool movable = is_saved(job.replicas) && std::ranges::all_of(job.blocks, is_together) &&
                       std::ranges::all_of(job.replicas, is_live);
  return movable ? std::optional(std::move(job)) : std::nullopt;
}

// Takes from the fullest holder found. A move must leave the giver fuller than the taker, so none is ever undone.
std::optional<CopyJob> choose_move(const RepairView& view, std::map<HolderId, Fill>& fills, HolderId target,
                                   const std::vector<CopyJob>& busy, std::mt19937_64& random) {
  std::optional<CopyJob> best;
  double best_fullness = 1;
  for (int sample = 0; sample < kCubesSampled; ++sample) {
    const std::optional<CopyJob> job = sample_cube(view, random);
    if (!job || is_home(job->replicas, target) || !view.holder(target).can_take(job->bytes)) continue;
    if (std::ranges::any_of(busy, [&](auto& other) { return other.of == job->of && other.cube == job->cube; }))
      continue;
    const auto bytes = static_cast<double>(job->bytes);
    for (int place = 0; place < kCopies; ++place) {
      if (!fills.contains(job->replicas[place]) || !fits_place(view, job->replicas, place, target)) continue;
      const Fill &giver = fills[job->replicas[place]], &taker = fills[target];
      if (giver.bytes / giver.share <= best_fullness) continue;
      if ((giver.bytes - bytes) / giver.share < (taker.bytes + bytes) / taker.share) continue;
      best_fullness = giver.bytes / giver.share;
      best = job;
      best->place = place;
      best->target = target;
      std::swap(best->sources[0], best->sources[place]);
    }
  }
  return best;
}

}  // namespace

std::vector<CopyJob> plan_rebalance(const RepairView& view, std::set<HolderId>& filling) {
  std::map<HolderId, Fill> fills = measure_fills(view);
  for (const auto& [id, fill] : fills) {
    if (view.holder(id).settled && fill.bytes < kStartBelow * fill.share) filling.insert(id);
  }
  std::erase_if(filling,
                [&](HolderId id) { return !fills.contains(id) || fills[id].bytes >= kStopAbove * fills[id].share; });
  std::mt19937_64 random(view.seed);
  std::vector<HolderId> targets(filling.begin(), filling.end());
  std::ranges::shuffle(targets, random);

  std::vector<CopyJob> jobs = view.running;
  for (const HolderId target : targets) {
    if (jobs.size() >= kMaxJobs) break;
    if (!view.holder(target).settled || std::ranges::count(jobs, target, &CopyJob::target) > 0) continue;
    if (std::optional<CopyJob> job = choose_move(view, fills, target, jobs, random)) jobs.push_back(std::move(*job));
  }
  return {jobs.begin() + std::ssize(view.running), jobs.end()};
}

}  // namespace dlvr
