// Changes of the catalog that a user has called for. See journal/bugs/late-deletion.md.
#pragma once

#include "catalog/records/catalog.h"

namespace dlvr {

// From a user's call to its answer.
constexpr Duration kLongestChange = std::chrono::seconds(18);

// Catalog::edit, but etcd refuses the transaction unless it arrives within a few seconds. If no answer comes, this
// waits until then, and looks at what has happened. If it cannot, it throws an unavailable Fault, "outcome_unknown".
Async<> edit_in_time(Catalog& catalog, std::function<void(const Directory&, Txn&)> plan);

}  // namespace dlvr
