#include "tools/bench/troubles.h"

#include <algorithm>
#include <numeric>
#include <optional>

#include "common/base/fault.h"
#include "tools/bench/dice.h"

namespace dlvr {
namespace {

constexpr size_t kMostDown = 2;

// A place that one troubled holder after another fills.
struct Slot {
  Trouble::Kind begin, end;
  double next_change_ms = 0;
  std::optional<size_t> holder;
};

}  // namespace

std::vector<Trouble> plan_troubles(const TroubleOptions& options, size_t holders, double seconds, uint64_t seed) {
  using enum Trouble::Kind;
  if (options.stragglers + (options.churn ? kMostDown : 0) > holders) {
    throw Fault(FaultKind::bad_input, "too_few_holders", "the cluster has too few holders for so much trouble");
  }
  Dice dice(~seed);
  std::vector<Slot> slots(options.stragglers, {slow, recover});
  for (size_t n = 0; options.churn && n < kMostDown; ++n) slots.push_back({kill, restart, dice.between(1000, 6000)});
  std::vector<size_t> well(holders);
  std::iota(well.begin(), well.end(), 0);

  std::vector<Trouble> plan;
  while (!slots.empty()) {
    Slot& slot = *std::ranges::min_element(slots, {}, &Slot::next_change_ms);
    const double now_ms = slot.next_change_ms;
    if (now_ms >= 1000 * seconds) break;
    if (slot.holder) {
      plan.push_back({now_ms, slot.end, *slot.holder});
      well.push_back(*std::exchange(slot.holder, std::nullopt));
      if (slot.begin == kill) slot.next_change_ms += dice.between(4000, 8000);
    } else {
      std::swap(well[dice.below(well.size())], well.back());
      slot.holder = well.back();
      well.pop_back();
      plan.push_back({now_ms, slot.begin, *slot.holder});
      slot.next_change_ms += dice.between(3000, 8000);
    }
  }
  for (const Slot& slot : slots) {
    if (slot.holder) plan.push_back({1000 * seconds, slot.end, *slot.holder});
  }
  return plan;
}

}  // namespace dlvr
