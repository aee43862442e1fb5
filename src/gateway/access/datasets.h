// Creating, describing and deleting datasets. See DataService for the calls.
#pragma once

#include "gateway/access/permit.h"
#include "gateway/access/revocations.h"

namespace dlvr {

// Every gateway reads all descriptions before it serves. Throws a too_large Fault if this one would make them too many.
void require_room_for(const DatasetEntry& dataset, const Directory& directory);

Async<DatasetPtr> create_dataset(Context& context, Revocations& revocations, Dataset description, Permit permit);
Async<DatasetState> state_of(Context& context, DatasetPtr dataset);
Async<> delete_dataset(Context& context, Revocations& revocations, std::string name, Permit permit);
// Does nothing if it is gone already, or null, but wait until the last deletion under `name` holds everywhere.
Async<> delete_dataset(Context& context, Revocations& revocations, std::string name, DatasetPtr dataset, Permit permit);

}  // namespace dlvr
