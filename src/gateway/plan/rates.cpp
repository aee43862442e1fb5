#include "gateway/plan/rates.h"

#include <algorithm>

namespace dlvr {
namespace {

constexpr double kKeptPerObservation = 0.9995, kWeightOfOtherLevels = 0.05;
constexpr size_t kKeptStyles = 64;

}  // namespace

void Correction::observe(double actual, double expected) {
  // One holder's word, true or not, moves the ratio only so far.
  actual_ = kKeptPerObservation * actual_ + std::min(actual, 20 * factor() * expected);
  expected_ = kKeptPerObservation * expected_ + expected;
}

const std::shared_ptr<Rates>& RateBook::find(Style style) const {
  const auto found = std::ranges::find(recent_, style, [](const auto& entry) { return entry.first; });
  return found == recent_.end() ? all_ : found->second;
}

void RateBook::meet(Style style) {
  std::shared_ptr<Rates> rates = find(style);
  if (rates == all_) {
    rates = std::make_shared<Rates>(*all_);
    for (Rate& rate : *rates) rate = Rate(rate.effort.factor(), rate.bytes_per_pixel.factor());
  }
  std::erase_if(recent_, [&](const auto& entry) { return entry.first == style; });
  recent_.emplace_front(style, std::move(rates));
  if (recent_.size() > kKeptStyles) recent_.pop_back();
}

void RateBook::observe(Style style, Level finest, const Outcome& outcome) {
  const auto teach = [&](Rates& rates) {
    // What surprises at one level mostly would at the others, which may not have been tried yet.
    const double surprise = outcome.effort / (rates[finest].effort.factor() * outcome.effort_expected);
    for (Level level = 0; level < kLevels && outcome.effort_expected > 0; ++level) {
      Correction& effort = rates[level].effort;
      const double weight = outcome.effort_expected * (level == finest ? 1 : kWeightOfOtherLevels);
      effort.observe(surprise * effort.factor() * weight, weight);
    }
    rates[finest].bytes_per_pixel.observe(outcome.bytes, outcome.pixels);
  };
  teach(*all_);
  if (const std::shared_ptr<Rates>& own = find(style); own != all_) teach(*own);
}

}  // namespace dlvr
