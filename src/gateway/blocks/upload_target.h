#pragma once

#include <optional>
#include <string>

#include "gateway/access/permit.h"
#include "gateway/cluster/context.h"
#include "gateway/recovery/recovery.h"

namespace dlvr {

// What an upload is for, and by whose right. It stays with this dataset, even if another one takes the name.
struct UploadTarget {
  TimestepKey key() const { return {dataset->id, timestep}; }
  const Geometry& geometry() const { return dataset->description.geometry; }

  // Throws if the token has been revoked, or the dataset is deleted, or is newer than the caller has seen.
  void require_standing(const Directory& directory) const;

  DatasetPtr dataset;
  uint32_t timestep = 0;
  Permit permit;
};

// With an id, throws unless the dataset of that name is still that one. Catch up with the catalog first.
Async<DatasetPtr> find_same_dataset(Context& context, std::string name, std::optional<DatasetId> id, uint32_t timestep);

// Throws a conflict Fault if a refined timestep has no tree, and an unavailable one if the catalog may have forgotten
// it.
Async<BlockTree> tree_to_fill(Context& context, Recovery& recovery, DatasetPtr dataset, uint32_t timestep);

// Throws an unavailable Fault if the catalog may have forgotten that one of these blocks is saved, or deleted.
Async<> require_not_forgotten(Context& context, Recovery& recovery, UploadTarget target, std::vector<BlockId> blocks);

// Call it before the timestep's first block is saved. Margins may be rounded only where an earlier release has saved
// some.
Async<> have_margins_judged_exactly(Context& context, UploadTarget target);

}  // namespace dlvr
