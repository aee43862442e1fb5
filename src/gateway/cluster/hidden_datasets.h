#pragma once

#include "gateway/cluster/context.h"

namespace dlvr {

// All copies and regions of each dataset, as the holders that are up last told.
std::map<DatasetId, uint64_t> disk_bytes_by_dataset(const Roster& roster);

// Those that wait for an admin's decision: see catalog/records/deletions.h. They include deleted ones that holders
// have blocks of, but no description.
std::vector<HiddenDataset> hidden_datasets(const Context& context);

}  // namespace dlvr
