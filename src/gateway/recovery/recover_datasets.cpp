#include "gateway/recovery/recover_datasets.h"

#include <fmt/format.h>

#include "catalog/records/keys.h"
#include "common/protocol/convert.h"
#include "gateway/access/datasets.h"

namespace dlvr {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(60);
constexpr size_t kKeptNameLength = 100;  // Leaves room for a suffix.

// A deletion destroys voxels, so two holders that are wrong must not be enough.
bool is_surely_deleted(const HolderSurvey::OfDataset& found) { return found.deleted.size() >= kCopies; }

Async<> recover_deletions(Context& context, Revocations& revocations, const Permit& permit, const HolderSurvey& survey,
                          RecoveryReport& report) {
  for (const auto& [id, found] : survey.datasets) {
    if (!is_surely_deleted(found) || context.catalog.directory().deleted.contains(id)) continue;
    if (const DatasetPtr dataset = context.catalog.directory().find(id)) {
      co_await delete_dataset(context, revocations, dataset->description.name, dataset, permit);
      report.deleted.push_back(dataset->description.name);
    }
    const std::function plan = [&, id = id](const Directory& directory, Txn& txn) {
      permit.require();
      if (!directory.deleted.contains(id) && !directory.find(id)) txn.puts.push_back({keys::of(keys::kDeleted, id)});
    };
    co_await context.catalog.edit(plan);
  }
}

// Throws unless every gateway could read it.
void check_note(const wire::DatasetNote& note, DatasetId id) {
  Directory directory;
  directory.apply({keys::kDatasets + note.name(), note.record()});
  const DatasetPtr dataset = directory.find(id);
  require_wire(dataset && note.id() == id && note.version() == dataset->description.timesteps, "note of a dataset");
  validate(dataset->description);
}

// The note that three holders agree on, or else most of those that answer.
Async<std::optional<wire::DatasetNote>> read_note(Context& context, DatasetId id, const std::vector<HolderId>& holders,
                                                  RecoveryReport& report) {
  wire::ReadDatasetNote request;
  request.set_id(id);
  std::map<std::pair<std::string, std::string>, size_t> votes;
  std::optional<wire::DatasetNote> best;
  size_t most_votes = 0;
  for (auto holder = holders.begin(); holder != holders.end() && most_votes < kCopies; ++holder) {
    try {
      const auto reply = co_await context.roster.call<wire::DatasetNote>(*holder, request, Lane::bulk, kCallTimeout);
      check_note(reply.message, id);
      const size_t count = ++votes[{reply.message.name(), reply.message.record()}];
      if (count <= most_votes) continue;
      most_votes = count;
      best = reply.message;
    } catch (const Fault&) {
      note_absent(context, *holder, report);
    }
  }
  co_return best;
}

// For blocks that 0.2.0 stored, if its catalog was lost before any gateway of a later release had read it.
Async<wire::DatasetNote> guess_note(Context& context, DatasetId id, const HolderSurvey::OfDataset& found) {
  wire::AskGeometry request;
  request.set_dataset(id);
  const auto& [last_timestep, holders] = *found.timesteps.rbegin();
  const auto reply = co_await context.roster.call<wire::Geometry>(holders.front(), request, Lane::bulk, kCallTimeout);
  const Dataset description{fmt::format("recovered-{:016x}", id), from_wire(reply.message), last_timestep + 1};
  validate(description);
  const int edge = automatic_cluster_edge(description.geometry, context.roster.members().size());
  wire::DatasetNote note;
  note.set_id(id);
  note.set_name(description.name);
  note.set_record(DatasetEntry{description, id, edge}.encode());
  co_return note;
}

Async<std::vector<wire::DatasetNote>> missing_notes(Context& context, const HolderSurvey& survey,
                                                    RecoveryReport& report) {
  std::vector<wire::DatasetNote> notes;
  for (const auto& [id, found] : survey.datasets) {
    const Directory& directory = context.catalog.directory();
    if (directory.deleted.contains(id)) continue;
    const DatasetPtr on_record = directory.find(id);
    if (!on_record && found.described.empty() && found.timesteps.empty()) continue;
    std::optional<wire::DatasetNote> note;
    if (!on_record || on_record->description.timesteps < found.version) {
      note = co_await read_note(context, id, found.described, report);
      if (!note && !found.described.empty()) {
        throw Fault(FaultKind::unavailable, "holder_down", "the holders of a dataset's description do not answer");
      }
    }
    if (!on_record && !note) {
      note = co_await guess_note(context, id, found);
      report.warnings.push_back(fmt::format(
          "{}: no holder has its description, so it has lost its name, origin, spacing and labels", note->name()));
    }
    if (!found.deleted.empty()) {
      report.warnings.push_back(fmt::format("{}: too few holders say that it was deleted, so it is kept",
                                            note ? note->name() : on_record->description.name));
    }
    if (note) notes.push_back(std::move(*note));
  }
  co_return notes;
}

}  // namespace

Async<> recover_datasets(Context& context, Revocations& revocations, const Permit& permit, const HolderSurvey& survey,
                         RecoveryReport& report) {
  co_await recover_deletions(context, revocations, permit, survey, report);
  const std::vector<wire::DatasetNote> notes = co_await missing_notes(context, survey, report);
  for (const wire::DatasetNote& note : notes) {
    // Of two that claim a name, the one that more holders know as deleted yields it.
    const bool is_contested = std::ranges::any_of(notes, [&](const wire::DatasetNote& other) {
      return &other != &note && other.name() == note.name() &&
             survey.datasets.at(other.id()).deleted.size() <= survey.datasets.at(note.id()).deleted.size();
    });
    std::string name;
    const std::function plan = [&](const Directory& directory, Txn& txn) {
      permit.require();
      if (directory.deleted.contains(note.id())) return;
      if (const DatasetPtr shorter = directory.find(note.id())) {
        if (shorter->description.timesteps >= note.version()) return;
        return txn.puts.push_back({keys::kDatasets + shorter->description.name, note.record()});
      }
      const bool is_free = !is_contested && !directory.datasets.contains(note.name()) &&
                           !revocations.is_pending("dataset/" + note.name());
      name = is_free ? note.name() : fmt::format("{:.{}}-{:016x}", note.name(), kKeptNameLength, note.id());
      if (directory.datasets.contains(name)) throw Fault(FaultKind::conflict, "dataset_exists", name + " is taken");
      txn.puts.push_back({keys::kDatasets + name, note.record()});
    };
    co_await context.catalog.edit(plan);
    if (name.empty()) continue;
    report.datasets.push_back(name);
    if (name != note.name()) {
      report.warnings.push_back(fmt::format("{}: it was named {}, as another dataset is", name, note.name()));
    }
  }
}

}  // namespace dlvr
