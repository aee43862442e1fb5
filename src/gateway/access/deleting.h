// An admin's deletions, and decisions on hidden datasets: see catalog/records/deletions.h. Catch up with the catalog
// before any of these.
#pragma once

#include "gateway/access/permit.h"
#include "gateway/access/revocations.h"

namespace dlvr {

// The subject of a revocation that takes this name from its dataset.
inline std::string subject_of_dataset(const std::string& name) { return "dataset/" + name; }

// Repair's director then has the holders drop the blocks.
Async<> delete_dataset(Context& context, Revocations& revocations, std::string name, Permit permit);
Async<> delete_hidden(Context& context, Revocations& revocations, DatasetId id, Permit permit);
// Gives the name under which it is back.
Async<std::string> keep_hidden(Context& context, Revocations& revocations, DatasetId id, Permit permit);

}  // namespace dlvr
