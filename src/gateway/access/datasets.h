// Creating and describing datasets. See DataService for the calls.
#pragma once

#include "gateway/access/permit.h"
#include "gateway/access/revocations.h"

namespace dlvr {

// Every gateway reads all descriptions before it serves. Throws a too_large Fault if this one would make them too many.
void require_room_for(const DatasetEntry& dataset, const Directory& directory);

Async<DatasetPtr> create_dataset(Context& context, Revocations& revocations, Dataset description, Permit permit);
Async<DatasetState> state_of(Context& context, DatasetPtr dataset);
// For a call whose `dataset_id` is not that of the name's bearer.
Fault name_has_another_bearer();

}  // namespace dlvr
