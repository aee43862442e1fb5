#include "catalog/records/recovering.h"

#include <algorithm>

#include "catalog/records/keys.h"

namespace dlvr {

void plan_check(Txn& txn) { txn.puts.push_back({keys::kRecovering}); }

void plan_loss(Txn& txn) {
  plan_check(txn);
  txn.puts.push_back({keys::kLost});
  txn.puts.push_back({keys::kTokensVoid});
}

void plan_start(const Directory& directory, StartSign sign, Txn& txn) {
  bool was_lost = false;
  for (const auto& [key, tells_of_loss] : directory.former_marks) {
    txn.deletes.push_back({key});
    was_lost |= tells_of_loss;
  }
  if (sign == StartSign::loss) return plan_loss(txn);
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
    if (is_written_off(directory, holder)) resumes_after_loss |= directory.write_offs.holders().at(holder).after_loss();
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

Fault closed_meanwhile() {
  return {FaultKind::unavailable, "recovering", "the catalog has begun to recover meanwhile: repeat the call"};
}

bool is_listed(const Directory& directory, HolderId holder) {
  return directory.recovering && std::ranges::count(directory.recovering->listed(), holder) > 0;
}

}  // namespace dlvr
