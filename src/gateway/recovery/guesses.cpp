#include "gateway/recovery/guesses.h"

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "gateway/access/datasets.h"
#include "gateway/cluster/stand_in_name.h"

namespace dlvr {
namespace {

bool is_outdated(const DatasetEntry& dataset, const HolderSurvey& survey) {
  const auto found = survey.datasets.find(dataset.id);
  return found != survey.datasets.end() && is_guessed(dataset) &&
         found->second.is_truly_described(dataset.description.timesteps);
}

}  // namespace

Async<> forget_outdated_guesses(Catalog& catalog, const Permit& permit, const HolderSurvey& survey) {
  std::vector<DatasetId> outdated;
  for (const auto& [name, dataset] : catalog.directory().datasets) {
    if (is_outdated(*dataset, survey)) outdated.push_back(dataset->id);
  }
  for (const DatasetId id : outdated) {
    const std::function plan = [&](const Directory& directory, Txn& txn) {
      permit.require();
      const DatasetPtr dataset = directory.find(id);
      if (!dataset || !is_outdated(*dataset, survey)) return;
      plan_forgetting(*dataset, txn);
      if (!directory.is_lost) return plan_loss(txn);
      txn.puts.push_back({keys::kRecovering});  // Every holder is listed again.
    };
    co_await catalog.edit(plan);
  }
}

}  // namespace dlvr
