// Creating, describing and deleting datasets. See Keeper for the calls.
#pragma once

#include "keeper/context.h"

namespace dlvr {

Async<> create_dataset(Context& context, Dataset description);
Async<DatasetState> state_of(Context& context, DatasetPtr dataset);
Async<> delete_dataset(Context& context, std::string name);

}  // namespace dlvr
