// A dataset's mark says how many of its first timesteps are ready. It spares a gateway that has just started the wait
// for all their pages. A saved block stays saved, so a mark may be too low, but never too high.
#pragma once

#include "catalog/records/catalog.h"

namespace dlvr {

// All of them, in order, whether or not the dataset is loaded.
Async<std::vector<uint32_t>> ready_timesteps(Catalog& catalog, DatasetId dataset);

// Of the datasets that are large enough to need one.
Async<> raise_ready_marks(Catalog& catalog);
// Does so now and then, while `is_in_charge` gives true. Never returns.
Async<> keep_ready_marks(Catalog& catalog, std::function<bool()> is_in_charge);

}  // namespace dlvr
