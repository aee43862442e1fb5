#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/protocol/recovery_report.h"
#include "gateway/cluster/context.h"

namespace dlvr {

// What the holders have, in outline.
struct HolderSurvey {
  struct Version {
    uint32_t timesteps = 0, fills = 0;
    uint64_t times_digest = 0;
    auto operator<=>(const Version&) const = default;
  };

  struct OfDataset {
    std::map<Version, std::vector<HolderId>> described;   // The holders whose notes say so.
    std::vector<HolderId> deleted;                        // Likewise.
    std::map<uint32_t, std::vector<HolderId>> timesteps;  // The holders that have blocks of each.
  };

  std::map<DatasetId, OfDataset> datasets;
  std::set<BlockKey> superseded;
};

// Those that are not revoked.
std::vector<HolderId> holders_to_ask(const Directory& directory);

// Asks them all, and names in `report` those that do not answer. With `only`, it leaves out the holders that have no
// block of that timestep.
Async<HolderSurvey> survey_holders(Context& context, RecoveryReport& report, std::optional<TimestepKey> only = {});

void note_absent(const Context& context, HolderId holder, RecoveryReport& report);

}  // namespace dlvr
