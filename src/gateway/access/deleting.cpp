#include "gateway/access/deleting.h"

#include <fmt/core.h>

#include "catalog/records/deletions.h"
#include "catalog/records/keys.h"
#include "common/protocol/dataset_json.h"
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

// With no dataset, it only waits until earlier deletions of the name are settled.
Async<> withdraw(Context& context, Revocations& revocations, std::string name, DatasetPtr dataset, Permit permit) {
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
}

// While a name has this mark, a deletion by the name alone may be a repeat, and so spares the name's next bearer.
Async<> mark_unconfirmed(Catalog& catalog, std::string name, DatasetPtr deleted, bool is_unconfirmed) {
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    const bool is_marked = directory.unconfirmed.contains(name);
    if (is_unconfirmed && !is_marked)
      txn.puts.push_back({keys::kUnconfirmed + name, deleted ? id_text(deleted->id) : ""});
    if (!is_unconfirmed && is_marked) txn.deletes.push_back({keys::kUnconfirmed + name});
  };
  if (catalog.directory().unconfirmed.contains(name) != is_unconfirmed) co_await catalog.edit(plan);
}

bool is_meant_by(const Terms& terms, const DatasetEntry& bearer, const Directory& directory) {
  if (terms.dataset) return terms.dataset == bearer.id;
  const auto mark = directory.unconfirmed.find(bearer.description.name);
  return mark == directory.unconfirmed.end() || mark->second == id_text(bearer.id);  // A recovery may bring it back.
}

}  // namespace

Async<> delete_dataset(Context& context, Revocations& revocations, std::string name, Permit permit) {
  const Directory& directory = context.catalog.directory();
  const DatasetPtr bearer = directory.datasets.contains(name) ? context.known_dataset(name, 0) : nullptr;
  if (bearer && !permit.terms().is_pinned()) {
    throw Fault(FaultKind::bad_input, "unpinned",
                fmt::format(R"(a deletion must say which "{}" it means: add ?dataset_id={} for the present one)", name,
                            id_text(bearer->id)));
  }
  const bool is_meant = bearer && is_meant_by(permit.terms(), *bearer, directory);
  const DatasetPtr doomed = is_meant ? bearer : nullptr;
  std::optional<Fault> unsettled;
  try {
    co_await withdraw(context, revocations, name, doomed, std::move(permit));
  } catch (const Fault& fault) {
    if (fault.reason != "unsettled") throw;
    unsettled = fault;
  }
  if (bearer && !is_meant) {
    const std::string earlier = unsettled ? fmt::format("An earlier deletion is not settled: {}", unsettled->what())
                                          : "All earlier deletions are settled.";
    throw Fault(unsettled ? unsettled->kind : FaultKind::conflict,
                unsettled ? unsettled->reason : name_has_another_bearer().reason,
                fmt::format("another dataset has that name now, and it is kept. To delete that one, run `dlvr dataset "
                            "delete {} --id {}`. {}",
                            name, id_text(bearer->id), earlier));
  }
  try {
    co_await mark_unconfirmed(context.catalog, name, doomed, unsettled.has_value());
  } catch (const Fault& fault) {
    // A mark that stays only has the next deletion give an id.
    if (unsettled) {
      throw Fault(FaultKind::unavailable, "outcome_unknown",
                  fmt::format("the deletion is not confirmed, since {}. Before you delete \"{}\" again, see that "
                              "nobody has loaded it anew",
                              fault.what(), name));
    }
  }
  if (unsettled) throw Fault(*unsettled);
  if (!bearer) throw context.denial(no_such_dataset(name));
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
