#include "gateway/blocks/upload_target.h"

#include <fmt/core.h>

#include "catalog/records/deletions.h"
#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"

namespace dlvr {
namespace {

void require_same(const Directory& directory, const std::string& name, DatasetId id) {
  const auto found = directory.datasets.find(name);
  if (directory.recovering && !has_deletion(directory, id) &&
      (found == directory.datasets.end() || found->second->id != id)) {
    throw Fault(FaultKind::conflict, "not_recovered",
                fmt::format("the catalog is recovering, and that \"{}\" is not back yet: see `dlvr status`", name));
  }
  if (found == directory.datasets.end()) {
    throw Fault(FaultKind::not_found, "no_such_dataset",
                fmt::format("the dataset \"{}\" has been deleted in the meantime", name));
  }
  if (found->second->id != id) {
    throw Fault(FaultKind::conflict, "dataset_replaced",
                fmt::format("the dataset \"{}\" has been deleted and made again in the meantime", name));
  }
}

}  // namespace

void UploadTarget::require_standing(const Directory& directory) const {
  permit.require_for_dataset(dataset->description.name);
  require_same(directory, dataset->description.name, dataset->id);
}

Async<DatasetPtr> find_same_dataset(Context& context, std::string name, std::optional<DatasetId> id,
                                    uint32_t timestep) {
  if (id && !context.catalog.directory().find(*id)) co_await context.require_current();
  if (id) require_same(context.catalog.directory(), name, *id);
  co_return co_await context.find_dataset(std::move(name), timestep);
}

Async<BlockTree> tree_to_fill(Context& context, Recovery& recovery, DatasetPtr dataset, uint32_t timestep) {
  if (dataset->description.refined) {
    const BlockTable table = co_await context.block_table(dataset, timestep);
    if (!table.has_tree()) co_await recovery.require_open(dataset);
  }
  co_return co_await context.tree(dataset, timestep);
}

Async<> require_not_forgotten(Context& context, Recovery& recovery, UploadTarget target, std::vector<BlockId> blocks) {
  const std::function are_on_record = [&]() -> Async<bool> {
    const BlockTable block_table = co_await context.block_table(target.dataset, target.timestep);
    co_return std::ranges::all_of(blocks, [&](BlockId block) { return is_saved(block_table.replicas()[block]); });
  };
  bool is_repeat = co_await are_on_record();
  co_await recovery.require_open(target.dataset, is_repeat);
  // The recovery that it has waited for may have found them.
  if (!is_repeat && is_sealed(context.catalog.directory(), *target.dataset)) is_repeat = co_await are_on_record();
  if (!is_repeat) require_unsealed(context.catalog.directory(), *target.dataset);
  target.require_standing(context.catalog.directory());
}

Async<> have_margins_judged_exactly(Context& context, UploadTarget target) {
  if (target.dataset->margins_of(target.timestep) == Margins::exact) co_return;
  const BlockTable table = co_await context.block_table(target.dataset, target.timestep);
  if (table.saved_count() > 0) co_return;
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    target.require_standing(directory);
    DatasetEntry dataset = *directory.find(target.dataset->id);
    if (!dataset.exact_timesteps.insert(target.timestep).second) return;
    if (is_closed(directory, dataset)) throw closed_meanwhile();
    require_unsealed(directory, dataset);
    ++dataset.edits;
    txn.puts.push_back({keys::kDatasets + dataset.description.name, dataset.encode()});
  };
  co_await context.catalog.edit(plan);
  co_await context.notes.spread();
}

}  // namespace dlvr
