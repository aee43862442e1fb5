#include "gateway/plan/planner.h"

#include <algorithm>
#include <numeric>

namespace dlvr {
namespace {

// In the first trials, what is late may yet be in time with fewer rays.
constexpr int kMostTrials = 10, kTrialsOfGrids = 3;

// Scales the unit costs so that they would have predicted what the cover came to.
void calibrate(UnitCosts& costs, const Seconds& predicted, const Seconds& found) {
  const std::array units{&costs.effort, &costs.byte_read, &costs.byte_sent, &costs.piece};
  for (int resource = 0; resource < kResources; ++resource) {
    if (predicted[resource] > 0) *units[resource] *= found[resource] / predicted[resource];
  }
}

}  // namespace

PassPlan Planner::plan_level(Level level, const PassTerms& terms) const {
  return try_cuts({}, {Cuts::all_at(level).ends, sparsest_}, terms);
}

Seconds Planner::demand_of_full_detail() const {
  CutTerms terms = cut_terms({}, {});
  terms.least = Cuts::all_at(0);
  terms.sparsest = 0;
  return choose(terms).demand;
}

CutChoice Planner::choose(const CutTerms& terms) const {
  return choose_cuts(ranked_view_, timestep_.facts->geometry, *fleet_.rates.of(ranked_view_.style()), terms);
}

CutTerms Planner::cut_terms(std::span<const PieceEstimate> before, const Tariff& tariff) const {
  const double capacity = fleet_.capacity();
  // At first every block counts as cold. The first cover shows how many are.
  double byte_read = 0;
  for (const HolderModel& holder : fleet_.holders()) {
    if (holder.standing == Standing::well)
      byte_read += std::pow(holder.speed / capacity, 2) * holder.reads.cold[0].disk_s;
  }
  if (!may_be_large(timestep_.facts->geometry, 0, 0)) byte_read = 0;
  CutTerms terms{tariff, {1 / capacity, byte_read, 1 / fleet_.link.bytes_per_s(), fleet_.loop.task_s()}};
  terms.least.grid = terms.densest = densest_;
  terms.sparsest = sparsest_;
  if (before.empty()) return terms;

  const std::vector<RankedView::Mark>& marks = ranked_view_.marks();
  terms.redrawn.resize(marks.size());
  for (const PieceEstimate& piece : before) {
    terms.least = piece.cuts;
    terms.redrawn[std::ranges::upper_bound(marks, piece.best_rank, {}, &RankedView::Mark::rank) - marks.begin()] +=
        piece.raw_effort;
  }
  std::partial_sum(terms.redrawn.begin(), terms.redrawn.end(), terms.redrawn.begin());
  const double all = terms.redrawn.back();
  for (double& share : terms.redrawn) share /= all;
  return terms;
}

PassPlan Planner::try_cuts(std::span<const PieceEstimate> before, const Cuts& cuts, const PassTerms& terms) const {
  std::vector<HolderModel> holders = fleet_.holders();
  Assigner assigner(ranked_view_, timestep_, fleet_, holders, terms.seed);
  if (!before.empty() && before.front().cuts.grid != cuts.grid) before = {};
  std::vector<PieceEstimate> changed;
  std::vector<size_t> kept;
  if (before.empty() && ranked_view_.whole().size() > 0)
    changed.push_back(assigner.estimate(ranked_view_.whole(), cuts));
  for (size_t n = 0; n < before.size(); ++n) {
    const PieceEstimate estimate = assigner.estimate(before[n].piece, cuts);
    if (estimate.counts == before[n].counts) kept.push_back(n);
    if (estimate.counts != before[n].counts) changed.push_back(estimate);
  }
  PassPlan plan = cover(assigner, changed, cuts, terms);
  plan.kept = std::move(kept);
  return plan;
}

// A few blocks that seem too heavy for their holders are tried all the same, rather than let them coarsen every block
// after them. None is tried without hope.
std::optional<Rank> Planner::first_too_late(const PassPlan& plan, const Cuts& before, const PassTerms& terms) const {
  const Time last_hope = terms.now + from_seconds(fleet_.tuning.hope * to_seconds(terms.finish - terms.now));
  const auto is_hopeless_share = [&](const Share& share) {
    return share.is_hopeless(terms.finish - terms.now - fleet_.holders()[share.by.holder].round_trip, fleet_.tuning);
  };
  size_t coarse_risky = 0;
  std::vector<std::pair<Rank, bool>> risky;  // With whether it is hopeless.
  for (const Assignment& assignment : plan.assignments) {
    if (!assignment.risky) continue;
    const bool is_hopeless =
        assignment.sharing.soonest > last_hope || std::ranges::any_of(assignment.sharing.shares, is_hopeless_share);
    // The blocks to blame are those that this pass takes furthest.
    const auto entries = ranked_view_.entries(assignment.estimate.piece);
    const auto new_level = [&](const RankedView::Entry& entry) {
      return plan.cuts.level(entry.rank) < before.level(entry.rank) ? plan.cuts.level(entry.rank) : kCoarsest;
    };
    const Level finest = new_level(std::ranges::min(entries, {}, new_level));
    if (finest == kCoarsest) coarse_risky += entries.size();
    for (const RankedView::Entry& entry : entries) {
      if (finest < kCoarsest && new_level(entry) == finest) risky.emplace_back(entry.rank, is_hopeless);
    }
  }
  std::ranges::sort(risky);
  const double allowed = fleet_.tuning.late_blocks * std::sqrt(ranked_view_.ranking().size());
  for (size_t n = 0; n < risky.size(); ++n) {
    if (risky[n].second || n >= allowed) return risky[n].first;
  }
  // If even the blocks that stay at level 3 are widely late, the pass is too large as a whole.
  if (coarse_risky > ranked_view_.ranking().size() / 4) return std::midpoint(before.ends.back(), plan.cuts.ends.back());
  return std::nullopt;
}

std::optional<PassPlan> Planner::plan_finer(std::span<const PieceEstimate> before, const Tariff& tariff,
                                            const PassTerms& pass) const {
  CutTerms terms = cut_terms(before, tariff);
  const auto loss = [&](const CutChoice& choice) { return tariff.harm(choice.error) + tariff.cost(choice.demand); };
  CutChoice choice = choose(terms);
  for (int trial = 1; trial <= kMostTrials && choice.cuts != terms.least; ++trial) {
    const RayGrid grid = choice.cuts.grid;
    PassPlan plan = try_cuts(before, choice.cuts, pass);
    plan.error = choice.error;
    plan.trials = trial;
    const std::optional<Rank> late = first_too_late(plan, grid == terms.least.grid ? terms.least : Cuts(), pass);
    if (late) {
      // A lower cut also lightens the pieces before it, so the first trials go only half of the way.
      const Level level = std::min<Level>(choice.cuts.level(*late), kCoarsest - 1);
      const Rank end = trial < 3 ? std::midpoint(*late, choice.cuts.ends[level]) : *late;
      for (Cuts& most : std::span(terms.most).first(trial <= kTrialsOfGrids ? grid + 1 : kRayGrids)) {
        for (Level finer = 0; finer <= level; ++finer) most.ends[finer] = std::min(most.ends[finer], end);
      }
      if (trial > kTrialsOfGrids || choice.cuts.is_floor())
        terms.densest = std::max<RayGrid>(terms.densest, grid + choice.cuts.is_floor());
    }
    calibrate(terms.costs, choice.demand, plan.demand);
    const CutChoice tried{choice.cuts, plan.demand, choice.error};
    choice = choose(terms);
    const bool is_near_best = trial > 1 || loss(tried) <= 1.2 * loss(choice);
    if (!late && is_near_best && (trial > 2 || tariff.has_room_for(plan.demand))) return plan;
  }
  return std::nullopt;
}

}  // namespace dlvr
