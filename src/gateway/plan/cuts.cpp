#include "gateway/plan/cuts.h"

#include <algorithm>
#include <cmath>

#include "common/volume/effort.h"

namespace dlvr {
namespace {

constexpr size_t kSurveySteps = 16, kMostRounds = 4;

class CutOptimizer {
 public:
  CutOptimizer(const RankedView& ranked_view, const Geometry& geometry, const Rates& rates, const CutTerms& terms)
      : marks_(ranked_view.marks()), terms_(terms) {
    for (Level level = 0; level < kLevels; ++level) {
      for (const RankedView::Mark& mark : marks_) steps_[level].push_back(step_to(mark, level, geometry, rates));
      if (level == kCoarsest) continue;
      const auto last_within = [&](Rank rank) -> size_t {
        return std::ranges::upper_bound(marks_, rank, {}, &RankedView::Mark::rank) - marks_.begin() - 1;
      };
      least_[level] = last_within(terms.least.ends[level]);
      most_[level] = std::max(last_within(terms.most.ends[level]), least_[level]);
    }
  }

  CutChoice choose() const {
    const Choice best = improve(survey());
    CutChoice choice{{}, best.sum.demand, best.sum.error};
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
    double loss = 0;

    // Detail that costs nothing is taken, even if it seems to gain nothing.
    bool operator<(const Choice& other) const { return std::tie(loss, other.ends) < std::tie(other.loss, ends); }
  };

  Step step_to(const RankedView::Mark& mark, Level level, const Geometry& geometry, const Rates& rates) const {
    const auto change = [&](auto at) { return at(level) - (level < kCoarsest ? at(level + 1) : 0); };
    const auto [pieces, pixels] = mark.added[level];
    const double effort = change([&](Level at) { return rates[at].effort.factor() * mark.effort[at]; }) +
                          kEffortPerPixel * pixels + kEffortPerTask * pieces;
    const double bytes_read =
        mark.rank * change([&](Level at) { return std::pow(geometry.block >> at, 3) * sizeof(float); });
    const UnitCosts& costs = terms_.costs;
    return {change([&](Level at) { return mark.error[at]; }),
            {costs.effort * effort, costs.byte_read * bytes_read, costs.byte_sent * expected_bytes(mark, level, rates),
             costs.piece * pieces}};
  }

  // It first moves the cuts into their bounds.
  Choice judge(Ends ends) const {
    for (Level level = 0; level < kCoarsest; ++level)
      ends[level] = std::clamp(ends[level], least_[level], most_[level]);
    Step sum = steps_[kCoarsest].back();
    const bool is_first_pass = terms_.redrawn.empty();
    for (double& seconds : sum.demand) seconds *= is_first_pass ? 1 : terms_.redrawn[ends.back()];
    for (Level level = 0; level < kCoarsest; ++level) {
      const Step& step = steps_[level][ends[level]];
      sum.error += step.error;
      for (int resource = 0; resource < kResources; ++resource) sum.demand[resource] += step.demand[resource];
    }
    if (ends == least_ && !is_first_pass) sum.demand = {};
    if (ends != least_ && !terms_.tariff.has_room_for(sum.demand)) return {ends, sum, HUGE_VAL};
    return {ends, sum, terms_.tariff.harm(sum.error) + terms_.tariff.cost(sum.demand)};
  }

  // A level's first blocks split most regions, so a little of it can be a loss where all of it is a gain. Small steps
  // would not find that, so the search begins with every choice among a few marks.
  Choice survey() const {
    const size_t last = marks_.size() - 1, steps = std::clamp<size_t>(last, 1, kSurveySteps);
    Choice best = judge({});
    for (size_t c = 0; c <= steps; ++c) {
      for (size_t b = 0; b <= c; ++b) {
        for (size_t a = 0; a <= b; ++a)
          best = std::min(best, judge({a * last / steps, b * last / steps, c * last / steps}));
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
        for (size_t n = least_[moved]; n <= most_[moved]; ++n) {
          Ends ends{};
          for (Level level = 0; level < kCoarsest; ++level) {
            ends[level] = level == moved ? n : level < moved ? std::min(from[level], n) : std::max(from[level], n);
          }
          best = std::min(best, judge(ends));
        }
      }
      if (best.ends == before) break;
    }
    return best;
  }

  const std::vector<RankedView::Mark>& marks_;
  const CutTerms& terms_;
  std::array<std::vector<Step>, kLevels> steps_;
  Ends least_{}, most_{};
};

}  // namespace

Cuts Cuts::no_finer_than(Level least) const {
  Cuts cuts = *this;
  std::fill_n(cuts.ends.begin(), least, 0);
  return cuts;
}

double expected_bytes(const RankedView::Mark& mark, Level level, const Rates& rates) {
  return rates[level].bytes_per_pixel.factor() * mark.added[level].pixels;
}

CutChoice choose_cuts(const RankedView& ranked_view, const Geometry& geometry, const Rates& rates,
                      const CutTerms& terms) {
  return CutOptimizer(ranked_view, geometry, rates, terms).choose();
}

}  // namespace dlvr
