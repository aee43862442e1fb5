// Runs the real scheduler and holder queues on a virtual clock. The same scenario always gives the same report.
#pragma once

#include "common/protocol/json.h"
#include "tools/sim/scenario.h"
#include "tools/verify/violation.h"

namespace dlvr {

struct SimReport {
  Violations violations;
  Json figures;  // Qualities are those that the score expects, since no pixel is drawn.
};

SimReport simulate(const Scenario& scenario);

}  // namespace dlvr
