#include "gateway/blocks/saving_trees.h"

#include <fmt/format.h>

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "gateway/cluster/tree_notes.h"
#include "gateway/recovery/recovery.h"

namespace dlvr {
namespace {

constexpr Duration kContentionTimeout = std::chrono::seconds(20);

Async<> record_unless_known(Context& context, const UploadTarget& target, const BlockTree& tree) {
  const Time deadline = Clock::now() + kContentionTimeout;
  for (int attempt = 0;; ++attempt) {
    const BlockTable table = co_await context.block_table(target.dataset, target.timestep);
    if (table.has_tree()) co_return;
    const Directory& directory = context.catalog.directory();
    target.require_standing(directory);
    if (is_closed(directory, *target.dataset)) throw closed_meanwhile();
    require_unsealed(directory, *target.dataset);
    // Whatever deletes, closes or seals a dataset changes one of these.
    Txn txn{.unchanged = {{keys::kEdition, directory.edition}, {keys::kRecovering, directory.recovering_revision}}};
    plan_tree(context, target.key(), tree, txn);
    if (attempt == 0) context.room.claim(txn.puts.back().value.size());
    const std::optional<Revision> written = co_await context.catalog.commit(std::move(txn));
    if (written) co_return;
    co_await back_off(attempt, deadline);
    co_await context.catalog.catch_up();
  }
}

}  // namespace

Async<> save_tree(Context& context, Recovery& recovery, UploadTarget target, BlockTree tree) {
  target.require_standing(context.catalog.directory());
  const Dataset& description = target.dataset->description;
  if (!description.refined) {
    if (tree.is_uniform()) co_return;
    throw Fault(FaultKind::conflict, "other_tree",
                R"(split: only a dataset that was made with "refined": true can have splits)");
  }
  const BlockTable before = co_await context.block_table(target.dataset, target.timestep);
  co_await recovery.require_open(target.dataset, /*is_repeat=*/before.has_tree());
  // A tree that no holder can keep is not put on record.
  if (!before.has_tree()) co_await context.roster.await_candidates(0);
  co_await record_unless_known(context, target, tree);
  const BlockTree recorded = co_await context.tree(target.dataset, target.timestep);
  if (recorded != tree) {
    throw Fault(
        FaultKind::conflict, "other_tree",
        fmt::format("split: timestep {} of \"{}\" already has another tree, of {} leaves. A tree never changes: choose "
                    "another name, or delete the dataset first",
                    target.timestep, description.name, recorded.leaf_count()));
  }
  co_await spread_tree(context, target.key(), tree);
}

}  // namespace dlvr
