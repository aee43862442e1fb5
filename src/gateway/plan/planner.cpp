#include "gateway/plan/planner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

namespace dlvr {
namespace {

// In the first trials, what is late may yet be in time with fewer rays.
constexpr int kMostTrials = 10, kTrialsOfGrids = 3;

// A piece that needs less than this share of its time is all but sure to come.
constexpr double kSafeShare = 0.5, kRiskOfHalfTheRays = 0.25;

// Times the root of a frame's blocks: so many may be tried though they seem late.
constexpr double kLateBlocks = 2;

// Scales the unit costs so that they would have predicted what the cover came to.
void calibrate(UnitCosts& costs, const Seconds& predicted, const Seconds& found) {
  const std::array units{&costs.effort, &costs.disk, &costs.byte_sent, &costs.piece};
  for (int resource = 0; resource < kResources; ++resource) {
    if (predicted[resource] > 0) *units[resource] *= found[resource] / predicted[resource];
  }
  // Cuts that need little of the disks say little of those that need much.
  costs.disk = std::clamp(costs.disk, 0.5, 2.0);
}

}  // namespace

PassPlan Planner::plan(const Cuts& cuts, const PassTerms& terms) const {
  std::vector<HolderModel> holders = fleet_.holders();
  Assigner assigner(ranked_view_, timestep_, fleet_, holders, terms.seed, effort_bias_for(cuts));
  return cover(assigner, cuts, terms);
}

void Planner::write_tasks(PassPlan& plan) const {
  std::vector<HolderModel> none;
  const Assigner assigner(ranked_view_, timestep_, fleet_, none, 0, effort_bias_for(plan.cuts));
  for (auto& [estimate, sharing, risky] : plan.assignments) {
    const auto levels = assigner.levels_of(estimate);
    for (Share& share : sharing.shares) share.task = std::make_shared<Task>(assigner.task_for(estimate, levels, share));
  }
}

double Planner::error_of(const Cuts& cuts) const {
  const std::vector<RankedView::Mark>& marks = ranked_view_.marks();
  double error = marks.back().error_with(cuts.grid, kCoarsest, bias_.ray_error) + bits_.error_of(cuts.bits);
  for (Level level = 0; level < kCoarsest; ++level) {
    const RankedView::Mark& mark = *--std::ranges::upper_bound(marks, cuts.ends[level], {}, &RankedView::Mark::rank);
    error +=
        mark.error_with(cuts.grid, level, bias_.ray_error) - mark.error_with(cuts.grid, level + 1, bias_.ray_error);
  }
  return error;
}

// Coarse levels hide the detail that rays would lose, so such a picture can only raise the estimate.
bool Planner::note_ray_error(const Cuts& cuts, double measured) {
  constexpr double kNoise = 0.3, kLeastWeight = 0.5, kMostWeight = 20;
  const double expected = ranked_view_.marks().back().error[cuts.grid][0];
  const bool shows_all = error_of({cuts.ends}) < expected;
  const double least = shows_all ? kLeastWeight : bias_.ray_error;
  bias_.ray_error = std::clamp((measured + kNoise) / (expected + kNoise), least, kMostWeight);
  return shows_all || bias_.ray_error > least;
}

Seconds Planner::demand_of_full_detail() const {
  CutTerms terms = cut_terms({});
  terms.tariff.room.fill(HUGE_VAL);
  return choose_cuts(ranked_view_, *fleet_.rates.of(ranked_view_.style()), terms).demand;
}

Cuts Planner::best_cuts(const Tariff& tariff) const {
  CutTerms terms = cut_terms(tariff);
  terms.sparsest = ranked_view_.sparsest_grid();
  return choose(terms).cuts;
}

CutChoice Planner::choose(const CutTerms& terms) const {
  return bits_.choose(ranked_view_, *fleet_.rates.of(ranked_view_.style()), terms);
}

CutTerms Planner::cut_terms(const Tariff& tariff) const {
  const double capacity = fleet_.capacity();
  CutTerms terms{.tariff = tariff,
                 .costs = {bias_.effort / capacity, 1, 1 / fleet_.link.bytes_per_s(), fleet_.loop.task_s()},
                 .ray_weight = bias_.ray_error,
                 .reads = read_demand(ranked_view_, timestep_, fleet_)};
  for (const auto& [bits, error] : bits_.all()) {
    if (bits < kEveryBit) terms.rounded_reads.push_back(read_demand(ranked_view_, timestep_, fleet_, bits));
  }
  return terms;
}

// The more of the time a piece needs, the less there is for a second try, and the likelier it ends a level coarser.
double Planner::risk_of(const PassPlan& plan, const PassTerms& terms) const {
  double risk = 0;
  for (const auto& [estimate, sharing, risky] : plan.assignments) {
    const double used = to_seconds(sharing.finish - terms.now) / to_seconds(terms.finish - terms.now);
    if (used < kSafeShare || estimate.finest == kCoarsest) continue;
    for (const RankedView::Entry& entry : ranked_view_.entries(estimate.piece)) {
      if (plan.cuts.level(entry.rank) > estimate.finest) continue;
      const auto errors = ranked_view_.estimate(entry.rank, plan.cuts.grid).error;
      risk += std::min(fleet_.tuning.risk * std::pow(used, 8), 1.0) *
              (errors[estimate.finest + 1] - errors[estimate.finest]);
    }
  }
  return risk;
}

// A few blocks that seem too heavy for their holders are tried all the same, rather than let them coarsen every block
// after them. None is tried without hope.
std::optional<Rank> Planner::first_too_late(const PassPlan& plan, const PassTerms& terms) const {
  const Time latest_feasible = terms.now + from_seconds(fleet_.tuning.overshoot * to_seconds(terms.finish - terms.now));
  const auto is_hopeless_share = [&](const Share& share) {
    return share.is_hopeless(terms.finish - terms.now - fleet_.holders()[share.by.holder].round_trip, fleet_.tuning);
  };
  size_t coarse_risky = 0;
  std::vector<std::pair<Rank, bool>> risky;  // With whether it is hopeless.
  for (const Assignment& assignment : plan.assignments) {
    if (!assignment.risky) continue;
    const bool is_hopeless = assignment.sharing.soonest > latest_feasible ||
                             std::ranges::any_of(assignment.sharing.shares, is_hopeless_share);
    // The blocks to blame are the finest.
    const PieceEstimate& estimate = assignment.estimate;
    if (estimate.finest == kCoarsest) coarse_risky += estimate.piece.size();
    for (const RankedView::Entry& entry : ranked_view_.entries(estimate.piece)) {
      if (estimate.finest < kCoarsest && plan.cuts.level(entry.rank) == estimate.finest)
        risky.emplace_back(entry.rank, is_hopeless);
    }
  }
  std::ranges::sort(risky);
  const double allowed = kLateBlocks * std::sqrt(ranked_view_.ranking().size());
  for (size_t n = 0; n < risky.size(); ++n) {
    if (risky[n].second || n >= allowed) return risky[n].first;
  }
  // If even the blocks that stay at level 3 are widely late, the pass is too large as a whole.
  if (coarse_risky > ranked_view_.ranking().size() / 4) return plan.cuts.ends.back() / 2;
  return std::nullopt;
}

std::optional<PassPlan> Planner::plan_better(double error, const Tariff& tariff, RayGrid densest, RayGrid sparsest,
                                             const PassTerms& pass) const {
  CutTerms terms = cut_terms(tariff);
  terms.densest = densest;
  terms.sparsest = sparsest;
  const auto loss = [&](const CutChoice& choice) { return tariff.harm(choice.error) + tariff.cost(choice.demand); };
  CutChoice choice = choose(terms);
  for (int trial = 1; trial <= kMostTrials && choice.loss <= tariff.harm(error); ++trial) {
    const RayGrid grid = choice.cuts.grid;
    PassPlan plan = this->plan(choice.cuts, pass);
    if (pass.stop.stop_requested()) break;
    plan.trials = trial;
    const std::optional<Rank> late = first_too_late(plan, pass);
    spdlog::debug(
        "trial {}: grid {}, {} bits, cuts {} of {} for an error of {:.1f}, taking {:.3f} s and not {:.3f}, at prices "
        "{:.0f}; {} "
        "risky, late from {}",
        trial, grid, choice.cuts.bits, fmt::join(choice.cuts.ends, " "), ranked_view_.ranking().size(), choice.error,
        fmt::join(plan.demand, " "), fmt::join(choice.demand, " "), fmt::join(tariff.price, " "),
        std::ranges::count_if(plan.assignments, &Assignment::risky), late ? int64_t{*late} : -1);
    // A long piece that only three holders have is lost far more often than its last bits are seen.
    const bool is_slow = late || (plan.lacks_cached_parts && tariff.price[kHolders] > 0);
    if (const std::optional<int> fewer = is_slow ? bits_.to_save_time(choice) : std::nullopt) {
      terms.most_bits = *fewer;
      choice = choose(terms);
      --trial;  // It has told nothing of the levels.
      continue;
    }
    if (late) {
      // A lower cut also lightens the pieces before it, so the first trials go only half of the way.
      const Level level = std::min<Level>(choice.cuts.level(*late), kCoarsest - 1);
      const Rank end = trial < 3 ? std::midpoint(*late, choice.cuts.ends[level]) : *late;
      for (Cuts& most : std::span(terms.most).first(trial <= kTrialsOfGrids ? grid + 1 : kRayGrids)) {
        for (Level finer = 0; finer <= level; ++finer) most.ends[finer] = std::min(most.ends[finer], end);
      }
      if (trial > kTrialsOfGrids || choice.cuts.is_coarsest())
        terms.densest = std::max<RayGrid>(terms.densest, grid + choice.cuts.is_coarsest());
    }
    calibrate(terms.costs, choice.demand, plan.demand);
    // At worst the picture that there is stays.
    const double risk = late ? 0 : std::max(std::min(risk_of(plan, pass), error / 4) - terms.risk[grid], 0.0);
    for (RayGrid other = 0; other < kRayGrids && trial <= kTrialsOfGrids; ++other)
      terms.risk[other] += risk * std::pow(kRiskOfHalfTheRays, std::max(other - grid, 0));
    const CutChoice tried{choice.cuts, plan.demand, choice.error + risk};
    choice = choose(terms);
    const bool is_near_best =
        trial > kTrialsOfGrids || (trial > 1 && choice.cuts.grid <= grid) || loss(tried) <= 1.2 * loss(choice);
    if (!late && is_near_best && (trial > 2 || tariff.has_room_for(plan.demand))) return plan;
  }
  return std::nullopt;
}

}  // namespace dlvr
