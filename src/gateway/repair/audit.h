// Checks holders' disks against the catalog, and clears away what is not needed.
//
// No record that is missing, old or wrong destroys a copy. Dropping one takes positive evidence: a record of its
// deletion of this epoch, or three other holders that have just read the saved block back. Anything else is set aside.
//
// Neither step can race a commit, however long any message or process is held up. A copy is recorded only if its holder
// confirmed it after the latest fence that names that holder (gateway/blocks/recording.h). So:
//  - Fence, read the record, list the disk: a copy that is on record but not listed is lost, and no copy that was lost
//    before the fence can come on record afterwards.
//  - List the disk, fence, read the record, drop: a copy that is not on record can come on record only by being
//    confirmed after the listing, and the holder refuses to drop such a copy.
#pragma once

#include <map>
#include <vector>

#include "gateway/cluster/context.h"
#include "gateway/placement/repair_plan.h"

namespace dlvr {

struct Audit {
  HolderRun run;  // In which it began.
  std::vector<Copy> lost, spare;
  std::map<TimestepKey, std::vector<BlockKey>> listed;  // Of the timesteps that do not match the record.
  wire::Stamp stamp;                                    // Of that listing.
  std::set<DatasetId> deleted;                          // Datasets that it still has blocks of.
  uint64_t of_unknown_datasets = 0, overdue = 0;        // Copies on no record. See wire::CopiesSetAside for the second.
  bool swept = false;                                   // sweep() got through.
};

// On return the replica has every block that was recorded before the fence.
Async<> raise_fence(Catalog& catalog, const std::vector<HolderId>& holders);

// Finds every loss only after a fence that names them. Leaves out the holders that do not answer.
Async<std::map<HolderId, Audit>> audit_holders(Context& context, std::vector<HolderId> holders);

// Drops deleted datasets, and spare copies of blocks whose three homes read theirs back. Sets aside the copies of
// unsaved blocks and the losers of racing uploads, and takes back those that have come on record. Leaves in each
// audit's `spare` those that stay.
Async<> sweep(Context& context, std::map<HolderId, Audit>& audits);

}  // namespace dlvr
