#include "gateway/cluster/family_ties.h"

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"

namespace dlvr {
namespace {

// One of those that are tied through the named dataset, as it should become.
std::optional<DatasetEntry> next_heir(const Directory& directory, const std::string& name) {
  const auto leaver = directory.datasets.find(name);
  if (leaver == directory.datasets.end() || leaver->second->family == 0) return std::nullopt;
  for (const auto& [other, dataset] : directory.datasets) {
    if (dataset->family != leaver->second->id || dataset->family == leaver->second->family) continue;
    DatasetEntry heir = *dataset;
    heir.family = leaver->second->family;
    return heir;
  }
  return std::nullopt;
}

}  // namespace

Async<> hand_on_family_ties(Catalog& catalog, std::string name) {
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    std::optional<DatasetEntry> heir = next_heir(directory, name);
    if (!heir) return;
    if (is_closed(directory, *heir)) throw closed_meanwhile();
    ++heir->edits;
    txn.puts.push_back({keys::kDatasets + heir->description.name, heir->encode()});
  };
  while (next_heir(catalog.directory(), name)) co_await catalog.edit(plan);
}

}  // namespace dlvr
