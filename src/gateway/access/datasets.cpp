#include "gateway/access/datasets.h"

#include <fmt/core.h>

#include "catalog/records/families.h"
#include "catalog/records/keys.h"
#include "catalog/records/ready_marks.h"
#include "catalog/records/recovering.h"
#include "common/base/printable.h"
#include "common/base/secret.h"
#include "common/protocol/append_request.h"
#include "common/protocol/combining.h"
#include "gateway/access/deleting.h"
#include "gateway/access/timely_edit.h"

namespace dlvr {
namespace {

constexpr size_t kMostDescriptionBytes = 32 << 20;
constexpr size_t kBytesAroundADescription = 1 << 10;

// Earlier releases took any text, and their datasets can still be described again and copied.
void require_plain_labels(const Dataset& dataset) {
  for (const auto& [key, label] : {std::pair("field", dataset.field),
                                   {"units", dataset.units},
                                   {"length_units", dataset.length_units},
                                   {"time_units", dataset.time_units}}) {
    if (const std::string shown = printable(label); shown != label && dataset.copied_from == 0)
      throw Fault(FaultKind::bad_input, "bad_input",
                  fmt::format(R"({}: "{}" has a control character. State it without.)", key, shown));
  }
}

// Gives the neighbour.
DatasetPtr put_beside(const std::string& name, const Directory& directory, DatasetEntry& dataset) {
  const auto found = directory.datasets.find(name);
  if (found == directory.datasets.end()) throw no_such_dataset(name);
  require_combinable({&dataset.description, &found->second->description}, all_timesteps(dataset.description));
  const Families families(directory);
  const DatasetId founder = families.founder_of(found->second->id);
  if (founder != families.founder_of(dataset.id)) dataset.family = founder;
  dataset.description.beside = name;
  return found->second;
}

// A recovery finds a description on any one holder. Three have it before any block is saved.
Async<> require_noted(Context& context) {
  const Revision edition = context.catalog.directory().edition;
  for (const bool is_needed : {false, true}) {
    co_await context.notes.spread(is_needed);
    if (!context.notes.holders_with(edition).empty()) co_return;
  }
  throw Fault(FaultKind::unavailable, too_few_holders().reason,
              "the dataset is on record, but no holder knows that yet: repeat the call");
}

}  // namespace

void require_room_for(const DatasetEntry& dataset, const Directory& directory) {
  size_t bytes = kBytesAroundADescription + dataset.encode().size();
  for (const auto& [name, other] : directory.datasets) {
    if (name != dataset.description.name) bytes += kBytesAroundADescription + other->record.size();
  }
  if (bytes <= kMostDescriptionBytes) return;
  throw Fault(FaultKind::too_large, "too_many_descriptions",
              fmt::format("all datasets' descriptions may have {} MiB, at 1 KiB each and 8 bytes for each time: "
                          "delete a dataset",
                          kMostDescriptionBytes >> 20));
}

Async<DatasetPtr> create_dataset(Context& context, Revocations& revocations, Dataset description, Permit permit) {
  validate(description);
  const std::string subject = subject_of_dataset(description.name);
  bool has_room = false;
  const auto put = [&](DatasetEntry& dataset, const Directory& directory, Txn& txn) {
    ++dataset.edits;
    require_room_for(dataset, directory);
    txn.puts.push_back({keys::kDatasets + description.name, dataset.encode()});
    if (!std::exchange(has_room, true)) context.room.claim(txn.puts.back().value.size());
  };
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    const auto found = directory.datasets.find(description.name);
    const std::optional<DatasetId> meant = permit.terms().dataset;
    if (meant && found == directory.datasets.end()) throw context.denial(no_such_dataset(description.name));
    if (meant && found->second->id != *meant) throw name_has_another_bearer();
    if (found != directory.datasets.end()) {
      DatasetEntry dataset = *found->second;
      if (context.is_in_doubt(dataset)) throw closed_meanwhile();
      require_same_description(dataset.description, dataset.appended, description);
      record_new_fills(dataset.description, description);
      if (!description.beside.empty()) put_beside(description.beside, directory, dataset);
      if (dataset.description == found->second->description && dataset.family == found->second->family) return;
      permit.require_for(keys::kDatasets + description.name, directory);
      if (is_closed(directory, dataset)) throw closed_meanwhile();
      require_unsealed(directory, dataset);
      return put(dataset, directory, txn);
    }
    require_plain_labels(description);
    if (revocations.is_pending(subject)) return;  // Some gateway may still draw the name's last bearer.
    permit.require_for(keys::kDatasets + description.name, directory);
    const size_t holders = std::ranges::count(directory.holders, false, [](auto& h) { return h.second.draining(); });
    const auto configured = static_cast<int>(context.node.config().policy.cluster_edge);
    const int edge = configured > 0 ? configured : automatic_cluster_edge(description.geometry, holders);
    // A new id each time: an earlier attempt may have worked, and been deleted since.
    DatasetEntry dataset{description, random_id(), edge};
    if (const DatasetPtr source = directory.find(description.copied_from)) {
      dataset.cluster_edge = source->cluster_edge;
      dataset.appended = std::min(source->appended, description.timesteps - 1);  // A load may describe it without them.
    }
    dataset.epoch = directory.epoch;
    if (!description.beside.empty())
      dataset.cluster_edge = put_beside(description.beside, directory, dataset)->cluster_edge;
    put(dataset, directory, txn);
  };
  while (true) {
    co_await revocations.settled(subject);
    co_await edit_in_time(context.catalog, plan);
    const auto& datasets = context.catalog.directory().datasets;
    const auto found = datasets.find(description.name);
    if (found == datasets.end()) continue;
    DatasetPtr created = found->second;
    require_same_description(created->description, created->appended, description);
    co_await require_noted(context);
    co_await context.await_memory();
    co_return created;
  }
}

Async<DatasetState> state_of(Context& context, DatasetPtr dataset) {
  const Directory& directory = context.catalog.directory();
  const bool was_lost = directory.is_lost && is_closed(directory, *dataset);  // That may end during the reading.
  std::vector<uint32_t> ready = co_await ready_timesteps(context.catalog, dataset->id);
  const bool is_recovering = was_lost || may_lack_timesteps(directory, *dataset, ready.size());
  co_return DatasetState{dataset->description, dataset->id, std::move(ready), is_recovering};
}

Fault name_has_another_bearer() {
  return {FaultKind::conflict, "dataset_replaced", "another dataset has that name now, and it is kept"};
}

}  // namespace dlvr
