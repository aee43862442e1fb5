#include "catalog/records/recovering.h"

#include <fmt/core.h>

#include <algorithm>

#include "catalog/records/keys.h"
#include "common/base/secret.h"

namespace dlvr {

namespace {

void plan_generation(Txn& txn) {
  const std::string generation = std::to_string(random_id());
  txn.puts.push_back({keys::kGeneration, generation});
  txn.puts.push_back({keys::kGenerations + generation});
}

void plan_going_back(Txn& txn) {
  for (const std::string& key : {keys::kRecovering, keys::kLost, keys::kNamesInDoubt, keys::kTokensVoid})
    txn.puts.push_back({key});
}

bool has_missed_holders(const Directory& directory) {
  return std::ranges::any_of(directory.write_offs.holders(),
                             [](const auto& entry) { return entry.second.after_loss(); });
}

}  // namespace

void plan_check(Txn& txn) {
  plan_generation(txn);
  txn.puts.push_back({keys::kRecovering});
}

void plan_sign(const Directory& directory, Txn& txn) {
  if (directory.is_lost) return;
  if (was_never_used(directory)) return plan_loss(txn);
  plan_going_back(txn);
  record::WriteOffs lapsed = directory.write_offs;
  for (auto& [holder, write_off] : *lapsed.mutable_holders()) write_off.set_generation(~directory.generation);
  txn.puts.push_back({keys::kWriteOffs, lapsed.SerializeAsString()});
}

void plan_sign(const Directory& directory, const DatasetEntry& dataset, Txn& txn) {
  if (!is_sealed(directory, dataset)) {
    txn.puts.push_back({keys::of(keys::kSealed, dataset.id)});
  } else if (directory.find(dataset.id) || has_missed_holders(directory)) {
    return;
  }
  plan_sign(directory, txn);
}

void plan_loss(Txn& txn) {
  const std::string epoch = std::to_string(random_id());
  txn.puts.push_back({keys::kEpoch, epoch});
  txn.puts.push_back({keys::kEpochs + epoch});
  txn.puts.push_back({keys::kHolderList});
  plan_going_back(txn);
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
  for (const HolderId holder : holders) {
    if (std::ranges::count(state.doubted(), holder) == 0) state.add_doubted(holder);
  }
  txn.puts.push_back({keys::kRecovering, state.SerializeAsString()});
}

void plan_closing(const Directory& directory, Txn& txn) {
  if (std::ranges::any_of(txn.puts, [](const auto& put) { return put.key == keys::kRecovering; })) return;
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

bool was_never_used(const Directory& directory) {
  return directory.epoch == 0 && directory.datasets.empty() && directory.deleted.empty();
}

bool is_sealed(const Directory& directory, const DatasetEntry& dataset) {
  return dataset.epoch != directory.epoch || directory.sealed.contains(dataset.id);
}

void require_unsealed(const Directory& directory, const DatasetEntry& dataset) {
  if (!is_sealed(directory, dataset)) return;
  throw Fault(FaultKind::conflict, "sealed",
              fmt::format("the dataset \"{0}\" is sealed, since it was made before a loss of the catalog, so it takes "
                          "nothing new. Load into another name, or go on in a copy: `dlvr dataset copy {0} NEW`",
                          dataset.description.name));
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
