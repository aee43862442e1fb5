#include "plan/cuts.h"

#include <algorithm>
#include <cmath>

#include "volume/effort.h"

namespace dlvr {
namespace {

// A frame with this mean squared error (38 dB) pays the price as it stands. Worse frames pay less, and better ones
// more.
constexpr double kParError = 10;

constexpr size_t kSurveySteps = 24, kMostRounds = 6;

class Shop {
 public:
  Shop(const Lineup& lineup, const FleetModel& fleet, const Market& market)
      : marks_(lineup.marks()),
        market_(market),
        holders_(market.holders, market.steepness, market.company),
        link_(market.link, market.steepness, market.company) {
    const Rates rates = *fleet.rates.of(lineup.style());
    for (Level level = 0; level < kLevels; ++level) {
      for (const Lineup::Mark& mark : marks_) steps_[level].push_back(step_to(mark, level, rates));
    }
  }

  Basket buy() const {
    const Choice best = improve(survey());
    const double need = std::pow(grief_of(best.sum.error), market_.favour);
    Basket basket{{},
                  best.sum.holders,
                  best.sum.link,
                  holders_.price(best.sum.holders) / need,
                  link_.price(best.sum.link) / need,
                  best.sum.error};
    for (Level level = 0; level < kCoarsest; ++level) basket.cuts.ends[level] = marks_[best.ends[level]].rank;
    return basket;
  }

 private:
  using Ends = std::array<size_t, kCoarsest>;  // As in Cuts, but counted in marks.

  // What changes if the blocks up to a mark reach a level, from the next coarser one or from nothing.
  struct Step {
    double error = 0, holders = 0, link = 0;
  };

  struct Choice {
    Ends ends{};
    Step sum;
    double loss = 0;

    // Detail that costs nothing is taken, even if it seems to gain nothing.
    bool operator<(const Choice& other) const { return std::tie(loss, other.ends) < std::tie(other.loss, ends); }
  };

  static double grief_of(double error) { return (std::max(error, 0.0) + 1) / kParError; }

  Step step_to(const Lineup::Mark& mark, Level level, const Rates& rates) const {
    const auto [pieces, pixels] = mark.added[level];
    const auto effort_at = [&](Level at) { return rates[at].effort.factor() * mark.effort[at]; };
    double error = mark.error[level], effort = effort_at(level) + kEffortPerPixel * pixels + kEffortPerTask * pieces;
    if (level < kCoarsest) error -= mark.error[level + 1], effort -= effort_at(level + 1);
    return {error, effort / market_.holders.size,
            market_.bytes_factor * expected_bytes(mark, level, rates) / market_.link.size};
  }

  Choice judge(const Ends& ends) const {
    Step sum = steps_[kCoarsest].back();
    bool is_allowed = true;
    for (Level level = 0; level < kCoarsest; ++level) {
      const Step& step = steps_[level][ends[level]];
      sum = {sum.error + step.error, sum.holders + step.holders, sum.link + step.link};
      is_allowed &= marks_[ends[level]].rank <= market_.most.ends[level];
    }
    is_allowed &= sum.holders <= std::min(market_.most_holders_share, kFullHolders - market_.holders.now) &&
                  sum.link <= kFullLink - market_.link.now;
    if (ends.back() > 0 && !is_allowed) return {ends, sum, HUGE_VAL};
    const double power = market_.favour + 1;
    return {ends, sum,
            kParError / power * std::pow(grief_of(sum.error), power) + holders_.of(sum.holders) + link_.of(sum.link)};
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
        for (size_t n = 0; n < marks_.size(); ++n) {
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

  const std::vector<Lineup::Mark>& marks_;
  const Market& market_;
  const Toll holders_, link_;
  std::array<std::vector<Step>, kLevels> steps_;
};

}  // namespace

Cuts Cuts::no_finer_than(Level least) const {
  Cuts cuts = *this;
  std::fill_n(cuts.ends.begin(), least, 0);
  return cuts;
}

double expected_bytes(const Lineup::Mark& mark, Level level, const Rates& rates) {
  return rates[level].bytes_per_pixel.factor() * mark.added[level].pixels;
}

Basket choose_cuts(const Lineup& lineup, const FleetModel& fleet, const Market& market) {
  return Shop(lineup, fleet, market).buy();
}

}  // namespace dlvr
