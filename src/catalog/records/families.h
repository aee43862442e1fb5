// Datasets that were put beside one another are a family, and keep each block on the same holders. A family goes by
// the id of its founder, the one that was put beside none, even once that is deleted.
#pragma once

#include "catalog/records/replica.h"

namespace dlvr {

class Families {
 public:
  Families() = default;
  explicit Families(const Directory& directory);

  bool empty() const { return members_.empty(); }
  DatasetId founder_of(DatasetId dataset) const;
  // With the dataset itself, and the founder first. Empty if it has no family.
  std::span<const DatasetId> members_with(DatasetId dataset) const;

  // The family's tables of this timestep. The first is the lead, whose holders the others follow: the first member
  // with the most saved blocks. Those whose trees have another digest are left out. `find` gives a key's table, or
  // null.
  template <class Find>
  std::vector<const BlockTable*> tables_with(const TimestepKey& key, uint64_t tree, Find find) const {
    std::vector<const BlockTable*> tables;
    for (const DatasetId member : members_with(key.dataset)) {
      const BlockTable* table = find(TimestepKey{member, key.timestep});
      if (table && table->packed_tree().digest() == tree) tables.push_back(table);
    }
    std::ranges::stable_sort(tables, std::greater(), &BlockTable::saved_count);
    return tables;
  }
  // Null if that is the key's own table, or there is none.
  const BlockTable* lead_of(const TimestepKey& key, const Replica& replica) const;

 private:
  std::map<DatasetId, DatasetId> joined_;
  std::map<DatasetId, std::vector<DatasetId>> members_;  // By founder.
};

}  // namespace dlvr
