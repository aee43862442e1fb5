#include "schedule/policy.h"

#include "base/fault.h"

namespace dlvr {

SchedulePolicy parse_policy(const std::string& name) {
  if (name == "default") return {};
  if (name == "no-hedging") return {.hedging = HedgeRule::none};
  if (name == "resend-all") return {.hedging = HedgeRule::all};
  for (Level level = 0; level < kLevels; ++level) {
    if (name == "level-" + std::to_string(level)) return {.hedging = HedgeRule::none, .one_level = level};
  }
  throw Fault(FaultKind::bad_input, "bad_config",
              "policy.schedule must be default, no-hedging, resend-all or one of level-0 to level-3");
}

}  // namespace dlvr
