// Creating, describing and deleting datasets. See DataService for the calls.
#pragma once

#include "gateway/access/permit.h"
#include "gateway/access/revocations.h"

namespace dlvr {

// Every gateway reads all descriptions before it serves. Throws a too_large Fault if this one would make them too many.
void require_room_for(const DatasetEntry& dataset, const Directory& directory);

Async<DatasetPtr> create_dataset(Context& context, Revocations& revocations, Dataset description, Permit permit);
Async<DatasetState> state_of(Context& context, DatasetPtr dataset);
// Catch up with the catalog first.
Async<> delete_dataset(Context& context, Revocations& revocations, std::string name, Permit permit);
// Adds nothing if the catalog has it already, or has the dataset with a stamp that it does not cover. Gives a
// revocation if it takes the dataset off the record. Repair's director then has the holders drop the blocks.
std::optional<record::Revocation> plan_deletion(const Directory& directory, const record::Deletion& deletion, Txn& txn);
// Removes all its records. That alone drops no copy.
void plan_forgetting(const DatasetEntry& dataset, Txn& txn);

}  // namespace dlvr
