#include "catalog/records/replica.h"

#include <cstdlib>
#include <iterator>
#include <sstream>

#include "catalog/records/keys.h"
#include "common/protocol/convert.h"
#include "common/protocol/edits.h"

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
  const int cluster_edge = std::max(record.cluster_edge(), record.refined_cluster_edge());
  if (cluster_edge < 1) throw damaged_record("dataset " + name);
  Dataset description{name,
                      from_wire(record.geometry()),
                      record.timesteps(),
                      record.field(),
                      record.units(),
                      {record.times().begin(), record.times().end()},
                      record.length_units(),
                      record.time_units()};
  description.refined = record.refined_cluster_edge() > 0;
  description.periodic = record.periodic();
  description.beside = record.beside();
  description.expression = record.expression();
  description.arithmetic = record.arithmetic();
  description.copied_from = record.copied_from();
  description.rounded_timesteps = record.has_rounded_timesteps() ? record.rounded_timesteps() : record.timesteps();
  description.inputs = {record.inputs().begin(), record.inputs().end()};
  if (record.has_conversion()) {
    const record::Conversion& how = record.conversion();
    description.conversion = {how.field(),   how.units(),      how.scale(),         how.offset(),
                              how.flipped(), how.transposed(), how.turned_by_file()};
    description.conversion->axes = how.axes();
    description.conversion->fills.emplace(how.fills().begin(), how.fills().end());
  }
  return std::make_shared<DatasetEntry>(
      DatasetEntry{std::move(description),
                   record.id(),
                   cluster_edge,
                   entry.value,
                   record.appended(),
                   entry.created,
                   record.family(),
                   from_wire(record.edits()),
                   record.epoch(),
                   {record.exact_timesteps().begin(), record.exact_timesteps().end()}});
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

void update_deletion(std::map<DatasetId, record::Deletion>& deletions, DatasetId dataset, const KeyValue& change) {
  deletions[dataset] = parsed<record::Deletion>(change);
  deletions[dataset].set_dataset(dataset);  // Early releases left the record empty.
  if (change.deleted) deletions.erase(dataset);
}

void note_change(Directory& directory, const KeyValue& change) {
  const auto is_in = [&](const std::string& table) { return change.key.starts_with(table); };
  if (!is_in(keys::kDatasets) && !is_in(keys::kHolders) && !is_in(keys::kTokens) && !is_in(keys::kGateways)) return;
  if (change.deleted) {
    directory.changed.erase(change.key);
    directory.last_removal = change.revision;
    if (is_in(keys::kDatasets)) directory.freed[change.key] = change.revision;
  } else if (!is_in(keys::kDatasets) || !directory.changed.contains(change.key)) {
    directory.changed[change.key] = change.revision;
  }
}

// In a reading of the directory the mark follows all tokens, since its key sorts after theirs.
void void_older_tokens(Directory& directory) {
  std::erase_if(directory.users, [&](const auto& user) {
    if (directory.last_change_of(keys::kTokens + user.first) > directory.tokens_void_revision) return false;
    directory.void_users.insert(user);
    directory.lost_tokens.insert(user.first);
    return true;
  });
}

Directory directory_of(const std::vector<KeyValue>& records) {
  Directory directory;
  for (const KeyValue& entry : records) directory.apply(entry);
  return directory;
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
  record.set_length_units(description.length_units);
  record.set_time_units(description.time_units);
  if (const auto& conversion = description.conversion) {
    record::Conversion& how = *record.mutable_conversion();
    how.set_field(conversion->field);
    how.set_units(conversion->units);
    how.set_scale(conversion->scale);
    how.set_offset(conversion->offset);
    how.set_flipped(conversion->flipped);
    how.set_transposed(conversion->transposed);
    how.set_axes(conversion->axes);
    how.set_turned_by_file(conversion->turned_by_file);
    if (conversion->fills) how.mutable_fills()->Add(conversion->fills->begin(), conversion->fills->end());
  }
  record.set_periodic(description.periodic);
  record.set_beside(description.beside);
  record.set_expression(description.expression);
  record.set_arithmetic(description.arithmetic);
  record.set_copied_from(description.copied_from);
  record.set_rounded_timesteps(description.rounded_timesteps);
  record.mutable_exact_timesteps()->Add(exact_timesteps.begin(), exact_timesteps.end());
  record.mutable_inputs()->Add(description.inputs.begin(), description.inputs.end());
  record.set_family(family);
  record.set_epoch(epoch);
  if (edits > 0) record.mutable_edits()->add_counts(edits);
  record.set_appended(appended);
  record.set_cluster_edge(description.refined ? 0 : cluster_edge);
  record.set_refined_cluster_edge(description.refined ? cluster_edge : 0);
  return record.SerializeAsString();
}

bool DatasetEntry::is_continued_by(const KeyValue& entry) const {
  if (entry.value == record) return true;
  const auto later = parsed<record::Dataset>(entry);
  return later.id() == id && later.timesteps() >= description.timesteps;
}

void Directory::apply(const KeyValue& change) {
  const Revision revision = change.deleted ? 0 : change.revision;
  if (change.key == keys::kFormat) {
    const auto stated = change.deleted ? 1 : std::strtol(change.value.c_str(), nullptr, 10);
    if (stated < 1 || stated > keys::kOwnFormat) throw damaged_record("format " + change.value);
    format = static_cast<int>(stated);
    format_since = change.deleted ? 0 : change.created;
    return;
  }
  if (change.key == keys::kEdition) {
    edition = revision;
  } else if (change.key == keys::kRecovered) {
    recovered_revision = revision;
  } else if (change.key == keys::kRecovering) {
    recovering = change.deleted ? std::nullopt : std::optional(parsed<record::Recovering>(change));
    if (recovering && recovering->since() == 0) recovering->set_since(revision);
    recovering_revision = revision;
  } else if (change.key == keys::kLost) {
    is_lost = !change.deleted;
  } else if (change.key == keys::kNamesInDoubt) {
    has_names_in_doubt = !change.deleted;
  } else if (change.key == keys::kGeneration) {
    generation = std::strtoull(change.value.c_str(), nullptr, 10);
  } else if (change.key.starts_with(keys::kGenerations)) {
    generations[std::strtoull(change.key.c_str() + keys::kGenerations.size(), nullptr, 10)] = revision;
  } else if (change.key == keys::kUnadopted) {
    is_unadopted = !change.deleted;
  } else if (change.key == keys::kEpoch) {
    epoch = std::strtoull(change.value.c_str(), nullptr, 10);
  } else if (change.key.starts_with(keys::kEpochs)) {
    epochs.insert(std::strtoull(change.key.c_str() + keys::kEpochs.size(), nullptr, 10));
  } else if (const std::optional<DatasetId> sealed_id = keys::parse_dataset(keys::kSealed, change.key)) {
    sealed.insert(*sealed_id);
    if (change.deleted) sealed.erase(*sealed_id);
  } else if (change.key == keys::kHolderList) {
    std::istringstream lines(change.value);
    holder_list.emplace(std::istream_iterator<std::string>(lines), std::istream_iterator<std::string>());
    if (change.deleted) holder_list.reset();
  } else if (change.key.starts_with(keys::kAdopted)) {
    adopted.insert(change.key.substr(keys::kAdopted.size()));
    if (change.deleted) adopted.erase(change.key.substr(keys::kAdopted.size()));
  } else if (change.key.starts_with(keys::kAuthorities)) {
    authorities.insert(std::strtoull(change.key.c_str() + keys::kAuthorities.size(), nullptr, 10));
  } else if (change.key == keys::kWriteOffs) {
    write_offs = parsed<record::WriteOffs>(change);
  } else if (change.key == keys::kUnsure || change.key == keys::kForgetful || change.key == keys::kUnheard) {
    former_marks[change.key] = change.key != keys::kUnsure;
    if (change.deleted || (change.key == keys::kUnheard && parsed<record::Unheard>(change).holders().empty()))
      former_marks.erase(change.key);
  } else if (change.key == keys::kIdentity) {
    identity = change.value;
  } else if (change.key == keys::kTokensVoid) {
    tokens_void_revision = revision;
    void_older_tokens(*this);
  } else if (change.key == keys::kOrigin) {
    origin = change.value;
  } else if (change.key == keys::kFence) {
    fence = parsed<record::Fence>(change);
    fence_revision = revision;
  } else if (change.key == keys::kDirector) {
    director = change.value;
    director_revision = revision;
  } else if (change.key == keys::kRepair) {
    repair = parsed<record::Repair>(change);
    repair_revision = revision;
  } else if (const std::optional<DatasetId> dataset = keys::parse_dataset(keys::kDeleted, change.key)) {
    update_deletion(deleted, *dataset, change);
  } else if (const std::optional<DatasetId> hidden_id = keys::parse_dataset(keys::kHidden, change.key)) {
    update_deletion(hidden, *hidden_id, change);
  } else if (const std::optional<DatasetId> id = keys::parse_dataset(keys::kKept, change.key)) {
    kept[*id].insert(std::strtoull(change.key.c_str() + change.key.rfind('/') + 1, nullptr, 16));
    if (change.deleted) kept.erase(*id);
  } else if (change.key.starts_with(keys::kLostTokens)) {
    lost_tokens.insert(change.key.substr(keys::kLostTokens.size()));
    if (!change.value.empty()) former_users.insert(change.value);
  } else if (change.deleted && change.key.starts_with(keys::kTokens)) {
    void_users.erase(change.key.substr(keys::kTokens.size()));
  }
  note_change(*this, change);
  update(datasets, keys::kDatasets, change, decode_dataset);
  update(users, keys::kTokens, change, decode_user);
  update(holders, keys::kHolders, change, [](auto&, const KeyValue& entry) { return parsed<record::Holder>(entry); });
  update(revocations, keys::kRevocations, change,
         [](auto&, const KeyValue& entry) { return parsed<record::Revocation>(entry); });
  const auto as_text = [](auto&, const KeyValue& entry) { return entry.value; };
  update(sessions, keys::kSessions, change,
         [](auto&, const KeyValue& entry) { return parsed<record::Session>(entry); });
  update(admin_tokens, keys::kAdmins, change, as_text);
  update(unconfirmed, keys::kUnconfirmed, change, as_text);
  update(gateway_urls, keys::kGateways, change, as_text);
  update(damaged_members, keys::kDamaged, change, as_text);
}

DatasetPtr Directory::find(DatasetId id) const {
  for (const auto& [name, dataset] : datasets) {
    if (dataset->id == id) return dataset;
  }
  return nullptr;
}

bool Directory::has_overruled(const record::Deletion& deletion) const {
  return kept.contains(deletion.dataset()) && kept.at(deletion.dataset()).contains(deletion.id());
}

Revision Directory::last_change_of(const std::string& key) const {
  if (const auto found = changed.find(key); found != changed.end()) return found->second;
  if (!key.starts_with(keys::kDatasets)) return last_removal;
  return freed.contains(key) ? freed.at(key) : read_at;
}

RecordedTree RecordedTree::decode(const Geometry& geometry, const std::string& bytes) {
  record::Tree record;
  parse_record(bytes, record);
  wire::Geometry message = to_wire(geometry);
  message.set_splits(record.splits());
  try {
    if (record.cluster_edge() >= 1) return {tree_from_wire(message), record.cluster_edge()};
  } catch (const Fault& fault) {
    throw damaged_record(fault.what());
  }
  throw damaged_record("a tree");
}

std::string RecordedTree::encode() const {
  record::Tree record;
  record.set_splits(std::string(tree.packed()));
  record.set_cluster_edge(cluster_edge);
  return record.SerializeAsString();
}

std::vector<BlockTable> Replica::all_block_tables() const {
  std::vector<BlockTable> all;
  all.reserve(block_tables_.size());
  for (const auto& [key, block_table] : block_tables_) all.push_back(block_table);
  return all;
}

const BlockTable* Replica::find(const TimestepKey& key) const {
  const auto found = block_tables_.find(key);
  return found == block_tables_.end() ? nullptr : &found->second;
}

std::vector<uint32_t> Replica::ready_timesteps(DatasetId dataset) const {
  std::vector<uint32_t> ready;
  for (auto at = block_tables_.lower_bound({dataset, 0}); at != block_tables_.end() && at->first.dataset == dataset;
       ++at) {
    if (at->second.is_complete()) ready.push_back(at->first.timestep);
  }
  return ready;
}

BlockTable Replica::block_table(const DatasetEntry& dataset, uint32_t timestep) const {
  const TimestepKey key{dataset.id, timestep};
  const BlockTable* known = find(key);
  if (known != nullptr) return *known;
  if (!dataset.description.refined) return {key, dataset.description.geometry, dataset.cluster_edge};
  const auto recorded = trees_.find(key);
  if (recorded == trees_.end()) return BlockTable::without_tree(key, dataset.description.geometry);
  return {key, recorded->second.tree, recorded->second.cluster_edge};
}

uint64_t Replica::digest_of(const TimestepKey& key) const {
  const auto recorded = trees_.find(key);
  return recorded == trees_.end() ? 0 : recorded->second.tree.digest();
}

void Replica::reset(const std::vector<KeyValue>& records, Revision revision) {
  directory_ = directory_of(records);
  directory_.last_removal = directory_.read_at = std::max<Revision>(directory_.edition, 1);
  const auto beacon = std::ranges::find(records, keys::kBeacon, &KeyValue::key);
  beacon_ = beacon == records.end() ? KeyValue() : *beacon;
  for (auto& [key, block_table] : block_tables_) {
    if (block_table.has_merged()) remembered_.emplace(key, block_table);
    block_table.forget_revisions();
  }
  for (const auto& [key, tree] : trees_) remembered_trees_.insert(key);
  early_pages_.clear();
  revision_ = revision;
  loaded_early_.clear();
  forget_revoked();
  for (const auto& [name, dataset] : directory_.datasets) unloaded_.insert(dataset->id);
  forget_deleted();
}

bool Replica::is_continued_by(const std::vector<KeyValue>& records) const {
  const Directory later = directory_of(records);
  const auto is_holder_kept = [&](const auto& holder) {
    const auto found = later.holders.find(holder.first);
    return found != later.holders.end() && found->second.id() == holder.second.id() &&
           (found->second.revoked() || !holder.second.revoked());
  };
  const auto is_token_known = [&](const auto& user) {
    return later.users.contains(user.first) || later.lost_tokens.contains(user.first);
  };
  std::map<DatasetId, uint64_t> edits;
  for (const auto& [name, dataset] : later.datasets) edits[dataset->id] = dataset->edits;
  const auto is_dataset_known = [&](const DatasetPtr& dataset) {
    return edits.contains(dataset->id) ? edits.at(dataset->id) >= dataset->edits : later.deleted.contains(dataset->id);
  };
  const auto is_deletion_known = [&](const auto& entry) {
    return later.deleted.contains(entry.first) || later.hidden.contains(entry.first) ||
           later.has_overruled(entry.second);
  };
  return later.edition >= directory_.edition && std::ranges::all_of(directory_.holders, is_holder_kept) &&
         std::ranges::includes(later.lost_tokens, directory_.lost_tokens) &&
         std::ranges::all_of(directory_.users, is_token_known) &&
         std::ranges::all_of(directory_.deleted, is_deletion_known) &&
         std::ranges::all_of(directory_.hidden, is_deletion_known) &&
         std::ranges::all_of(std::views::values(directory_.datasets), is_dataset_known);
}

bool Replica::confirm_remembered(const TimestepKey& first, const TimestepKey& last) {
  const auto begin = remembered_.lower_bound(first), end = remembered_.upper_bound(last);
  const auto is_continued = [&](const auto& entry) { return block_tables_.at(entry.first).continues(entry.second); };
  if (!std::all_of(begin, end, is_continued)) return false;
  if (remembered_trees_.lower_bound(first) != remembered_trees_.upper_bound(last)) return false;
  remembered_.erase(begin, end);
  return true;
}

bool Replica::mark_loaded(DatasetId dataset) {
  if (!confirm_remembered({dataset, 0}, {dataset, UINT32_MAX})) return false;
  unloaded_.erase(dataset);
  return true;
}

bool Replica::mark_loaded(const TimestepKey& key) {
  if (!confirm_remembered(key, key)) return false;
  loaded_early_.insert(key);
  return true;
}

// etcd 3.4.23 can skip a slow watcher's events without notice (its issue 17529).
bool Replica::has_gap(const std::vector<KeyValue>& changes) const {
  int64_t version = beacon_.version;
  for (const KeyValue& change : changes) {
    if (change.key != keys::kBeacon) continue;
    if (change.revision <= revision_ ? change != beacon_ : change.version != ++version) return true;
  }
  return false;
}

bool Replica::follow(const std::vector<KeyValue>& changes) {
  if (has_gap(changes)) return false;
  for (const KeyValue& change : changes) {
    if (change.revision <= revision_) continue;
    if (change.key == keys::kBeacon) {
      beacon_ = change;
    } else if (change.key.starts_with(keys::kDirectory)) {
      directory_.apply(change);
      forget_revoked();
      if (change.deleted) forget_deleted();
    } else if (!change.deleted) {
      merge_page(change);
    }
  }
  if (!changes.empty()) revision_ = std::max(revision_, changes.back().revision);
  return true;
}

void Replica::merge_tree(const TimestepKey& key, const std::string& bytes) {
  const DatasetPtr dataset = directory_.find(key.dataset);
  if (!dataset) return;
  const RecordedTree recorded = RecordedTree::decode(dataset->description.geometry, bytes);
  // Another tree is of a catalog that has gone back, which the loading then finds.
  if (trees_.try_emplace(key, recorded).first->second.tree.packed() == recorded.tree.packed())
    remembered_trees_.erase(key);
  while (const auto early = early_pages_.extract(key)) merge_page(early.mapped());
}

void Replica::merge_page(const KeyValue& page) {
  if (const auto timestep = keys::parse_timestep(keys::kReplicas, page.key)) return merge_tree(*timestep, page.value);
  const std::optional<keys::Page> place = keys::parse_page(keys::kReplicas, page.key);
  const DatasetPtr dataset = place ? directory_.find(place->of.dataset) : nullptr;
  if (!dataset) return;
  if (dataset->description.refined && !trees_.contains(place->of)) {
    early_pages_.emplace(place->of, page);
    return;
  }
  auto table = block_tables_.find(place->of);
  if (table == block_tables_.end())
    table = block_tables_.emplace(place->of, block_table(*dataset, place->of.timestep)).first;
  table->second.merge(place->number, page.value, page.revision);
}

void Replica::learn(const record::Revocation& revocation) {
  revoked_.push_back(revocation);
  forget_revoked();
  forget_deleted();
}

void Replica::forget_revoked() {
  for (const record::Revocation& revocation : revoked_) {
    if (revocation.has_token_hash()) {
      directory_.users.erase(revocation.token_hash());
      directory_.lost_tokens.insert(revocation.token_hash());
    }
    const record::Deletion& hiding = revocation.hiding();
    if (revocation.has_hiding() && directory_.find(hiding.dataset()) && !directory_.has_overruled(hiding))
      directory_.hidden.try_emplace(hiding.dataset(), hiding);
    if (!revocation.has_dataset()) continue;
    std::erase_if(directory_.datasets, [&](const auto& entry) { return entry.second->id == revocation.dataset(); });
  }
}

void Replica::forget_deleted() {
  const auto is_gone = [&](const auto& entry) { return !directory_.find(entry.first.dataset); };
  std::erase_if(block_tables_, is_gone);
  std::erase_if(trees_, is_gone);
  std::erase_if(early_pages_, is_gone);
  std::erase_if(remembered_trees_, [&](const TimestepKey& key) { return !trees_.contains(key); });
  std::erase_if(remembered_, [&](const auto& entry) { return !block_tables_.contains(entry.first); });
  std::erase_if(unloaded_, [&](DatasetId id) { return !directory_.find(id); });
}

}  // namespace dlvr
