#include "gateway/plan/read_ahead.h"

#include <algorithm>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestStep = 30s, kLongestDragGap = 285ms, kDragHorizon = 1s;
constexpr double kLeastDiskSeconds = 0.004;

}  // namespace

std::optional<Forecast> RequestPredictor::next_after(const TimestepKey& asked, Time now) {
  const TimestepKey before = std::exchange(last_, asked);
  const Duration gap = now - std::exchange(asked_, now);
  if (before.dataset != asked.dataset) {
    stepped_ = now;
    return std::nullopt;
  }
  if (before.timestep != asked.timestep) {
    const Duration step = std::min(now - std::exchange(stepped_, now), kLongestStep);
    const int64_t next = int64_t{2} * asked.timestep - before.timestep;
    return next < 0 ? std::nullopt : std::optional(Forecast{static_cast<uint32_t>(next), step});
  }
  if (gap > kLongestDragGap || now < forecast_ + kDragHorizon) return std::nullopt;
  forecast_ = now;
  return Forecast{asked.timestep, kDragHorizon};
}

std::map<HolderId, std::vector<Task>> plan_reading(const RankedView& ranked_view, const ReadyTimestep& timestep,
                                                   const FleetModel& fleet, Duration limit, Duration within, Time now,
                                                   const BitOptions& bits) {
  const double limit_s = to_seconds(limit);
  Tariff tariff = fleet.tariff(Priority::normal, limit_s / 2, limit_s, false, now);
  tariff.room[kDisks] = std::max(to_seconds(within), limit_s);
  const Planner planner(ranked_view, timestep, fleet, {}, bits);
  const Cuts cuts = planner.best_cuts(tariff);
  if (cuts.is_coarsest()) return {};

  std::vector<HolderModel> holders = fleet.holders();
  for (HolderModel& holder : holders) holder.processor = holder.disk = holder.link = {};
  Assigner assigner(ranked_view, timestep, fleet, holders, 0);
  std::map<HolderId, std::vector<Task>> tasks;
  for (const auto& [estimate, sharing, risky] :
       cover(assigner, cuts, {Priority::normal, now, now + limit, Time::max()}).assignments) {
    if (sharing.shares.empty()) continue;
    Share share = std::ranges::max(sharing.shares, {}, &Share::disk_seconds);
    if ((share.cold.empty() && share.disk_seconds < kLeastDiskSeconds) || !share.lenders.empty()) continue;
    const PieceEstimate with_every_ray = assigner.estimate(estimate.piece, {cuts.ends, 0, cuts.bits});
    share.stripes = with_every_ray.stripes;
    tasks[share.by.holder].push_back(assigner.task_for(with_every_ray, assigner.levels_of(estimate), share));
    tasks[share.by.holder].back().time_left = 2 * std::max(within, kDragHorizon);
  }
  return tasks;
}

}  // namespace dlvr
