#include "plan/cuts.h"

#include <algorithm>
#include <cmath>

#include "volume/effort.h"

namespace dlvr {
namespace {

// About how many blocks deep a piece is whose finest level is this.
constexpr std::array<double, kLevels> kTypicalDepth{1.8, 3, 6, 12};

// Lasting pressure raises the price exponentially, so that any load finds its level. A burst raises it only by a cube:
// it will pass, and the frames that meet it should not be the ones to pay for it.
constexpr double kWeightOfNow = 0.1, kSurgePrice = 400;

// Frames that find no room get nothing but their floors, so the last of it is dear where a few frames can fill it.
constexpr double kBrimPrice = 1e7, kBrimPower = 6;

// A frame with this mean squared error (35 dB) pays the price as it stands. Worse frames pay less, and better ones
// more.
constexpr double kParError = 20;

class Shop {
 public:
  Shop(const Lineup& lineup, const FleetModel& fleet, const Market& market)
      : marks_(lineup.marks()), rates_(*fleet.rates.of(lineup.style())), market_(market) {}

  // The cuts with the least error plus cost. The sum splits into one term for each cut, so one pass finds them.
  Basket buy(double holders_price, double link_price) const {
    const auto loss = [&](const Lineup::Mark& mark, Level level) {
      return mark.error[level] + holders_price * holders_share(mark, level) + link_price * link_share(mark, level);
    };
    std::array<double, kCoarsest> best{};
    std::array<std::array<size_t, kCoarsest>, kCoarsest> chosen{};
    for (size_t n = 0; n < marks_.size(); ++n) {
      for (Level level = 0; level < kCoarsest; ++level) {
        const double total = (level ? best[level - 1] : 0) + loss(marks_[n], level) - loss(marks_[n], level + 1);
        if (marks_[n].rank > market_.most.ends[level] || total > best[level]) continue;
        best[level] = total;
        if (level) chosen[level] = chosen[level - 1];
        chosen[level][level] = n;
      }
    }
    Basket basket{
        {}, holders_share(marks_.back(), kCoarsest), link_share(marks_.back(), kCoarsest), holders_price, link_price};
    basket.error = marks_.back().error[kCoarsest];
    for (Level level = 0; level < kCoarsest; ++level) {
      const Lineup::Mark& mark = marks_[chosen.back()[level]];
      basket.cuts.ends[level] = mark.rank;
      basket.error += mark.error[level] - mark.error[level + 1];
      basket.holders += holders_share(mark, level) - holders_share(mark, level + 1);
      basket.link += link_share(mark, level) - link_share(mark, level + 1);
    }
    return basket;
  }

  // Whether `price` covers what taking `own` of a resource does to other frames.
  bool is_fair(double price, const Pressure& pressure, double own, double error, double full) const {
    const double soon = pressure.now + own;
    const double felt = kWeightOfNow * soon + (1 - kWeightOfNow) * pressure.usually - pressure.unfelt;
    const double surge = kSurgePrice * std::pow(std::max(soon - 2 * pressure.unfelt, 0.0), 3);
    const double brim = kBrimPrice * std::pow(pressure.burst, 3) * std::pow(soon + pressure.burst, kBrimPower);
    const double going = market_.company * std::max({std::expm1(market_.steepness * felt), surge, brim});
    const double need = std::pow((error + 1) / kParError, market_.favour);
    return soon <= full && price * need >= going;
  }

 private:
  double holders_share(const Lineup::Mark& mark, Level level) const {
    const double effort = mark.effort[level] + kEffortPerPixel * mark.pixels / kTypicalDepth[level];
    return rates_[level].effort.factor() * effort / market_.holders.size;
  }

  double link_share(const Lineup::Mark& mark, Level level) const {
    return market_.bytes_factor * expected_bytes(mark, level, rates_) / market_.link.size;
  }

  const std::vector<Lineup::Mark>& marks_;
  const Rates rates_;
  const Market& market_;
};

// The lowest price that is enough, to within a few percent.
template <class IsEnough>
double lowest_price(IsEnough is_enough) {
  if (is_enough(0)) return 0;
  double low = 1e-3, high = 1e12;
  while (high > 1.1 * low) {
    const double middle = std::sqrt(low * high);
    (is_enough(middle) ? high : low) = middle;
  }
  return high;
}

}  // namespace

Cuts Cuts::no_finer_than(Level least) const {
  Cuts cuts = *this;
  std::fill_n(cuts.ends.begin(), least, 0);
  return cuts;
}

double expected_bytes(const Lineup::Mark& mark, Level level, const Rates& rates) {
  return rates[level].bytes_per_pixel.factor() * mark.pixels / kTypicalDepth[level];
}

Basket choose_cuts(const Lineup& lineup, const FleetModel& fleet, const Market& market) {
  const Shop shop(lineup, fleet, market);
  const auto holders_price_given = [&](double link_price) {
    return lowest_price([&](double price) {
      const Basket basket = shop.buy(price, link_price);
      return basket.holders <= market.most_holders_share &&
             shop.is_fair(price, market.holders, basket.holders, std::max(basket.error, 0.0), kFullHolders);
    });
  };
  const auto link_price_given = [&](double holders_price) {
    return lowest_price([&](double price) {
      const Basket basket = shop.buy(holders_price, price);
      return shop.is_fair(price, market.link, basket.link, std::max(basket.error, 0.0), kFullLink);
    });
  };
  // Each price lowers the demand for the other resource too, so they are found in turn.
  const double link_price = link_price_given(holders_price_given(0));
  return shop.buy(holders_price_given(link_price), link_price);
}

}  // namespace dlvr
