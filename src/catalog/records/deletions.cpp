#include "catalog/records/deletions.h"

#include <fmt/format.h>

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/base/secret.h"

namespace dlvr {
namespace {

constexpr char kHiddenMark = '~';  // No valid name has it.

std::string hidden_name(const DatasetEntry& dataset) {
  return fmt::format("{}{}{:016x}", dataset.description.name, kHiddenMark, dataset.id);
}

void put(const std::string& table, const record::Deletion& deletion, Txn& txn) {
  txn.puts.push_back({keys::of(table, deletion.dataset()), deletion.SerializeAsString()});
}

// Holders may have dropped some of its blocks, and no other bytes may take their places if it is kept.
void put_hidden(const record::Deletion& deletion, Txn& txn) {
  put(keys::kHidden, deletion, txn);
  txn.puts.push_back({keys::of(keys::kSealed, deletion.dataset())});
}

// Puts come before deletes, so replicas keep its blocks.
void rename(const Directory& directory, const DatasetEntry& dataset, const std::string& name, Txn& txn) {
  txn.puts.push_back({keys::kDatasets + name, dataset.record});
  txn.deletes.push_back({keys::kDatasets + dataset.description.name});
  if (is_closed(directory, dataset)) plan_closing(directory, txn);
}

void remove_records(const Directory& directory, DatasetId id, Txn& txn) {
  const DatasetPtr dataset = directory.find(id);
  if (!dataset) return;
  plan_forgetting(*dataset, txn);
  for (const std::string& table : {keys::kKept, keys::kHidden, keys::kSealed})
    txn.deletes.push_back(KeyRange::under(keys::of(table, id)));
}

}  // namespace

record::Deletion deletion_of(DatasetId dataset, uint64_t id) {
  record::Deletion deletion;
  deletion.set_dataset(dataset);
  deletion.set_id(id);
  return deletion;
}

bool is_deleted_for_good(const Directory& directory, DatasetId dataset) {
  const auto found = directory.deleted.find(dataset);
  return found != directory.deleted.end() && found->second.has_epoch() && found->second.epoch() == directory.epoch;
}

bool may_predate(const Directory& directory, const record::Deletion& deletion, uint64_t generation) {
  const auto listed = directory.generations.find(generation);
  const bool was_listed = listed != directory.generations.end() && listed->second <= deletion.last_generation();
  return generation != 0 && !was_listed && std::ranges::count(deletion.earlier_generations(), generation) == 0;
}

bool is_forgotten(const Directory& directory, const record::Deletion& deletion) {
  return !has_deletion(directory, deletion.dataset()) && !directory.has_overruled(deletion);
}

std::string own_name(const DatasetEntry& dataset) {
  return dataset.description.name.substr(0, dataset.description.name.find(kHiddenMark));
}

void plan_forgetting(const DatasetEntry& dataset, Txn& txn) {
  txn.deletes.push_back({keys::kDatasets + dataset.description.name});
  for (const std::string& table : {keys::kReplicas, keys::kSummaries, keys::kLayouts, keys::kReady})
    txn.deletes.push_back(KeyRange::under(keys::of(table, dataset.id)));
}

record::Deletion final_deletion(const Directory& directory, DatasetId dataset, uint64_t id,
                                const std::set<uint64_t>& seen) {
  record::Deletion deletion = deletion_of(dataset, id);
  deletion.set_epoch(directory.epoch);
  for (const auto& [generation, began] : directory.generations)
    deletion.set_last_generation(std::max(deletion.last_generation(), began));
  for (const uint64_t generation : seen) {
    if (may_predate(directory, deletion, generation)) deletion.add_earlier_generations(generation);
  }
  return deletion;
}

void plan_deleting(const Directory& directory, DatasetId dataset, const std::set<uint64_t>& seen, Txn& txn) {
  put(keys::kDeleted, final_deletion(directory, dataset, random_id(), seen), txn);
  remove_records(directory, dataset, txn);
}

std::optional<record::Revocation> plan_hiding(const Directory& directory, const record::Deletion& deletion, Txn& txn) {
  if (!is_forgotten(directory, deletion)) return std::nullopt;
  const DatasetPtr dataset = directory.find(deletion.dataset());
  if (!dataset) {
    put(keys::kDeleted, deletion, txn);
    return std::nullopt;
  }
  put_hidden(deletion, txn);
  rename(directory, *dataset, hidden_name(*dataset), txn);
  record::Revocation revocation;
  *revocation.mutable_hiding() = deletion;
  return revocation;
}

void plan_hidden_return(const Directory& directory, const DatasetEntry& dataset, Txn& txn) {
  record::Deletion deletion = directory.deleted.at(dataset.id);
  deletion.clear_epoch();
  put_hidden(deletion, txn);
  txn.puts.push_back({keys::kDatasets + hidden_name(dataset), dataset.record});
  txn.deletes.push_back({keys::of(keys::kDeleted, dataset.id)});
  plan_closing(directory, txn);
}

void plan_hidden_leaving(const Directory& directory, DatasetId dataset, Txn& txn) {
  put(keys::kDeleted, directory.hidden.at(dataset), txn);
  remove_records(directory, dataset, txn);
}

void plan_keeping(const Directory& directory, const DatasetEntry& dataset, const std::string& name, Txn& txn) {
  txn.puts.push_back(
      {fmt::format("{}{:016x}", keys::of(keys::kKept, dataset.id), directory.hidden.at(dataset.id).id())});
  rename(directory, dataset, name, txn);
  txn.deletes.push_back({keys::of(keys::kHidden, dataset.id)});
}

}  // namespace dlvr
