#include "gateway/recovery/recover_datasets.h"

#include <fmt/format.h>

#include <ranges>

#include "catalog/records/deletions.h"
#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/protocol/convert.h"
#include "gateway/access/deleting.h"
#include "gateway/cluster/stand_in_name.h"
#include "gateway/recovery/descriptions.h"
#include "gateway/recovery/missing_holders.h"
#include "gateway/recovery/recover_deletions.h"

namespace dlvr {
namespace {

// Only a recovery can have put a dataset's random id in its name.
std::optional<std::string> name_yielded_by(const DatasetEntry& dataset) {
  const std::string& present = dataset.description.name;
  std::string name = present.substr(0, present.rfind('-'));
  const bool is_whole = name != kUnknownName && name.size() < kKeptNameLength;
  if (!is_whole || stand_in_name(name, dataset.id) != present) return std::nullopt;
  return name;
}

Async<std::vector<wire::DatasetNote>> missing_notes(Context& context, HolderSurvey& survey, RecoveryReport& report) {
  std::vector<wire::DatasetNote> notes;
  for (auto& [id, found] : survey.datasets) {
    const Directory& directory = context.catalog.directory();
    if (stays_deleted(directory, id, found)) continue;
    const DatasetPtr on_record = directory.find(id);
    const DatasetPtr newest = co_await newest_description(context, id, survey, report);
    if (!newest) continue;
    if (!on_record || growth_of(*newest).is_ahead_of(growth_of(*on_record))) notes.push_back(note_of(*newest));
  }
  co_return notes;
}

// Its blocks come later, and no upload may take their places meanwhile.
void put_back(const Directory& directory, const std::string& name, const wire::DatasetNote& note, Txn& txn) {
  txn.puts.push_back({keys::kDatasets + name, note.record()});
  plan_sign(directory, *dataset_of(note, note.id()), txn);
  if (!directory.datasets.contains(name)) plan_closing(directory, txn);
}

// It was deleted and then kept, and the catalog has forgotten both. Its name was free in between.
bool has_given_up_name(const Directory& directory, const HolderSurvey& survey, DatasetId id) {
  const auto is_news = [&](uint64_t deletion) { return is_forgotten(directory, deletion_of(id, deletion)); };
  return survey.datasets.contains(id) && std::ranges::any_of(survey.datasets.at(id).overruled, is_news);
}

// Its blocks stay in the replicas, since the put comes first.
void plan_renaming(const Directory& directory, const DatasetEntry& dataset, const std::string& name, Txn& txn) {
  txn.puts.push_back({keys::kDatasets + name, dataset.record});
  if (is_closed(directory, dataset)) plan_closing(directory, txn);
  txn.deletes.push_back({keys::kDatasets + dataset.description.name});
}

Async<> free_name_for(Catalog& catalog, const Permit& permit, const HolderSurvey& survey,
                      const wire::DatasetNote& note) {
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    const auto bearer = directory.datasets.find(note.name());
    if (bearer == directory.datasets.end() || directory.find(note.id()) || has_deletion(directory, note.id())) return;
    const DatasetEntry& former = *bearer->second;
    const std::string stand_in = stand_in_name(note.name(), former.id);
    if (!has_given_up_name(directory, survey, former.id) || directory.datasets.contains(stand_in)) return;
    permit.require();
    plan_renaming(directory, former, stand_in, txn);
  };
  if (catalog.directory().datasets.contains(note.name())) co_await catalog.edit(plan);
}

void warn_of_names(const Directory& directory, RecoveryReport& report) {
  for (const auto& [present, dataset] : directory.datasets) {
    const std::string name = present.substr(0, present.rfind('-'));
    if (stand_in_name(name, dataset->id) != present || directory.hidden.contains(dataset->id)) continue;
    report.warnings.push_back(
        name == kUnknownName
            ? present + ": no holder has its description, so it has lost its name, origin, spacing and labels"
            : fmt::format("{}: it was named {}, as another dataset is. To give it that name, delete the other and run "
                          "this again",
                          present, name));
  }
}

}  // namespace

Async<> give_names_back(Context& context, Revocations& revocations, const Permit& permit,
                        const std::optional<std::set<std::string>>& only, RecoveryReport& report) {
  std::map<std::string, std::vector<DatasetId>> claims;
  for (const auto& [present, dataset] : context.catalog.directory().datasets) {
    const std::optional<std::string> name = name_yielded_by(*dataset);
    if (name && (!only || only->contains(*name))) claims[*name].push_back(dataset->id);
  }
  for (const auto& claim : claims) {
    const std::string& name = claim.first;
    if (claim.second.size() > 1 || context.catalog.directory().datasets.contains(name)) continue;
    co_await revocations.settled(subject_of_dataset(name));
    const std::function plan = [&](const Directory& directory, Txn& txn) {
      permit.require();
      const DatasetPtr dataset = directory.find(claim.second[0]);
      if (!dataset || directory.datasets.contains(name) || revocations.is_pending(subject_of_dataset(name))) return;
      plan_renaming(directory, *dataset, name, txn);
    };
    co_await context.catalog.edit(plan);
    const DatasetPtr renamed = context.catalog.directory().find(claim.second[0]);
    if (renamed && renamed->description.name == name) report.datasets.push_back(name);
  }
  if (!only) warn_of_names(context.catalog.directory(), report);
  if (!claims.empty()) co_await context.notes.spread();
}

Async<> recover_datasets(Context& context, Revocations& revocations, const Permit& permit, HolderSurvey& survey,
                         RecoveryReport& report) {
  co_await recover_deletions(context, permit, survey, report);
  const std::optional freed = std::set(report.deleted.begin(), report.deleted.end());
  const std::vector<wire::DatasetNote> notes = co_await missing_notes(context, survey, report);
  for (const wire::DatasetNote& note : notes) {
    const bool is_contested = std::ranges::any_of(notes, [&](const wire::DatasetNote& other) {
      const Directory& directory = context.catalog.directory();
      const bool yields = has_deletion(directory, other.id()) || (has_given_up_name(directory, survey, other.id()) &&
                                                                  !has_given_up_name(directory, survey, note.id()));
      return &other != &note && other.name() == note.name() && !yields;
    });
    co_await free_name_for(context.catalog, permit, survey, note);
    co_await revocations.settled(subject_of_dataset(note.name()));
    std::string name;
    const std::function plan = [&](const Directory& directory, Txn& txn) {
      permit.require();
      if (stays_deleted(directory, note.id(), survey.datasets.at(note.id()))) return;
      if (directory.deleted.contains(note.id()))
        return plan_hidden_return(directory, *dataset_of(note, note.id()), txn);
      if (const DatasetPtr shorter = directory.find(note.id())) {
        if (!growth_of(note).is_ahead_of(growth_of(*shorter))) return;
        if (first_other_time(shorter->description, dataset_of(note, note.id())->description)) {
          throw Fault(FaultKind::conflict, "dataset_exists", shorter->description.name + " has grown meanwhile");
        }
        return put_back(directory, shorter->description.name, note, txn);
      }
      if (revocations.is_pending(subject_of_dataset(note.name()))) {
        throw Fault(FaultKind::unavailable, "unsettled", note.name() + " is being deleted: try again");
      }
      const bool is_free = !is_contested && !directory.datasets.contains(note.name());
      name = is_free ? note.name() : stand_in_name(note.name(), note.id());
      if (directory.datasets.contains(name)) throw Fault(FaultKind::conflict, "dataset_exists", name + " is taken");
      put_back(directory, name, note, txn);
    };
    co_await context.catalog.edit(plan);
    if (!name.empty()) report.datasets.push_back(name);
  }
  co_await give_names_back(context, revocations, permit, freed, report);
  co_await settle_names(context, survey, report);
  if (!notes.empty() || !freed->empty()) co_await context.notes.spread();
}

Async<> settle_names(Context& context, const HolderSurvey& survey, const RecoveryReport& report) {
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    if (!directory.recovering || !directory.has_names_in_doubt || directory.generation != survey.generation) return;
    if (verdict_on_answers(context, survey, report).knows_deletions) txn.deletes.push_back({keys::kNamesInDoubt});
  };
  if (context.catalog.directory().has_names_in_doubt) co_await context.catalog.edit(plan);
}

}  // namespace dlvr
