// Checks holders' disks against the catalog, and drops what is not needed.
//
// Neither step can race a commit, however long any message or process is held up. A copy is recorded only if its holder
// confirmed it after the latest fence that names that holder (keeper/recording.h). So:
//  - Fence, read the record, list the disk: a copy that is on record but not listed is lost, and no copy that was lost
//    before the fence can come on record afterwards.
//  - List the disk, fence, read the record, drop: a copy that is not on record can come on record only by being
//    confirmed after the listing, and the holder refuses to drop such a copy.
#pragma once

#include <map>
#include <vector>

#include "keeper/context.h"
#include "placement/repair_plan.h"

namespace dlvr {

struct Audit {
  std::vector<Copy> lost, spare;
  std::map<TimestepKey, std::vector<BlockKey>> listed;  // Of the timesteps that do not match the record.
  wire::Stamp stamp;                                    // Of that listing.
  std::set<DatasetId> deleted;                          // Datasets that it still has blocks of.
  bool swept = false;                                   // drop_surplus() got through.
};

// Leaves out the holders that do not answer.
Async<std::map<HolderId, Audit>> audit_holders(Context& context, std::vector<HolderId> holders);

// Drops deleted datasets, the losers of racing uploads, copies of unsaved blocks that are policy.orphan_age_s old, and
// spare copies of blocks whose three homes confirm theirs. Leaves in each audit's `spare` those that stay.
Async<> drop_surplus(Context& context, std::map<HolderId, Audit>& audits);

}  // namespace dlvr
