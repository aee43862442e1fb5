#include "gateway/recovery/forgotten_blocks.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "gateway/recovery/missing_holders.h"
#include "gateway/recovery/recover_blocks.h"
#include "gateway/recovery/recover_datasets.h"

namespace dlvr {

namespace {

constexpr Duration kUploadPatience = std::chrono::seconds(20), kReceiptsTimeout = std::chrono::seconds(30);

bool is_in_doubt(const Directory& directory, DatasetId id) {
  const Revision doubt = std::max(directory.unsure_revision, directory.forgetful_revision);
  const DatasetPtr dataset = directory.find(id);
  return doubt != 0 && dataset && dataset->created <= doubt;
}

Async<bool> is_on_record(Context& context, BlockKey key) {
  const DatasetPtr dataset = context.catalog.directory().find(key.of.dataset);
  if (!dataset || key.of.timestep >= dataset->description.timesteps) co_return !dataset;
  const BlockTable block_table = co_await context.block_table(dataset, key.of.timestep);
  co_return key.block < block_table.replicas().size() && is_saved(block_table.replicas()[key.block]);
}

Async<bool> doubt_if_unrecorded(Context& context, BlockKey receipt) {
  if (const bool is_known = co_await is_on_record(context, receipt); is_known) co_return false;
  co_await context.catalog.catch_up();
  if (const bool is_known = co_await is_on_record(context, receipt); is_known) co_return false;
  const std::function doubt = [dataset = receipt.of.dataset](const Directory& directory, Txn& txn) {
    if (!directory.find(dataset) || is_in_doubt(directory, dataset)) return;
    spdlog::warn("a holder has the receipt of a block that the catalog has forgotten");
    txn.puts.push_back({keys::kUnsure});
  };
  co_await context.catalog.edit(doubt);
  co_return true;
}

}  // namespace

size_t fewest_groups_to_recover(const Directory& directory) { return directory.forgetful_revision != 0 ? 1 : kCopies; }

Async<bool> doubt_if_forgotten(Context& context, HolderId holder, TimestepKey timestep) {
  wire::ReadReceipts question;
  *question.mutable_of() = to_wire(timestep);
  const auto kept = co_await context.roster.fetch<wire::ReceiptsKept>(holder, question, kReceiptsTimeout);
  const DatasetPtr dataset = context.catalog.directory().find(timestep.dataset);
  if (!dataset) co_return false;
  const BlockTable block_table = context.catalog.replica().block_table(*dataset, timestep.timestep);
  for (const BlockKey& receipt : from_wire(kept.message.blocks())) {
    if (receipt.block >= block_table.replicas().size() || is_saved(block_table.replicas()[receipt.block])) continue;
    if (const bool is_forgotten = co_await doubt_if_unrecorded(context, receipt); is_forgotten) co_return true;
  }
  co_return false;
}

// A catalog that goes back loses its newest records first, so each holder's newest receipt is enough. Recovering that
// block sets keys::kForgetful.
Async<> ForgottenBlocks::compare_with_receipts(DatasetId dataset) {
  const auto is_known_to_have_forgotten = [&] {
    const DatasetPtr entry = context_.catalog.directory().find(dataset);
    return !entry || entry->created <= context_.catalog.directory().forgetful_revision;
  };
  if (is_known_to_have_forgotten()) co_return;
  std::set<BlockKey> newest = co_await context_.notes.newest_saved(dataset);
  for (const BlockKey& key : newest) {
    if (compared_[dataset].contains(key)) continue;
    if (const bool is_forgotten = co_await doubt_if_unrecorded(context_, key); !is_forgotten) continue;
    const DatasetPtr entry = context_.catalog.directory().find(dataset);
    if (entry && key.of.timestep < entry->description.timesteps) co_await recover_timestep(entry, key.of.timestep);
    if (is_known_to_have_forgotten()) break;
  }
  compared_[dataset] = std::move(newest);
}

bool ForgottenBlocks::is_recovered(const TimestepKey& key) {
  const Directory& directory = context_.catalog.directory();
  const Doubt doubt{directory.unsure_revision, directory.forgetful_revision, directory.unheard_revision};
  if (std::exchange(doubt_, doubt) != doubt) searched_.clear();
  const auto is_down = [this](HolderId holder) { return context_.roster.find(holder)->has_failed(); };
  if (!is_in_doubt(directory, key.dataset) && std::ranges::all_of(unheard_holders(directory, key.dataset), is_down))
    return true;
  const BlockTable* block_table = context_.catalog.replica().find(key);
  if (block_table != nullptr && block_table->is_complete()) return true;
  const auto is_draining = [this](HolderId holder) { return context_.roster.find(holder)->draining; };
  return searched_.contains(key) && std::ranges::all_of(searched_.at(key).down, is_down) &&
         std::ranges::none_of(searched_.at(key).put_off_for, is_draining);
}

void ForgottenBlocks::require_all_heard(const TimestepKey& key) {
  const auto search = searched_.find(key);
  std::set<std::string> names;
  bool is_any_up = false;
  for (const HolderId holder : unheard_holders(context_.catalog.directory(), key.dataset)) {
    const Roster::Member& member = *context_.roster.find(holder);
    if (member.draining || (search != searched_.end() && !search->second.missed.contains(holder))) continue;
    names.insert(member.link->name);
    if (!member.has_failed()) is_any_up = true;
  }
  if (names.empty()) return;
  if (is_any_up) searched_.erase(key);
  throw Fault(FaultKind::unavailable, "too_few_holders",
              fmt::format("the catalog may have forgotten this block, and holders that may have it do not answer ({}). "
                          "Start them, or `dlvr drain --no-wait` those that are gone for good",
                          fmt::join(names, ", ")));
}

Async<> ForgottenBlocks::recover_timestep(DatasetPtr dataset, uint32_t timestep) {
  const std::function search = [this, dataset, timestep](size_t) { return recover_once(dataset, timestep); };
  const Hedging once{1, {}, Clock::now() + kUploadPatience};
  try {
    while (!is_recovered({dataset->id, timestep})) co_await first_success(once, search);
  } catch (const Fault& fault) {
    if (fault.reason != "timeout") throw;
    throw Fault(FaultKind::unavailable, "catalog_busy",
                "the catalog may have forgotten blocks of this timestep, and the holders are still being searched");
  }
}

Async<> ForgottenBlocks::recover(DatasetPtr dataset, uint32_t timestep, std::vector<BlockId> blocks) {
  std::vector<DatasetId> witnesses{dataset->id};
  if (const Directory& directory = context_.catalog.directory(); dataset->created <= directory.unsure_revision) {
    for (const auto& [name, other] : directory.datasets) witnesses.push_back(other->id);
  }
  for (const DatasetId witness : witnesses) {
    if (dataset->created <= context_.catalog.directory().forgetful_revision) break;
    co_await compare_with_receipts(witness);
  }
  co_await recover_timestep(dataset, timestep);
  const TimestepKey key{dataset->id, timestep};
  if (unheard_holders(context_.catalog.directory(), key.dataset).empty()) co_return;
  const BlockTable block_table = co_await context_.block_table(dataset, timestep);
  const auto is_known = [&](BlockId block) { return is_saved(block_table.replicas()[block]); };
  if (!std::ranges::all_of(blocks, is_known)) require_all_heard(key);
}

Async<bool> ForgottenBlocks::recover_once(DatasetPtr dataset, uint32_t timestep) {
  const std::function search = [&] { return search_holders(dataset, timestep); };
  const TimestepKey key{dataset->id, timestep};
  co_await searching_.run_or_join(key, search);
  co_return true;
}

Async<> ForgottenBlocks::search_holders(DatasetPtr dataset, uint32_t timestep) {
  const TimestepKey key{dataset->id, timestep};
  const Doubt doubt = doubt_;
  const size_t fewest_groups = fewest_groups_to_recover(context_.catalog.directory());
  const Permit permit = Permit::of_cluster();
  co_await record_forgotten_holders(context_, permit);
  Search search;
  for (const auto& [id, member] : context_.roster.members()) {
    if (member.has_failed()) search.down.push_back(id);
  }

  RecoveryReport report;
  HolderSurvey survey = co_await survey_holders(context_, report, key);
  std::erase_if(survey.datasets, [&](const auto& entry) { return entry.first != key.dataset; });
  HolderSurvey::OfDataset& found = survey.datasets[key.dataset];
  std::erase_if(found.timesteps, [&](const auto& entry) { return entry.first != timestep; });
  if (fewest_groups < kCopies) require_few_absent(context_, report);
  co_await leave_out_other_times(context_, key.dataset, found, report);
  const size_t disputed = co_await recover_blocks(context_, permit, survey, fewest_groups, report);
  if (report.blocks > 0) {
    spdlog::warn("an upload has had {} forgotten blocks of {} put back on record", report.blocks,
                 dataset->description.name);
    co_await ask_for_audits(context_.catalog);
  }
  if (disputed > 0 && fewest_groups < kCopies) {
    throw Fault(FaultKind::conflict, "not_recovered",
                "holders have different contents for a block that the catalog may have forgotten: run `dlvr recover`");
  }

  for (const std::string& name : report.absent_holders) {
    const HolderId holder = context_.catalog.directory().holders.at(name).id();
    search.missed.insert(holder);
    if (report.blocks_put_off > 0 && !context_.roster.find(holder)->draining) search.put_off_for.push_back(holder);
    if (context_.roster.find(holder)->has_failed()) search.down.push_back(holder);
  }
  if (doubt == doubt_) searched_[key] = std::move(search);
}

}  // namespace dlvr
