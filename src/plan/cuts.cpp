#include "plan/cuts.h"

#include <algorithm>
#include <cmath>

#include "volume/effort.h"

namespace dlvr {
namespace {

// Lasting pressure raises the price exponentially, so that any load finds its level. A burst raises it only by a cube:
// it will pass, and the frames that meet it should not be the ones to pay for it.
constexpr double kWeightOfNow = 0.22, kSurgePrice = 1200;

// Frames that find no room get nothing but their floors, so the last of it is dear where a few frames can fill it.
constexpr double kBrimPrice = 5e4, kBurstPower = 2.3, kBrimPower = 6;

// A frame with this mean squared error (38 dB) pays the price as it stands. Worse frames pay less, and better ones
// more.
constexpr double kParError = 10;

constexpr int kMostRounds = 6;

// What other frames lose if this one takes a share of a resource.
class Toll {
 public:
  Toll(const Market& market, const Pressure& pressure, double most) : most_(most) {
    const auto price_at = [&](double own) {
      const double soon = pressure.now + own;
      const double felt = kWeightOfNow * soon + (1 - kWeightOfNow) * pressure.usually - pressure.unfelt;
      const double surge = kSurgePrice * std::pow(std::max(soon - 2 * pressure.unfelt, 0.0), 3);
      const double brim =
          kBrimPrice * std::pow(pressure.burst, kBurstPower) * std::pow(soon + pressure.burst, kBrimPower);
      return market.company * std::max({std::expm1(std::min(market.steepness * felt, 50.0)), surge, brim});
    };
    for (int n = 0; n < kSteps; ++n) {
      prices_[n] = price_at((n + 0.5) / kSteps);
      if (n > 0) sums_[n] = sums_[n - 1] + prices_[n - 1] / kSteps;
    }
  }

  bool allows(double share) const { return share <= most_; }
  double price(double share) const { return prices_[step_of(share)]; }
  double of(double share) const {
    const int n = step_of(share);
    return sums_[n] + prices_[n] * (share - static_cast<double>(n) / kSteps);
  }

 private:
  static constexpr int kSteps = 128;
  static int step_of(double share) { return std::clamp<double>(share * kSteps, 0, kSteps - 1); }

  const double most_;
  std::array<double, kSteps> prices_{}, sums_{};
};

class Shop {
 public:
  Shop(const Lineup& lineup, const FleetModel& fleet, const Market& market)
      : marks_(lineup.marks()),
        market_(market),
        holders_(market, market.holders, std::min(market.most_holders_share, kFullHolders - market.holders.now)),
        link_(market, market.link, kFullLink - market.link.now) {
    const Rates rates = *fleet.rates.of(lineup.style());
    for (Level level = 0; level < kLevels; ++level) {
      for (const Lineup::Mark& mark : marks_) steps_[level].push_back(step_to(mark, level, rates));
    }
  }

  // A level's first blocks split most regions, so a little of it can be a loss where all of it is a gain. The search
  // therefore starts from each level.
  Basket buy() const {
    Choice best = judge({});
    for (Level level = 0; level < kLevels; ++level) {
      Ends ends{};
      std::fill(ends.begin() + level, ends.end(), marks_.size() - 1);
      best = std::min(best, improve(judge(ends)));
    }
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
    if (ends.back() > 0 && !(is_allowed && holders_.allows(sum.holders) && link_.allows(sum.link)))
      return {ends, sum, HUGE_VAL};
    const double power = market_.favour + 1;
    return {ends, sum,
            kParError / power * std::pow(grief_of(sum.error), power) + holders_.of(sum.holders) + link_.of(sum.link)};
  }

  // Moves one cut at a time, which pushes the others along.
  Choice improve(Choice best) const {
    for (int round = 0; round < kMostRounds; ++round) {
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
