#include "catalog/replica.h"

#include "catalog/keys.h"
#include "protocol/convert.h"

namespace dlvr {
namespace {

template <class Record>
Record parsed(const KeyValue& entry) {
  Record record;
  parse_record(entry.value, record);
  return record;
}

DatasetPtr decode_dataset(const std::string& name, const KeyValue& entry) {
  const auto record = parsed<record::Dataset>(entry);
  if (record.cluster_edge() < 1) throw damaged_record("dataset " + name);
  Dataset description{name,
                      from_wire(record.geometry()),
                      record.timesteps(),
                      record.field(),
                      record.units(),
                      {record.times().begin(), record.times().end()}};
  return std::make_shared<DatasetEntry>(
      DatasetEntry{std::move(description), record.id(), record.cluster_edge(), entry.revision});
}

User decode_user(const std::string& /*hash*/, const KeyValue& entry) {
  const auto record = parsed<record::Token>(entry);
  return {record.user(), parse_rights(record.rights())};
}

template <class Value, class Decode>
void update(std::map<std::string, Value>& table, const std::string& prefix, const KeyValue& change, Decode decode) {
  if (!change.key.starts_with(prefix)) return;
  const std::string name = change.key.substr(prefix.size());
  if (change.deleted) {
    table.erase(name);
  } else {
    table.insert_or_assign(name, decode(name, change));
  }
}

}  // namespace

std::string DatasetEntry::encode() const {
  record::Dataset record;
  record.set_id(id);
  *record.mutable_geometry() = to_wire(description.geometry);
  record.set_timesteps(description.timesteps);
  record.set_field(description.field);
  record.set_units(description.units);
  record.mutable_times()->Add(description.times.begin(), description.times.end());
  record.set_cluster_edge(cluster_edge);
  return record.SerializeAsString();
}

void Directory::apply(const KeyValue& change) {
  const Revision revision = change.deleted ? 0 : change.revision;
  if (change.key == keys::kEdition) {
    edition = revision;
  } else if (change.key == keys::kFence) {
    fence = parsed<record::Fence>(change);
    fence_revision = revision;
  } else if (change.key == keys::kDirector) {
    director = change.value;
    director_revision = revision;
  } else if (change.key == keys::kRepair) {
    repair = parsed<record::Repair>(change);
    repair_revision = revision;
  } else if (change.key.starts_with(keys::kDeleted)) {
    deleted.insert(change.key);
  }
  update(datasets, keys::kDatasets, change, decode_dataset);
  update(users, keys::kTokens, change, decode_user);
  update(holders, keys::kHolders, change, [](auto&, const KeyValue& entry) { return parsed<record::Holder>(entry); });
  update(recalls, keys::kRecalls, change, [](auto&, const KeyValue& entry) { return parsed<record::Recall>(entry); });
  update(gateway_urls, keys::kGateways, change, [](auto&, const KeyValue& entry) { return entry.value; });
}

DatasetPtr Directory::find(DatasetId id) const {
  for (const auto& [name, dataset] : datasets) {
    if (dataset->id == id) return dataset;
  }
  return nullptr;
}

bool Directory::was_deleted(DatasetId id) const { return deleted.contains(keys::of(keys::kDeleted, id)); }

std::vector<Ledger> Replica::all_ledgers() const {
  std::vector<Ledger> all;
  all.reserve(ledgers_.size());
  for (const auto& [key, ledger] : ledgers_) all.push_back(ledger);
  return all;
}

const Ledger* Replica::find(const TimestepKey& key) const {
  const auto found = ledgers_.find(key);
  return found == ledgers_.end() ? nullptr : &found->second;
}

std::vector<uint32_t> Replica::ready_timesteps(DatasetId dataset) const {
  std::vector<uint32_t> ready;
  for (auto at = ledgers_.lower_bound({dataset, 0}); at != ledgers_.end() && at->first.dataset == dataset; ++at) {
    if (at->second.is_complete()) ready.push_back(at->first.timestep);
  }
  return ready;
}

Ledger Replica::ledger(const DatasetEntry& dataset, uint32_t timestep) const {
  const TimestepKey key{dataset.id, timestep};
  const Ledger* known = find(key);
  return known != nullptr ? *known : Ledger(key, dataset.description.geometry, dataset.cluster_edge);
}

void Replica::reset(const std::vector<KeyValue>& directory, Revision revision) {
  Directory fresh;
  for (const KeyValue& entry : directory) fresh.apply(entry);
  directory_ = std::move(fresh);
  revision_ = revision;
  loaded_early_.clear();
  forget_recalled();
  for (const auto& [name, dataset] : directory_.datasets) unloaded_.insert(dataset->id);
  forget_deleted();
}

void Replica::follow(const std::vector<KeyValue>& changes) {
  for (const KeyValue& change : changes) {
    if (change.revision <= revision_) continue;
    if (change.key.starts_with(keys::kDirectory)) {
      directory_.apply(change);
      forget_recalled();
      if (change.deleted) forget_deleted();
    } else if (!change.deleted) {
      merge_page(change);
    }
  }
  if (!changes.empty()) revision_ = std::max(revision_, changes.back().revision);
}

void Replica::merge_page(const KeyValue& page) {
  const std::optional<keys::Page> place = keys::parse_page(keys::kHomes, page.key);
  const DatasetPtr dataset = place ? directory_.find(place->of.dataset) : nullptr;
  if (!dataset) return;
  ledgers_.try_emplace(place->of, place->of, dataset->description.geometry, dataset->cluster_edge)
      .first->second.merge(place->number, page.value, page.revision);
}

void Replica::learn(const record::Recall& recall) {
  recalled_.push_back(recall);
  forget_recalled();
  forget_deleted();
}

void Replica::forget_recalled() {
  for (const record::Recall& recall : recalled_) {
    if (recall.has_token_hash()) directory_.users.erase(recall.token_hash());
    if (!recall.has_dataset()) continue;
    std::erase_if(directory_.datasets, [&](const auto& entry) { return entry.second->id == recall.dataset(); });
  }
}

void Replica::forget_deleted() {
  std::erase_if(ledgers_, [&](const auto& entry) { return !directory_.find(entry.first.dataset); });
  std::erase_if(unloaded_, [&](DatasetId id) { return !directory_.find(id); });
}

}  // namespace dlvr
