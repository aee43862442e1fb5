#include "catalog/records/families.h"

namespace dlvr {

Families::Families(const Directory& directory) {
  for (const auto& [name, dataset] : directory.datasets) {
    if (dataset->family != 0) joined_[dataset->id] = dataset->family;
  }
  for (const auto& [dataset, family] : joined_) {
    const DatasetId founder = founder_of(family);
    members_.try_emplace(founder, 1, founder).first->second.push_back(dataset);
  }
}

// A founder may have joined another family since, and taken its own along.
DatasetId Families::founder_of(DatasetId dataset) const {
  for (size_t step = 0; step < joined_.size() && joined_.contains(dataset); ++step) dataset = joined_.at(dataset);
  return dataset;
}

std::span<const DatasetId> Families::members_with(DatasetId dataset) const {
  const auto found = members_.find(founder_of(dataset));
  return found == members_.end() ? std::span<const DatasetId>() : found->second;
}

const BlockTable* Families::lead_of(const TimestepKey& key, const Replica& replica) const {
  const std::vector<const BlockTable*> tables =
      tables_with(key, replica.digest_of(key), std::bind_front(&Replica::find, &replica));
  return tables.empty() || tables.front()->key() == key ? nullptr : tables.front();
}

}  // namespace dlvr
