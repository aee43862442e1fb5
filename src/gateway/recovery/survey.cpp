#include "gateway/recovery/survey.h"

#include <fmt/ranges.h>

#include "common/net/parallel.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "gateway/cluster/stand_in_name.h"
#include "gateway/recovery/recover_deletions.h"

namespace dlvr {
namespace {

constexpr size_t kHoldersAtOnce = 64, kHoldersNamed = 6;
constexpr Duration kCallTimeout = std::chrono::seconds(60);

}  // namespace

Async<> survey_holder(Roster& roster, HolderId holder, HolderSurvey& survey) {
  const wire::KeepDatasetNotes no_notes;
  const wire::SetAside no_marks;
  const wire::TakeInventory totals_only;
  const wire::Inventory inventory = co_await roster.take_inventory(holder, totals_only);
  const auto noted = co_await roster.call<wire::NotedDatasets>(holder, no_notes, Lane::control, kCallTimeout);
  const auto marked = co_await roster.call<wire::CopiesSetAside>(holder, no_marks, Lane::control, kCallTimeout);
  std::set<BlockKey> refused;
  for (const BlockKey& key : from_wire(marked.message.refused())) refused.insert(key);
  for (const BlockKey& key : from_wire(marked.message.superseded()))
    (refused.contains(key) ? survey.refused : survey.superseded).insert(key);
  for (const BlockKey& key : from_wire(marked.message.withdrawn())) survey.withdrawn.emplace(holder, key);
  const NotedDatasets notes = NotedDatasets::of(noted.message);
  for (const auto& [dataset, deletion] : notes.deletions) survey.datasets[dataset].deleted[holder] = deletion;
  for (const auto& [dataset, ids] : notes.overruled) survey.datasets[dataset].overruled.insert(ids.begin(), ids.end());
  for (const auto& [dataset, note] : notes.described) {
    survey.datasets[dataset].generations.insert(note.generation);
    if (!is_guessed(dataset, note.name_checksum))
      survey.datasets[dataset].described[{note.growth, note.times_digest}].push_back(holder);
  }
  if (notes.has_gaps || !notes.unreadable.empty()) survey.with_gaps.insert(holder);
  if (notes.is_refilling) survey.refilling.insert(holder);
  for (const DatasetId dataset : notes.unreadable) survey.unreadable_notes.emplace(holder, dataset);
  for (const wire::TimestepDigest& digest : inventory.digests()) {
    survey.datasets[digest.of().dataset()].timesteps[digest.of().timestep()].push_back(holder);
    if (digest.tree() != 0) survey.cut_from[{from_wire(digest.of()), holder}] = digest.tree();
  }
  for (const wire::TreeKey& tree : inventory.trees()) survey.trees[from_wire(tree)].push_back(holder);
  survey.answered.push_back(holder);
}

std::vector<HolderId> holders_to_ask(const Directory& directory) {
  std::vector<HolderId> holders;
  for (const auto& [name, record] : directory.holders) {
    if (!record.revoked()) holders.push_back(record.id());
  }
  return holders;
}

Async<> ask_each(const Context& context, std::span<const HolderId> holders, size_t at_once,
                 const std::function<Async<>(HolderId)>& ask, RecoveryReport& report) {
  const std::function ask_one = [&](size_t i) -> Async<> {
    try {
      co_await ask(holders[i]);
    } catch (const Fault&) {
      note_absent(context, holders[i], report);
    }
  };
  co_await for_each_index(holders.size(), at_once, ask_one);
}

Async<HolderSurvey> survey_holders(Context& context, RecoveryReport& report) {
  const std::vector<HolderId> holders = holders_to_ask(context.catalog.directory());
  HolderSurvey survey{.generation = context.catalog.directory().generation};
  const std::function ask = [&](HolderId holder) { return survey_holder(context.roster, holder, survey); };
  co_await ask_each(context, holders, kHoldersAtOnce, ask, report);
  report.holders += survey.answered.size();
  co_return survey;
}

Async<std::set<BlockKey>> read_receipts(Roster& roster, HolderId holder, TimestepKey timestep) {
  wire::ReadReceipts question;
  *question.mutable_of() = to_wire(timestep);
  const auto kept = co_await roster.fetch<wire::ReceiptsKept>(holder, question, kCallTimeout);
  const std::vector<BlockKey> keys = from_wire(kept.message.blocks());
  co_return std::set<BlockKey>(keys.begin(), keys.end());
}

bool has_newer_datasets(const Directory& directory, const HolderSurvey& survey) {
  std::map<DatasetId, Growth> on_record;
  for (const auto& [name, dataset] : directory.datasets) on_record[dataset->id] = growth_of(*dataset);
  return std::ranges::any_of(survey.datasets, [&](const auto& entry) {
    const auto& [id, found] = entry;
    if (!on_record.contains(id)) return !stays_deleted(directory, id, found);
    const auto is_ahead = [&](const auto& note) {
      // Not by its fills, since 0.4.0 counted a repeated one twice.
      return Growth{note.first.growth.timesteps, note.first.growth.edits}.is_ahead_of(on_record.at(entry.first));
    };
    return has_forgotten_deletion(directory, id, found) || std::ranges::any_of(found.described, is_ahead);
  });
}

std::vector<TimestepKey> open_timesteps(const Replica& replica, const HolderSurvey& survey) {
  std::vector<TimestepKey> open;
  for (const auto& [name, dataset] : replica.directory().datasets) {
    if (!survey.datasets.contains(dataset->id)) continue;
    for (const auto& [timestep, holders] : survey.datasets.at(dataset->id).timesteps) {
      const BlockTable* block_table = replica.find({dataset->id, timestep});
      if (timestep < dataset->description.timesteps && (block_table == nullptr || !block_table->is_complete()))
        open.emplace_back(dataset->id, timestep);
    }
  }
  return open;
}

std::string names_of(const Roster& roster, std::span<const HolderId> holders) {
  std::set<std::string> names;
  for (const HolderId holder : holders.first(std::min(holders.size(), kHoldersNamed)))
    names.insert(roster.find(holder)->link->name);
  return fmt::format("{}{}", fmt::join(names, ", "), holders.size() > kHoldersNamed ? ", ..." : "");
}

bool is_absent(const Context& context, HolderId holder, const RecoveryReport& report) {
  return std::ranges::count(report.absent_holders, context.roster.find(holder)->link->name) > 0;
}

void note_absent(const Context& context, HolderId holder, RecoveryReport& report) {
  if (!is_absent(context, holder, report)) report.absent_holders.push_back(context.roster.find(holder)->link->name);
}

}  // namespace dlvr
