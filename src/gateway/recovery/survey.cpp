#include "gateway/recovery/survey.h"

#include "common/net/parallel.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"

namespace dlvr {
namespace {

constexpr size_t kHoldersAtOnce = 64;
constexpr Duration kCallTimeout = std::chrono::seconds(60);

Async<> ask(Roster& roster, HolderId holder, std::optional<TimestepKey> only, HolderSurvey& survey) {
  const wire::KeepDatasetNotes no_notes;
  const wire::SetAside no_marks;
  const wire::TakeInventory totals_only;
  const wire::Inventory inventory = co_await roster.take_inventory(holder, totals_only);
  const auto is_wanted = [&](const wire::TimestepDigest& digest) { return from_wire(digest.of()) == only; };
  if (only && std::ranges::none_of(inventory.digests(), is_wanted)) co_return;
  const auto noted = co_await roster.call<wire::NotedDatasets>(holder, no_notes, Lane::control, kCallTimeout);
  const auto marked = co_await roster.call<wire::CopiesSetAside>(holder, no_marks, Lane::control, kCallTimeout);
  for (const BlockKey& key : from_wire(marked.message.superseded())) survey.superseded.insert(key);
  const std::set<DatasetId> deleted(noted.message.deleted().begin(), noted.message.deleted().end());
  for (const DatasetId dataset : deleted) survey.datasets[dataset].deleted.push_back(holder);
  for (const auto& [dataset, version] : noted.message.described()) {
    const auto& digests = noted.message.times_digests();
    const uint32_t fills = noted.message.fills().contains(dataset) ? noted.message.fills().at(dataset) : 0;
    survey.datasets[dataset].described[{version, fills, digests.contains(dataset) ? digests.at(dataset) : 0}].push_back(
        holder);
  }
  for (const wire::TimestepDigest& digest : inventory.digests()) {
    survey.datasets[digest.of().dataset()].timesteps[digest.of().timestep()].push_back(holder);
  }
}

}  // namespace

std::vector<HolderId> holders_to_ask(const Directory& directory) {
  std::vector<HolderId> holders;
  for (const auto& [name, record] : directory.holders) {
    if (!record.revoked()) holders.push_back(record.id());
  }
  return holders;
}

Async<HolderSurvey> survey_holders(Context& context, RecoveryReport& report, std::optional<TimestepKey> only) {
  const std::vector<HolderId> holders = holders_to_ask(context.catalog.directory());
  HolderSurvey survey;
  const std::function ask_one = [&](size_t i) -> Async<> {
    try {
      co_await ask(context.roster, holders[i], only, survey);
      ++report.holders;
    } catch (const Fault&) {
      note_absent(context, holders[i], report);
    }
  };
  co_await for_each_index(holders.size(), kHoldersAtOnce, ask_one);
  co_return survey;
}

void note_absent(const Context& context, HolderId holder, RecoveryReport& report) {
  const std::string& name = context.roster.find(holder)->link->name;
  if (std::ranges::count(report.absent_holders, name) == 0) report.absent_holders.push_back(name);
}

}  // namespace dlvr
