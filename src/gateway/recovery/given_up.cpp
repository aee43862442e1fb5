#include "gateway/recovery/given_up.h"

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/base/hash.h"
#include "gateway/access/datasets.h"
#include "gateway/cluster/stand_in_name.h"

namespace dlvr {
namespace {

// Ids of holders do not outlast a catalog.
uint64_t entry_of(const std::string& holder) { return checksum(std::as_bytes(std::span(holder))); }

// A saved block's holders lie in three groups. Fewer could be hostile, and must not have the catalog's hashes dropped.
bool predates_accepted_loss(const DatasetEntry& dataset, const Directory& directory,
                            const HolderSurvey::OfDataset& found) {
  const std::set<HolderId> witnesses = witnesses_of_accepted_loss(dataset, directory, found);
  if (witnesses.empty()) return false;
  std::set<std::string> groups;
  for (const auto& [name, holder] : directory.holders) {
    if (witnesses.contains(holder.id())) groups.insert(holder.group());
  }
  return groups.size() >= kCopies;
}

bool is_outdated(const DatasetEntry& dataset, const Directory& directory, const HolderSurvey& survey) {
  const auto found = survey.datasets.find(dataset.id);
  if (found == survey.datasets.end()) return false;
  return (is_guessed(dataset) && found->second.is_truly_described(dataset.description.timesteps)) ||
         predates_accepted_loss(dataset, directory, found->second);
}

}  // namespace

DatasetStamp stamp_for_upload(const DatasetEntry& dataset, const Directory& directory) {
  DatasetStamp stamp = dataset.stamp;
  stamp.edits.try_emplace(directory.generation, 1);
  const auto& write_offs = directory.write_offs.holders();
  if (write_offs.empty()) return stamp;
  for (const auto& [name, holder] : directory.holders) {
    if (write_offs.contains(holder.id()) && write_offs.at(holder.id()).loss_accepted())
      stamp.edits.try_emplace(entry_of(name), 1);
  }
  return stamp;
}

std::set<HolderId> holders_given_up(const DatasetStamp& stamp, const Directory& directory) {
  std::set<HolderId> holders;
  for (const auto& [name, holder] : directory.holders) {
    if (stamp.edits.contains(entry_of(name))) holders.insert(holder.id());
  }
  return holders;
}

std::set<HolderId> witnesses_of_accepted_loss(const DatasetEntry& dataset, const Directory& directory,
                                              const HolderSurvey::OfDataset& found) {
  std::set<HolderId> witnesses;
  for (const auto& [version, holders] : found.described) {
    const DatasetStamp& noted = version.growth.stamp;
    if (!dataset.stamp.covers(noted) &&
        !std::ranges::includes(holders_given_up(dataset.stamp, directory), holders_given_up(noted, directory)))
      witnesses.insert(holders.begin(), holders.end());
  }
  return witnesses;
}

Async<> forget_outdated_datasets(Catalog& catalog, const Permit& permit, const HolderSurvey& survey) {
  std::vector<DatasetId> outdated;
  for (const auto& [name, dataset] : catalog.directory().datasets) {
    if (is_outdated(*dataset, catalog.directory(), survey)) outdated.push_back(dataset->id);
  }
  for (const DatasetId id : outdated) {
    const std::function plan = [&](const Directory& directory, Txn& txn) {
      permit.require();
      const DatasetPtr dataset = directory.find(id);
      if (!dataset || !is_outdated(*dataset, directory, survey)) return;
      plan_forgetting(*dataset, txn);
      if (!directory.is_lost) return plan_loss(txn);
      txn.puts.push_back({keys::kRecovering});  // Every holder is listed again.
    };
    co_await catalog.edit(plan);
  }
}

}  // namespace dlvr
