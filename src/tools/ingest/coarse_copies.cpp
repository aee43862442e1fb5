#include "tools/ingest/coarse_copies.h"

#include <thread>

#include "common/base/fault.h"

namespace dlvr {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(100);

}  // namespace

CoarseCopies wait_for_coarse_copies(GatewayCalls& gateway, uint32_t first, uint32_t end, Time deadline,
                                    const std::function<void(const CoarseCopies&)>& on_progress) {
  CoarseCopies all;
  try {
    for (const uint32_t timestep : gateway.ready_timesteps()) {
      if (timestep < first || timestep >= end) continue;
      const CoarseCopies before = all;
      while (true) {
        const wire::IngestPlan plan = gateway.terms(timestep);
        all = {before.built + plan.regions_built(), before.wanted + plan.regions_wanted()};
        if (plan.regions_built() >= plan.regions_wanted() || Clock::now() >= deadline) break;
        on_progress(all);
        std::this_thread::sleep_for(kPollInterval);
      }
    }
  } catch (const Fault& fault) {
    if (fault.kind == FaultKind::not_found || fault.kind == FaultKind::conflict) throw;
  }
  return all;
}

}  // namespace dlvr
