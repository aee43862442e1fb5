#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/protocol/recovery_report.h"
#include "gateway/cluster/context.h"

namespace dlvr {

// What the holders have, in outline.
struct HolderSurvey {
  struct OfDataset {
    std::vector<HolderId> described, deleted;  // The holders whose notes say so.
    uint32_t version = 0;                      // Of the newest description. Only its holders count in `described`.
    std::map<uint32_t, std::vector<HolderId>> timesteps;  // The holders that have blocks of each.
  };

  std::map<DatasetId, OfDataset> datasets;
  std::set<BlockKey> superseded;
};

// Asks every holder that is not revoked, and names in `report` those that do not answer.
Async<HolderSurvey> survey_holders(Context& context, RecoveryReport& report);

void note_absent(const Context& context, HolderId holder, RecoveryReport& report);

}  // namespace dlvr
