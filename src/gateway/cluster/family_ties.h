#pragma once

#include "catalog/records/catalog.h"

namespace dlvr {

// Before a dataset is deleted. If it has taken others along into a family, its record is their only tie to that. This
// gives them ties of their own, which changes no family. The caller has caught up with the catalog.
Async<> hand_on_family_ties(Catalog& catalog, std::string name);

}  // namespace dlvr
