#pragma once

#include <optional>
#include <string>

#include "base/ids.h"

namespace dlvr {

enum class HedgeRule {
  budgeted,  // Stragglers' most pressing work, within a small share of all work.
  none,      // A baseline.
  all,       // A baseline: every task that is later than expected.
};

struct SchedulePolicy {
  HedgeRule hedging = HedgeRule::budgeted;
  std::optional<Level> one_level;  // A baseline: every block at this level, waiting for all of them.
  // A floor is drawn first, as a preview, if it adds no more than this to other frames' mean squared errors.
  double preview_worth = 30;
  double price_steepness = 40;  // See Market.
  double favour = 1.5;          // See Market.
};

// From the config key policy.schedule, such as "no-hedging+steepness:40". Throws a Fault on an unknown word.
SchedulePolicy parse_policy(const std::string& text);

}  // namespace dlvr
