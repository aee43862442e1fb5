#include "keeper/datasets.h"

#include "base/secret.h"
#include "catalog/keys.h"

namespace dlvr {
namespace {

std::string subject_of(const std::string& dataset) { return "dataset/" + dataset; }

}  // namespace

Async<> create_dataset(Context& context, Recalls& recalls, Dataset description) {
  validate(description);
  const std::string subject = subject_of(description.name);
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    if (const auto found = directory.datasets.find(description.name); found != directory.datasets.end()) {
      if (found->second->description == description) return;
      throw Fault(FaultKind::conflict, "dataset_exists", "a dataset with another description has this name");
    }
    if (recalls.is_pending(subject)) return;  // Some gateway may still draw the name's last bearer.
    const size_t holders = std::ranges::count(directory.holders, false, [](auto& h) { return h.second.draining(); });
    const auto configured = static_cast<int>(context.node.config().policy.cluster_edge);
    const int edge = configured > 0 ? configured : automatic_cluster_edge(description.geometry, holders);
    // A new id each time: an earlier attempt may have worked, and been deleted since.
    txn.puts.push_back({keys::kDatasets + description.name, DatasetEntry{description, random_id(), edge}.encode()});
  };
  do {
    co_await recalls.settled(subject);
    co_await context.catalog.edit(plan);
  } while (!context.catalog.directory().datasets.contains(description.name));
}

Async<DatasetState> state_of(Context& context, DatasetPtr dataset) {
  const Replica& replica = context.catalog.replica();
  if (!replica.is_loaded(dataset->id)) co_await context.catalog.load_all();
  co_return DatasetState{dataset->description, dataset->id, replica.ready_timesteps(dataset->id)};
}

// Repair's director has the holders drop the blocks.
Async<> delete_dataset(Context& context, Recalls& recalls, std::string name) {
  co_await context.catalog.catch_up();
  const auto found = context.catalog.directory().datasets.find(name);
  const DatasetPtr dataset = found == context.catalog.directory().datasets.end() ? nullptr : found->second;
  const Recalls::Plan plan = [&](const Directory& directory, Txn& txn) -> std::optional<record::Recall> {
    if (!dataset || !directory.find(dataset->id)) return std::nullopt;
    txn.deletes.push_back({keys::kDatasets + name});
    for (const std::string& table : {keys::kHomes, keys::kSummaries, keys::kLayouts}) {
      txn.deletes.push_back(KeyRange::under(keys::of(table, dataset->id)));
    }
    txn.puts.push_back({keys::of(keys::kDeleted, dataset->id)});
    record::Recall recall;
    recall.set_dataset(dataset->id);
    return recall;
  };
  co_await recalls.withdraw(subject_of(name), plan);
  if (!dataset) throw no_such_dataset(name);
}

}  // namespace dlvr
