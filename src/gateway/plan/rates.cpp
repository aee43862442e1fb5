#include "gateway/plan/rates.h"

#include <algorithm>
#include <ranges>

namespace dlvr {
namespace {

constexpr double kKeptPerObservation = 0.9995, kWeightOfOthers = 0.05;
// The score predicts figures less well than plain volumes, and too low a forecast ends in holes.
constexpr double kFirstEffortOfFigures = 1.5;
constexpr size_t kKeptStyles = 64;

}  // namespace

void Correction::observe(double actual, double expected) {
  // One holder's word, true or not, moves the ratio only so far.
  actual_ = kKeptPerObservation * actual_ + std::min(actual, 20 * factor() * expected);
  expected_ = kKeptPerObservation * expected_ + expected;
}

void Correction::follow(double change) { actual_ *= std::lerp(1, change, std::min(first_weight_ / expected_, 1.0)); }

// Rays that lie further apart differ more, and those that will be enlarged are packed more finely.
Rates first_rates() {
  Rates rates;
  for (RayGrid grid = 0; grid < kRayGrids; ++grid)
    rates[grid].fill(Rate(1, (grid == 0 ? 2.1 : 2.6) * std::pow(pitch_of(grid), 0.4)));
  return rates;
}

RateBook::RateBook() {
  for (size_t kind = 0; kind < by_kind_.size(); ++kind) {
    by_kind_[kind] = std::make_shared<Rates>(first_rates());
    for (Rate& rate : std::views::join(*by_kind_[kind]))
      rate = Rate(kind == 0 ? 1 : kFirstEffortOfFigures, rate.bytes_per_pixel.factor());
  }
}

const std::shared_ptr<Rates>& RateBook::find(Style style) const {
  const auto found = std::ranges::find(recent_, style, [](const auto& entry) { return entry.first; });
  return found == recent_.end() ? by_kind_[style >> kStyleKindShift] : found->second;
}

RateBook RateBook::with_own(Style style) const {
  RateBook book = *this;
  book.recent_ = {{style, std::make_shared<Rates>(*find(style))}};
  return book;
}

void RateBook::meet(Style style) {
  std::shared_ptr<Rates> rates = find(style);
  if (rates == by_kind_[style >> kStyleKindShift]) {
    rates = std::make_shared<Rates>(*by_kind_[style >> kStyleKindShift]);
    for (Rate& rate : std::views::join(*rates)) rate = Rate(rate.effort.factor(), rate.bytes_per_pixel.factor());
  }
  std::erase_if(recent_, [&](const auto& entry) { return entry.first == style; });
  recent_.emplace_front(style, std::move(rates));
  if (recent_.size() > kKeptStyles) recent_.pop_back();
}

void RateBook::observe(Style style, RayGrid grid, Level finest, const Outcome& outcome) {
  const auto teach = [&](Rates& rates) {
    // What surprises at one level and grid mostly would at the others, which may not have been tried yet.
    Rate& own = rates[grid][finest];
    const double surprise = outcome.effort / (own.effort.factor() * outcome.effort_expected);
    for (Rate& rate : std::views::join(rates)) {
      const double weight = outcome.effort_expected * (&rate == &own ? 1 : kWeightOfOthers);
      if (weight > 0) rate.effort.observe(surprise * rate.effort.factor() * weight, weight);
    }
    const double before = own.bytes_per_pixel.factor();
    own.bytes_per_pixel.observe(outcome.bytes, outcome.pixels);
    const double change = own.bytes_per_pixel.factor() / before;
    for (Rate& rate : std::views::join(rates)) {
      if (&rate != &own) rate.bytes_per_pixel.follow(change);
    }
  };
  teach(*by_kind_[style >> kStyleKindShift]);
  if (const std::shared_ptr<Rates>& own = find(style); own != by_kind_[style >> kStyleKindShift]) teach(*own);
}

// Too few rays cost a frame far more than too many cost the others, so it rises faster than it falls.
void RateBook::observe_ray_error(Style style, double factor) {
  if (const std::shared_ptr<Rates>& own = find(style); own != by_kind_[style >> kStyleKindShift])
    own->ray_error = std::lerp(own->ray_error, std::max(factor, 1.0), factor > own->ray_error ? 0.5 : 0.15);
}

}  // namespace dlvr
