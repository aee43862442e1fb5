#include "gateway/recovery/rivals.h"

#include <spdlog/spdlog.h>

#include "catalog/records/deletions.h"
#include "catalog/records/recovering.h"
#include "common/protocol/convert.h"
#include "gateway/recovery/descriptions.h"

namespace dlvr {
namespace {

constexpr size_t kHoldersAtOnce = 64;

using Digests = std::map<TimestepKey, std::vector<uint64_t>>;  // By holder.

// A block counts only while a holder of the recorded content has answered, or the other would win unopposed.
Async<> add_rival_contents(Context& context, HolderId holder, const HolderSurvey& survey, const Digests& recorded,
                           std::set<DatasetId>& datasets) {
  const wire::TakeInventory totals_only;
  const wire::Inventory totals = co_await context.roster.take_inventory(holder, totals_only);
  const auto has_answered = [&](HolderId home) { return std::ranges::count(survey.answered, home) > 0; };
  for (const wire::TimestepDigest& digest : totals.digests()) {
    const TimestepKey timestep = from_wire(digest.of());
    if (!recorded.contains(timestep) || recorded.at(timestep).at(holder) == digest.digest()) continue;
    const std::set<BlockKey> receipts = co_await read_receipts(context.roster, holder, timestep);
    const BlockTable* table = context.catalog.replica().find(timestep);
    const auto is_rival = [&](const BlockKey& key) {
      return key.of == timestep && standing_of(table, holder, key) == CopyStanding::other_content &&
             std::ranges::any_of(table->replicas()[key.block], has_answered);
    };
    if (std::ranges::any_of(receipts, is_rival)) datasets.insert(timestep.dataset);
  }
}

Async<std::set<DatasetId>> find_rivals(Context& context, const HolderSurvey& survey,
                                       const std::vector<HolderId>& heeded, RecoveryReport& report) {
  co_await context.catalog.load_all();
  const std::vector<BlockTable> tables = context.catalog.replica().all_block_tables();
  const auto sum = [&tables, holders = context.catalog.directory().holders.size()] {
    Digests digests;
    for (const BlockTable& table : tables) digests[table.key()] = recorded_digests(table, holders);
    return digests;
  };
  const Digests recorded = co_await run_on(context.workers, sum);
  std::set<DatasetId> datasets;
  const std::function ask = [&](HolderId holder) {
    return add_rival_contents(context, holder, survey, recorded, datasets);
  };
  co_await ask_each(context, heeded, kHoldersAtOnce, ask, report);
  for (const auto& [id, found] : survey.datasets) {
    const bool is_rivalled = co_await has_rival_times(context, id, survey, heeded);
    if (is_rivalled) datasets.insert(id);
  }
  co_return datasets;
}

}  // namespace

Async<> question_record(Context& context, const Permit& permit, const HolderSurvey& survey,
                        std::set<DatasetId>& questioned, RecoveryReport& report) {
  const Directory& now = context.catalog.directory();
  std::vector<HolderId> heeded = survey.answered;
  std::erase_if(heeded, [&](HolderId id) { return !was_written_off(now, id) && (!now.is_lost || is_listed(now, id)); });
  if (heeded.empty() || !now.recovering) co_return;
  const std::set<DatasetId> rivalled = co_await find_rivals(context, survey, heeded, report);
  for (const DatasetId id : rivalled) {
    if (questioned.contains(id) || !survey.datasets.contains(id) || survey.datasets.at(id).described.empty()) continue;
    const std::function plan = [&](const Directory& directory, Txn& txn) {
      permit.require();
      const DatasetPtr dataset = directory.find(id);
      if (!dataset || directory.hidden.contains(id)) return;
      spdlog::warn("holders have receipts that contradict the record of {}", dataset->description.name);
      plan_forgetting(*dataset, txn);
      plan_closing(directory, txn);
    };
    co_await context.catalog.edit(plan);
    questioned.insert(id);
  }
}

}  // namespace dlvr
