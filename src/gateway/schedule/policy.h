#pragma once

#include <optional>
#include <string>

#include "common/base/ids.h"
#include "common/view/ray_grid.h"
#include "gateway/plan/tuning.h"

namespace dlvr {

struct SchedulePolicy {
  bool hedges = true;               // A baseline, if not: work that is still out is never doubled.
  std::optional<Level> one_level;   // A baseline: every block at this level, waiting for all of them.
  std::optional<RayGrid> one_grid;  // A baseline: every frame that allows it has this grid, or its sparsest.
  std::optional<int> one_bits;      // A baseline: every frame that allows it has these bits, or its fewest.
  Tuning tuning;
};

// From the config key policy.schedule, such as "no-hedging+favour:2". Throws a Fault on an unknown word.
SchedulePolicy parse_policy(const std::string& text);

}  // namespace dlvr
