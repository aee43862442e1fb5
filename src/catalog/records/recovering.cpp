#include "catalog/records/recovering.h"

#include <algorithm>

#include "catalog/records/keys.h"
#include "common/base/secret.h"

namespace dlvr {

namespace {

void plan_generation(Txn& txn) { txn.puts.push_back({keys::kGeneration, std::to_string(random_id())}); }

}  // namespace

void plan_check(Txn& txn) {
  plan_generation(txn);
  txn.puts.push_back({keys::kRecovering});
}

void plan_loss(Txn& txn) {
  for (const std::string& key : {keys::kRecovering, keys::kLost, keys::kNamesInDoubt, keys::kTokensVoid})
    txn.puts.push_back({key});
}

void plan_restore(Txn& txn) {
  plan_generation(txn);
  plan_loss(txn);
}

std::string era_key(const Snapshot& answer) {
  return keys::kEras + std::to_string(answer.cluster) + "/" + std::to_string(answer.term / kTermsPerEra);
}

Txn cold_start_mark(const Snapshot& answer) {
  const std::string once = keys::kMarked + std::to_string(answer.cluster) + "/" + std::to_string(answer.term);
  Txn txn{.unchanged = {{once, 0}}, .puts = {{once}, {era_key(answer)}, {keys::kEdition}}};
  plan_check(txn);
  return txn;
}

void plan_start(const Directory& directory, StartSign sign, Txn& txn) {
  bool was_lost = false;
  for (const auto& [key, tells_of_loss] : directory.former_marks) {
    txn.deletes.push_back({key});
    was_lost |= tells_of_loss;
  }
  if (sign == StartSign::loss) return plan_restore(txn);
  if (sign == StartSign::doubt || !directory.former_marks.empty()) plan_check(txn);
  if (was_lost) txn.puts.push_back({keys::kLost});
}

void plan_listing(const Directory& directory, const std::set<HolderId>& holders, Txn& txn) {
  record::Recovering state = directory.recovering.value_or(record::Recovering());
  state.clear_listed();
  for (const auto& [name, holder] : directory.holders) {
    if (!holders.contains(holder.id()) && !may_have_forgotten_blocks_of(directory, holder.id()))
      state.add_listed(holder.id());
  }
  bool resumes_after_loss = false;
  for (const HolderId holder : holders) {
    if (std::ranges::count(state.doubted(), holder) == 0) state.add_doubted(holder);
    if (was_written_off(directory, holder))
      resumes_after_loss |= directory.write_offs.holders().at(holder).after_loss();
  }
  txn.puts.push_back({keys::kRecovering, state.SerializeAsString()});
  if (resumes_after_loss) txn.puts.push_back({keys::kLost});
}

void plan_closing(const Directory& directory, Txn& txn) {
  record::Recovering state = directory.recovering.value_or(record::Recovering());
  state.clear_since();
  txn.puts.push_back({keys::kRecovering, state.SerializeAsString()});
}

bool is_closed(const Directory& directory, const DatasetEntry& dataset) {
  return directory.recovering && dataset.created <= directory.recovering->since();
}

bool may_lack_timesteps(const Directory& directory, const DatasetEntry& dataset, size_t ready) {
  return is_closed(directory, dataset) && (directory.is_lost || ready < dataset.description.timesteps);
}

Fault closed_meanwhile() {
  return {FaultKind::unavailable, "recovering",
          "the catalog is recovering, so older datasets cannot change: see `dlvr status`, and repeat the call"};
}

void stamp(DatasetEntry& dataset, const Directory& directory) { ++dataset.stamp.edits[directory.generation]; }

record::Deletion deletion_of(DatasetId dataset, const DatasetStamp& stamp) {
  record::Deletion deletion;
  deletion.set_dataset(dataset);
  *deletion.mutable_stamp() = to_wire(stamp);
  return deletion;
}

void plan_giving_up(const Directory& directory, HolderId holder, Txn& txn) {
  if (!may_have_forgotten_blocks_of(directory, holder)) return;
  record::WriteOffs write_offs = directory.write_offs;
  if (!directory.recovering || !is_written_off(directory, holder)) write_offs.mutable_holders()->erase(holder);
  if (directory.recovering) (*write_offs.mutable_holders())[holder].set_generation(directory.generation);
  txn.puts.push_back({keys::kWriteOffs, write_offs.SerializeAsString()});
}

bool is_listed(const Directory& directory, HolderId holder) {
  return directory.recovering && std::ranges::count(directory.recovering->listed(), holder) > 0;
}

}  // namespace dlvr
