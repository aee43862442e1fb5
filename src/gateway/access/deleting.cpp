#include "gateway/access/deleting.h"

#include "catalog/records/deletions.h"
#include "catalog/records/keys.h"
#include "gateway/access/datasets.h"
#include "gateway/access/most_holders.h"
#include "gateway/access/timely_edit.h"
#include "gateway/cluster/family_ties.h"
#include "gateway/cluster/stand_in_name.h"

namespace dlvr {
namespace {

Fault no_such_hidden_dataset() {
  return {FaultKind::not_found, "no_such_dataset", "no hidden dataset has that id: see `dlvr hidden list`"};
}

// A recovery after a cold start hears all but two groups, and so meets one of three.
Async<> require_deletions_noted(Context& context, const Session& session) {
  const std::function keepers = [&context, edition = context.catalog.directory().edition] {
    return context.notes.holders_with(edition);
  };
  co_await context.notes.spread();
  if (!context.catalog.directory().deleted.empty()) co_await require_kept_by_most(context, session, keepers, kCopies);
}

}  // namespace

Async<> delete_dataset(Context& context, Revocations& revocations, std::string name, Permit permit) {
  const DatasetPtr dataset =
      context.catalog.directory().datasets.contains(name) ? context.known_dataset(name, 0) : nullptr;
  const std::optional<DatasetId> meant = permit.terms().dataset;
  if (dataset && meant && dataset->id != *meant) throw name_has_another_bearer();
  if (dataset) co_await hand_on_family_ties(context.catalog, name);
  const Revocations::Plan plan = [&](const Directory& directory, Txn& txn) -> std::optional<record::Revocation> {
    if (!dataset || !directory.find(dataset->id)) return std::nullopt;
    permit.require_for(keys::kDatasets + name, directory);
    plan_deleting(directory, dataset->id, context.notes.generations_seen(), txn);
    record::Revocation revocation;
    revocation.set_dataset(dataset->id);
    return revocation;
  };
  co_await revocations.withdraw(subject_of_dataset(name), plan);
  co_await require_deletions_noted(context, revocations.session());
  if (!dataset) throw context.denial(no_such_dataset(name));
}

Async<> delete_hidden(Context& context, Revocations& revocations, DatasetId id, Permit permit) {
  if (!has_deletion(context.catalog.directory(), id)) throw no_such_hidden_dataset();
  if (const DatasetPtr dataset = context.catalog.directory().find(id))
    co_await hand_on_family_ties(context.catalog, dataset->description.name);
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    if (!has_deletion(directory, id)) throw no_such_hidden_dataset();
    if (is_deleted_for_good(directory, id)) return;
    permit.require();
    plan_deleting(directory, id, context.notes.generations_seen(), txn);
  };
  co_await edit_in_time(context.catalog, plan);
  co_await require_deletions_noted(context, revocations.session());
}

Async<std::string> keep_hidden(Context& context, Revocations& revocations, DatasetId id, Permit permit) {
  const auto current = [id](const Directory& directory) {
    const DatasetPtr dataset = directory.find(id);
    if (dataset && (directory.hidden.contains(id) || directory.kept.contains(id))) return dataset;
    if (!directory.deleted.contains(id) || is_deleted_for_good(directory, id)) throw no_such_hidden_dataset();
    throw Fault(FaultKind::conflict, "not_recovered",
                "no holder that has been heard has both blocks and a description of that dataset. Start the holders "
                "that are down, and run `dlvr recover`");
  };
  const std::string own = own_name(*current(context.catalog.directory()));
  co_await revocations.settled(subject_of_dataset(own));
  co_await context.notes.spread();  // Holders that knew another deletion of it then know this one instead.
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    const DatasetPtr dataset = current(directory);
    if (!directory.hidden.contains(id)) return;
    permit.require();
    const bool is_free = !directory.datasets.contains(own) && !revocations.is_pending(subject_of_dataset(own));
    const std::string name = is_free ? own : stand_in_name(own, id);
    if (directory.datasets.contains(name)) throw Fault(FaultKind::conflict, "dataset_exists", name + " is taken");
    plan_keeping(directory, *dataset, name, txn);
  };
  co_await edit_in_time(context.catalog, plan);
  co_await context.await_memory();
  co_await context.notes.spread();
  co_return current(context.catalog.directory())->description.name;
}

}  // namespace dlvr
