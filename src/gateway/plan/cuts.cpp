#include "gateway/plan/cuts.h"

#include <algorithm>
#include <cmath>

#include "common/volume/effort.h"
#include "gateway/plan/packed_rays.h"

namespace dlvr {
namespace {

constexpr size_t kSurveySteps = 16, kMostRounds = 4;
constexpr double kRounding = 1e-9;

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

  [[gnu::flatten]] CutChoice choose() const {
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
    double loss = HUGE_VAL;
    double harm = 0, harm_per_error = 0;  // At its own error.

    // Detail that costs nothing is taken, even if it seems to gain nothing.
    bool operator<(const Choice& other) const { return std::tie(loss, other.ends) < std::tie(other.loss, ends); }
  };

  Step step_to(size_t number, Level level, const Rates& rates) const {
    const RankedView::Mark& mark = marks_[number];
    const auto change = [&](auto at) { return at(level) - (level < kCoarsest ? at(level + 1) : 0); };
    const auto [pieces, pixels] = mark.added[level];
    const double effort = change([&](Level at) { return rates[grid_][at].effort.factor() * mark.effort[grid_][at]; }) +
                          kEffortPerPixel * ray_share(grid_) * pixels + kEffortPerTask * pieces;
    const auto read = [&](double Reading::* part) {
      return terms_.reads.empty() ? 0 : change([&](Level at) { return terms_.reads[number][at].*part; });
    };
    const UnitCosts& costs = terms_.costs;
    return {change([&](Level at) { return mark.error_with(grid_, at, terms_.ray_weight); }),
            {costs.effort * (effort + read(&Reading::effort)), costs.disk * read(&Reading::disk_s),
             costs.byte_sent * expected_bytes(mark, grid_, level, rates), costs.piece * pieces}};
  }

  // Harm is convex, so its tangent at the best choice is a bound. That rules out most others with no power taken.
  bool is_clearly_worse(const Step& sum, const Choice& best) const {
    const double least_harm = best.harm + best.harm_per_error * (sum.error - std::max(best.sum.error, 0.0));
    return std::max(least_harm, 0.0) + terms_.tariff.least_cost(sum.demand) > (1 + kRounding) * best.loss;
  }

  Choice judge(const Ends& ends, const Step& sum) const {
    const Tariff& tariff = terms_.tariff;
    if (!tariff.has_room_for(sum.demand)) return {ends, sum};
    const double harm = tariff.harm(sum.error);
    return {ends, sum, harm + tariff.cost(sum.demand), harm, tariff.harm_per_error(sum.error, harm)};
  }

  Step sum_of(const Ends& ends) const {
    const Step &all = steps_[kCoarsest].back(), &a = steps_[0][ends[0]], &b = steps_[1][ends[1]],
               &c = steps_[2][ends[2]];
    const auto demand = [&](Resource of) { return all.demand[of] + a.demand[of] + b.demand[of] + c.demand[of]; };
    return {all.error + terms_.risk[grid_] + a.error + b.error + c.error,
            {demand(kHolders), demand(kDisks), demand(kGatewayLink), demand(kGatewayLoop)}};
  }

  // It first moves the cuts into their bounds.
  void consider(const Ends& wanted, Choice& best) const {
    const Ends ends{std::min(wanted[0], most_[0]), std::min(wanted[1], most_[1]), std::min(wanted[2], most_[2])};
    const Step sum = sum_of(ends);
    if (is_clearly_worse(sum, best)) return;
    if (const Choice other = judge(ends, sum); other < best) best = other;
  }

  // A level's first blocks split most regions, so a little of it can be a loss where all of it is a gain. Small steps
  // would not find that, so the search begins with every choice among a few marks.
  Choice survey() const {
    const size_t last = marks_.size() - 1, steps = std::clamp<size_t>(last, 1, kSurveySteps);
    Choice best = judge({}, sum_of({}));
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
          const auto end = [&](Level level) {
            return level == moved ? n : level < moved ? std::min(from[level], n) : std::max(from[level], n);
          };
          consider({end(0), end(1), end(2)}, best);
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
  const auto [pieces, pixels] = mark.added[level];
  return rates[grid][level].bytes_per_pixel.factor() * packed_rays(ray_share(grid) * pixels, pieces);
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
