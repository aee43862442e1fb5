#include "gateway/placement/rebalance.h"

#include <algorithm>
#include <cmath>
#include <random>

#include "gateway/placement/bookings.h"
#include "gateway/placement/census.h"
#include "gateway/placement/fills.h"
#include "gateway/placement/together.h"

namespace dlvr {
namespace {

constexpr double kStartBelow = 0.5, kStopAbove = 0.9;  // Of the fair share.
// Cubes to choose from. Many fit no target, or lie on holders that have none to spare.
constexpr size_t kFewestSamples = 1024, kSamplesForEachJob = 3;

// The cube as a job with no target yet, if it is saved whole on three live holders.
std::optional<CopyJob> movable_cube(const RepairView& view, const BlockTable& block_table, uint64_t draw) {
  const Cubes cubes(block_table.tree(), block_table.cluster_edge());
  CopyJob job{block_table.key(), static_cast<CubeId>(draw % cubes.count())};
  job.blocks = cubes.blocks_of(job.cube);
  job.replicas = block_table.replicas()[job.blocks[0]];
  job.sources.assign(job.replicas.begin(), job.replicas.end());
  job.bytes = job.blocks.size() * block_bytes(block_table.tree());
  const auto is_together = [&](BlockId block) { return block_table.replicas()[block] == job.replicas; };
  const auto is_live = [&](HolderId id) { return view.holder(id).presence == HolderView::live; };
  const bool movable = is_saved(job.replicas) && std::ranges::all_of(job.blocks, is_together) &&
                       std::ranges::all_of(job.replicas, is_live);
  return movable ? std::optional(std::move(job)) : std::nullopt;
}

// From all timesteps alike, so that a newcomer has its share of each. No cube comes twice, or while it runs or rests.
std::vector<CopyJob> sample_cubes(const RepairView& view, size_t samples) {
  std::set<CubeKey> seen;
  for (const CopyJob& job : view.running) seen.emplace(job.of, job.cube);
  for (const auto& [cube, failure] : view.failed) {
    if (failure.resting) seen.insert(cube);
  }
  std::vector<double> sizes(view.block_tables.size());
  std::ranges::transform(view.block_tables, sizes.begin(), [families = FamilyTables(view)](const BlockTable& table) {
    return families.lead_of(table.key()) ? 0 : table.saved_count();
  });
  std::discrete_distribution<size_t> draw_table(sizes.begin(), sizes.end());
  std::mt19937_64 random(view.seed);
  std::vector<CopyJob> cubes;
  for (size_t n = 0; n < samples; ++n) {
    const BlockTable& block_table = view.block_tables[draw_table(random)];
    std::optional<CopyJob> job = movable_cube(view, block_table, random());
    if (job && seen.emplace(job->of, job->cube).second) cubes.push_back(std::move(*job));
  }
  return cubes;
}

class Balancer {
 public:
  Balancer(const RepairView& view, const std::map<HolderId, Fill>& fills, const std::vector<HolderId>& targets)
      : view_(view), fills_(view.holders.size()), bookings_(view, targets) {
    for (const auto& [id, fill] : fills) fills_[id] = fill;
    for (const CopyJob& job : view.running) count(job);
  }

  // Takes from the fullest holders first.
  std::vector<CopyJob> choose_moves(std::vector<CopyJob> cubes) && {
    std::ranges::stable_sort(cubes, std::greater(),
                             [&](const CopyJob& job) { return fullness(job.replicas[places_by_fullness(job)[0]]); });
    std::vector<CopyJob> jobs;
    for (CopyJob& job : cubes) {
      if (bookings_.is_full()) break;
      if (!bookings_.can_send(job) || !choose_target(job)) continue;
      bookings_.book(job);
      count(job);
      jobs.push_back(std::move(job));
    }
    return jobs;
  }

 private:
  // Zero for a holder that has no share.
  double fullness(HolderId id, double more_bytes = 0) const {
    return id < fills_.size() && fills_[id].share > 0 ? (fills_[id].bytes + more_bytes) / fills_[id].share : 0;
  }

  std::array<int, kCopies> places_by_fullness(const CopyJob& job) const {
    std::array<int, kCopies> places{0, 1, 2};
    std::ranges::sort(places, std::greater(), [&](int place) { return fullness(job.replicas[place]); });
    return places;
  }

  // A move must leave the giver fuller than the taker, so none is ever undone.
  bool choose_target(CopyJob& job) {
    const double bytes = families_.with_followers(job.of, job.bytes);
    for (const int place : places_by_fullness(job)) {
      const HolderId giver = job.replicas[place];
      if (fullness(giver) <= 1) break;
      const std::optional<HolderId> target = bookings_.least_busy(job.bytes, [&](HolderId id) {
        return fullness(id, bytes) <= fullness(giver, -bytes) && !is_home(job.replicas, id) &&
               fits_place(view_, job.replicas, place, id);
      });
      if (!target) continue;
      job.place = place;
      job.target = *target;
      return true;
    }
    return false;
  }

  void count(const CopyJob& job) {
    const double bytes = families_.with_followers(job.of, job.bytes);
    if (const HolderId giver = job.replicas[job.place]; giver < fills_.size()) fills_[giver].bytes -= bytes;
    fills_[job.target].bytes += bytes;
    if (fullness(job.target) >= kStopAbove) bookings_.close(job.target);
  }

  const RepairView& view_;
  const FamilyTables families_{view_};
  std::vector<Fill> fills_;  // By id, as they will be after the running and the chosen jobs.
  Bookings bookings_;
};

double mean_block_bytes(std::span<const BlockTable> block_tables) {
  double bytes = 0, blocks = 0;
  for (const BlockTable& block_table : block_tables) {
    bytes += static_cast<double>(block_table.saved_count() * block_bytes(block_table.packed_tree().finest_geometry()));
    blocks += block_table.saved_count();
  }
  return bytes / blocks;
}

}  // namespace

Moves plan_rebalance(const RepairView& view, std::set<HolderId>& filling) {
  std::map<HolderId, Fill> fills = measure_fills(view);
  for (const auto& [id, fill] : fills) {
    if (view.holder(id).settled && fill.bytes < kStartBelow * fill.share) filling.insert(id);
  }
  std::erase_if(filling,
                [&](HolderId id) { return !fills.contains(id) || fills[id].bytes >= kStopAbove * fills[id].share; });
  std::vector<HolderId> targets;
  double lacking_bytes = 0;
  for (const HolderId id : filling) {
    if (!view.holder(id).settled) continue;
    targets.push_back(id);
    lacking_bytes += kStopAbove * fills[id].share - fills[id].bytes;
  }
  if (targets.empty()) return {};

  const size_t samples = std::max(kFewestSamples, kSamplesForEachJob * Bookings::kJobsAhead * targets.size());
  std::vector<CopyJob> jobs = Balancer(view, fills, targets).choose_moves(sample_cubes(view, samples));
  if (jobs.empty() && view.running.empty()) return {};
  return {std::move(jobs), static_cast<uint64_t>(std::ceil(lacking_bytes / mean_block_bytes(view.block_tables))),
          static_cast<uint64_t>(lacking_bytes)};
}

}  // namespace dlvr
