#pragma once

#include <vector>

#include "gateway/blocks/upload_target.h"

namespace dlvr {

struct Recorded {
  bool done() const { return !conflict && !skipped && unconfirmed.empty(); }

  bool conflict = false, skipped = false;  // See ChangeOutcome.
  std::vector<HolderId> unconfirmed;       // These new replicas lack the block, did not answer, or are draining.
};

// The only way into the catalog for a copy: its holder confirms it, and then it is recorded unless a fence has been
// raised in between. Sets each change's fence_round itself. If the caller has just had all of them confirmed, as a
// fetch does, `confirmed_in` is the fence's round from before it asked, and saves a round trip. No draining holder goes
// on record, other than `adopted`.
Async<std::vector<Recorded>> confirm_and_record(Context& context, DatasetPtr dataset, uint32_t timestep,
                                                std::vector<BlockChange> changes,
                                                std::optional<uint64_t> confirmed_in = {},
                                                HolderId adopted = kNoHolder);

// The same for blocks that have just been put on their three replicas, all of which must confirm. A block that is
// saved already, with the same content, moves to those replicas. So a conflict means other content.
Async<std::vector<Recorded>> record_upload(Context& context, UploadTarget target, std::vector<BlockChange> changes);

}  // namespace dlvr
