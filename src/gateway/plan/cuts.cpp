#include "gateway/plan/cuts.h"

#include <algorithm>
#include <cmath>

#include "common/volume/effort.h"

namespace dlvr {
namespace {

constexpr size_t kSurveySteps = 16, kMostRounds = 4;

// For one grid.
class CutOptimizer {
 public:
  CutOptimizer(const RankedView& ranked_view, const Rates& rates, const CutTerms& terms, RayGrid grid)
      : marks_(ranked_view.marks()), terms_(terms), grid_(grid) {
    for (Level level = 0; level < kLevels; ++level) {
      steps_[level].reserve(marks_.size());
      for (size_t mark = 0; mark < marks_.size(); ++mark) steps_[level].push_back(step_to(mark, level, rates));
      if (level == kCoarsest) continue;
      const Rank most = terms.most[grid].ends[level];
      most_[level] = std::ranges::upper_bound(marks_, most, {}, &RankedView::Mark::rank) - marks_.begin() - 1;
    }
  }

  CutChoice choose() const {
    const Choice best = improve(survey());
    CutChoice choice{{.grid = grid_}, best.sum.demand, best.sum.error, best.loss};
    for (Level level = 0; level < kCoarsest; ++level) choice.cuts.ends[level] = marks_[best.ends[level]].rank;
    return choice;
  }

 private:
  using Ends = std::array<size_t, kCoarsest>;  // As in Cuts, but counted in marks.

  // What changes if the blocks up to a mark reach a level, from the next coarser one or from nothing.
  struct Step {
    double error = 0;
    Seconds demand{};
  };

  struct Choice {
    Ends ends{};
    Step sum;
    double loss = 0, most_error = HUGE_VAL;  // The second, of any that is better.

    // Detail that costs nothing is taken, even if it seems to gain nothing.
    bool operator<(const Choice& other) const { return std::tie(loss, other.ends) < std::tie(other.loss, ends); }
  };

  Step step_to(size_t number, Level level, const Rates& rates) const {
    const RankedView::Mark& mark = marks_[number];
    const auto change = [&](auto at) { return at(level) - (level < kCoarsest ? at(level + 1) : 0); };
    const auto [pieces, pixels] = mark.added[level];
    const double effort = change([&](Level at) { return rates[grid_][at].effort.factor() * mark.effort[grid_][at]; }) +
                          kEffortPerPixel * ray_share(grid_) * pixels + kEffortPerTask * pieces;
    const double disk_s = terms_.disks.empty() ? 0 : change([&](Level at) { return terms_.disks[number][at]; });
    const UnitCosts& costs = terms_.costs;
    return {change([&](Level at) { return mark.error_with(grid_, at, terms_.ray_weight); }),
            {costs.effort * effort, costs.disk * disk_s, costs.byte_sent * expected_bytes(mark, grid_, level, rates),
             costs.piece * pieces}};
  }

  // It first moves the cuts into their bounds. A loss that the error alone puts out of the running counts as infinite.
  Choice judge(Ends ends, double most_error) const {
    for (Level level = 0; level < kCoarsest; ++level) ends[level] = std::min(ends[level], most_[level]);
    Step sum = steps_[kCoarsest].back();
    sum.error += terms_.risk[grid_];
    for (Level level = 0; level < kCoarsest; ++level) {
      const Step& step = steps_[level][ends[level]];
      sum.error += step.error;
      for (int resource = 0; resource < kResources; ++resource) sum.demand[resource] += step.demand[resource];
    }
    if (sum.error > most_error || !terms_.tariff.has_room_for(sum.demand)) return {ends, sum, HUGE_VAL};
    return {ends, sum, terms_.tariff.harm(sum.error) + terms_.tariff.cost(sum.demand)};
  }

  void consider(const Ends& ends, Choice& best) const {
    const Choice other = judge(ends, best.most_error);
    if (!(other < best)) return;
    best = other;
    best.most_error = terms_.tariff.error_with_harm(best.loss) + 1e-6;
  }

  // A level's first blocks split most regions, so a little of it can be a loss where all of it is a gain. Small steps
  // would not find that, so the search begins with every choice among a few marks.
  Choice survey() const {
    const size_t last = marks_.size() - 1, steps = std::clamp<size_t>(last, 1, kSurveySteps);
    Choice best = judge({}, HUGE_VAL);
    for (size_t c = steps + 1; c-- > 0;) {
      for (size_t b = 0; b <= c; ++b) {
        for (size_t a = 0; a <= b; ++a) consider({a * last / steps, b * last / steps, c * last / steps}, best);
      }
    }
    return best;
  }

  // Moves one cut at a time, which pushes the others along.
  Choice improve(Choice best) const {
    for (size_t round = 0; round < kMostRounds; ++round) {
      const Ends before = best.ends;
      for (Level moved = 0; moved < kCoarsest; ++moved) {
        const Ends from = best.ends;
        for (size_t n = 0; n <= most_[moved]; ++n) {
          Ends ends{};
          for (Level level = 0; level < kCoarsest; ++level) {
            ends[level] = level == moved ? n : level < moved ? std::min(from[level], n) : std::max(from[level], n);
          }
          consider(ends, best);
        }
      }
      if (best.ends == before) break;
    }
    return best;
  }

  const std::vector<RankedView::Mark>& marks_;
  const CutTerms& terms_;
  const RayGrid grid_;
  std::array<std::vector<Step>, kLevels> steps_;
  Ends most_{};
};

}  // namespace

Cuts Cuts::no_finer_than(Level least) const {
  Cuts cuts = *this;
  std::fill_n(cuts.ends.begin(), least, 0);
  return cuts;
}

double expected_bytes(const RankedView::Mark& mark, RayGrid grid, Level level, const Rates& rates) {
  return rates[grid][level].bytes_per_pixel.factor() * ray_share(grid) * mark.added[level].pixels;
}

CutChoice choose_cuts(const RankedView& ranked_view, const Rates& rates, const CutTerms& terms) {
  CutChoice best{.loss = HUGE_VAL};
  for (RayGrid grid = terms.densest; grid <= terms.sparsest; ++grid) {
    if (terms.tariff.harm(ranked_view.marks().back().error_with(grid, 0, terms.ray_weight)) > best.loss) break;
    const CutChoice other = CutOptimizer(ranked_view, rates, terms, grid).choose();
    if (other.loss < best.loss) best = other;
  }
  return best;
}

}  // namespace dlvr
