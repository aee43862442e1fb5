// Creating, describing and deleting datasets. See Keeper for the calls.
#pragma once

#include "keeper/recalls.h"

namespace dlvr {

Async<> create_dataset(Context& context, Recalls& recalls, Dataset description);
Async<DatasetState> state_of(Context& context, DatasetPtr dataset);
Async<> delete_dataset(Context& context, Recalls& recalls, std::string name);

}  // namespace dlvr
