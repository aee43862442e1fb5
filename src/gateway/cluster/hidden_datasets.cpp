#include "gateway/cluster/hidden_datasets.h"

#include "catalog/records/deletions.h"
#include "common/protocol/dataset_json.h"

namespace dlvr {

std::map<DatasetId, uint64_t> disk_bytes_by_dataset(const Roster& roster) {
  std::map<DatasetId, uint64_t> disk_bytes;
  for (const auto& [id, member] : roster.members()) {
    for (const auto& [dataset, bytes] : member.dataset_bytes) disk_bytes[dataset] += member.has_failed() ? 0 : bytes;
  }
  return disk_bytes;
}

std::vector<HiddenDataset> hidden_datasets(const Context& context) {
  const Directory& directory = context.catalog.directory();
  std::map<DatasetId, uint64_t> disk_bytes = disk_bytes_by_dataset(context.roster);
  std::vector<HiddenDataset> all;
  const auto add = [&](const record::Deletion& deletion) {
    const DatasetPtr dataset = directory.find(deletion.dataset());
    all.push_back({.id = id_text(deletion.dataset()),
                   .name = dataset ? own_name(*dataset) : "",
                   .timesteps = dataset ? static_cast<uint32_t>(dataset->description.timesteps) : 0,
                   .disk_bytes = disk_bytes[deletion.dataset()],
                   .told_by = {deletion.told_by().begin(), deletion.told_by().end()}});
  };
  for (const auto& [id, deletion] : directory.hidden) add(deletion);
  for (const auto& [id, bytes] : disk_bytes) {
    if (bytes > 0 && directory.deleted.contains(id) && !is_deleted_for_good(directory, id))
      add(directory.deleted.at(id));
  }
  return all;
}

}  // namespace dlvr
