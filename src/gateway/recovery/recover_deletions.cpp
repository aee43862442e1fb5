#include "gateway/recovery/recover_deletions.h"

#include "catalog/records/deletions.h"
#include "catalog/records/recovering.h"
#include "gateway/access/deleting.h"
#include "gateway/recovery/missing_holders.h"

namespace dlvr {
namespace {

constexpr int kMostHoldersNamed = 3;

void note_deleted(const std::string& name, RecoveryReport& report) {
  if (std::ranges::count(report.deleted, name) == 0) report.deleted.push_back(name);
}

// If holders know of several, any will do.
std::optional<record::Deletion> forgotten_deletion(const Context& context, DatasetId dataset,
                                                   const HolderSurvey::OfDataset& found) {
  std::optional<record::Deletion> forgotten;
  for (const auto& [holder, id] : found.deleted) {
    if (!is_forgotten(context.catalog.directory(), deletion_of(dataset, id))) continue;
    if (!forgotten) forgotten = deletion_of(dataset, id);
    if (forgotten->told_by_size() < kMostHoldersNamed) forgotten->add_told_by(context.roster.find(holder)->link->name);
  }
  return forgotten;
}

Async<> record_deletions_of_absent_datasets(Context& context, const Permit& permit, const HolderSurvey& survey) {
  auto next = survey.datasets.begin(), end = next;
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    permit.require();
    for (end = next; end != survey.datasets.end() && txn.puts.size() < kMaxTxnOperations / 2; ++end) {
      const std::optional<record::Deletion> deletion = forgotten_deletion(context, end->first, end->second);
      if (deletion && !directory.find(end->first)) plan_hiding(directory, *deletion, txn);
    }
  };
  for (; next != survey.datasets.end(); next = end) co_await context.catalog.edit(plan);
}

// If a holder that is written off returns with blocks of one, that comes back as a hidden dataset.
Async<> remove_hidden_without_blocks(Context& context, const Permit& permit, const HolderSurvey& survey,
                                     RecoveryReport& report) {
  const std::set<HolderId> answered(survey.answered.begin(), survey.answered.end());
  bool has_more = !context.catalog.directory().hidden.empty();
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    has_more = false;
    const auto is_heard = [&](HolderId id) {
      return answered.contains(id) || is_written_off(directory, id) || context.roster.find(id)->released;
    };
    if (!std::ranges::all_of(holders_to_ask(directory), is_heard)) return;
    for (const auto& [id, deletion] : directory.hidden) {
      if (!directory.find(id) || !survey.datasets.contains(id) || !survey.datasets.at(id).timesteps.empty()) continue;
      permit.require();
      has_more = true;
      note_deleted(own_name(*directory.find(id)), report);
      return plan_hidden_leaving(directory, id, txn);
    }
  };
  while (has_more) co_await context.catalog.edit(plan);
}

}  // namespace

bool has_forgotten_deletion(const Directory& directory, DatasetId id, const HolderSurvey::OfDataset& found) {
  return std::ranges::any_of(found.deleted,
                             [&](const auto& note) { return is_forgotten(directory, deletion_of(id, note.second)); });
}

// Old images of the catalog can bring back the very epoch of a deletion that was overruled or forgotten since.
bool stays_deleted(const Directory& directory, DatasetId id, const HolderSurvey::OfDataset& found) {
  const auto deletion = directory.deleted.find(id);
  if (deletion == directory.deleted.end()) return false;
  const auto is_later = [&](uint64_t generation) { return may_predate(directory, deletion->second, generation); };
  const bool is_final = is_deleted_for_good(directory, id) && !found.overruled.contains(deletion->second.id()) &&
                        std::ranges::none_of(found.generations, is_later);
  return is_final || found.timesteps.empty() || found.described.empty();
}

Async<> hide_deleted(Context& context, Revocations& revocations, const Permit& permit, const HolderSurvey& survey,
                     RecoveryReport& report) {
  for (const auto& [id, found] : survey.datasets) {
    const std::optional<record::Deletion> deletion = forgotten_deletion(context, id, found);
    const DatasetPtr dataset = deletion ? context.catalog.directory().find(id) : nullptr;
    if (!dataset) continue;
    const Revocations::Plan plan = [&](const Directory& directory, Txn& txn) {
      permit.require();
      if (is_forgotten(directory, *deletion) && !is_sealed(directory, *dataset)) plan_sign(directory, txn);
      return plan_hiding(directory, *deletion, txn);
    };
    note_deleted(dataset->description.name, report);
    co_await revocations.withdraw(subject_of_dataset(dataset->description.name), plan);
  }
  const Directory& directory = context.catalog.directory();
  std::set<std::string> unheard_groups;
  for (const std::string& name : missed_holders(directory, report).names)
    unheard_groups.insert(directory.holders.at(name).group());
  if (unheard_groups.size() < kCopies || verdict_on_answers(context, survey, report).knows_deletions)
    context.note_deletions_heard();
}

Async<> recover_deletions(Context& context, const Permit& permit, const HolderSurvey& survey, RecoveryReport& report) {
  const auto is_news = [&](const auto& entry) {
    return has_forgotten_deletion(context.catalog.directory(), entry.first, entry.second);
  };
  if (std::ranges::any_of(survey.datasets, is_news))
    co_await record_deletions_of_absent_datasets(context, permit, survey);
  co_await remove_hidden_without_blocks(context, permit, survey, report);
}

}  // namespace dlvr
