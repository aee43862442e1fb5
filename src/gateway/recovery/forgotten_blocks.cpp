#include "gateway/recovery/forgotten_blocks.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "common/net/parallel.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "gateway/recovery/missing_holders.h"
#include "gateway/recovery/recover_blocks.h"
#include "gateway/recovery/recover_datasets.h"

namespace dlvr {

namespace {

constexpr Duration kUploadPatience = std::chrono::seconds(20), kReceiptsTimeout = std::chrono::seconds(30);
constexpr Duration kReceiptsPatience = std::chrono::seconds(10);  // Of an upload, which needs only three holders.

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

bool has_timestep(const Directory& directory, const TimestepKey& key) {
  const DatasetPtr dataset = directory.find(key.dataset);
  return dataset && key.timestep < dataset->description.timesteps;
}

// Gives those that the replica does not show.
Async<std::vector<BlockKey>> read_receipts(Context& context, HolderId holder, TimestepKey timestep, Duration patience) {
  wire::ReadReceipts question;
  *question.mutable_of() = to_wire(timestep);
  const auto kept = co_await context.roster.fetch<wire::ReceiptsKept>(holder, question, patience);
  const DatasetPtr dataset = context.catalog.directory().find(timestep.dataset);
  std::vector<BlockKey> receipts;
  if (!dataset) co_return receipts;
  const BlockTable block_table = context.catalog.replica().block_table(*dataset, timestep.timestep);
  for (const BlockKey& receipt : from_wire(kept.message.blocks())) {
    if (receipt.block < block_table.replicas().size() && !is_saved(block_table.replicas()[receipt.block]))
      receipts.push_back(receipt);
  }
  co_return receipts;
}

Async<bool> doubt_if_any_unrecorded(Context& context, std::vector<BlockKey> receipts) {
  for (const BlockKey& receipt : receipts) {
    if (const bool is_forgotten = co_await doubt_if_unrecorded(context, receipt); is_forgotten) co_return true;
  }
  co_return false;
}

}  // namespace

size_t fewest_groups_to_recover(const Directory& directory) { return directory.forgetful_revision != 0 ? 1 : kCopies; }

Async<bool> doubt_if_forgotten(Context& context, HolderId holder, TimestepKey timestep) {
  std::vector<BlockKey> receipts = co_await read_receipts(context, holder, timestep, kReceiptsTimeout);
  co_return co_await doubt_if_any_unrecorded(context, std::move(receipts));
}

ForgottenBlocks::ForgottenBlocks(Context& context) : context_(context) {
  context.node.fleet().on_connect([this](const FleetMember& member) { read_.erase(member.id); });
}

// A catalog that goes back loses its newest records first, so each holder's newest receipts show whether it has.
// Recovering such a block sets keys::kForgetful.
Async<> ForgottenBlocks::compare_with_newest_receipts(DatasetPtr dataset) {
  const auto is_known_to_have_forgotten = [this](const DatasetPtr& entry) {
    return entry && entry->created <= context_.catalog.directory().forgetful_revision;
  };
  if (is_known_to_have_forgotten(dataset)) co_return;
  const std::set<BlockKey> receipts = co_await context_.notes.unmatched_receipts();
  for (const BlockKey& key : receipts) {
    if (is_known_to_have_forgotten(dataset)) break;
    if (compared_.contains(key) || is_known_to_have_forgotten(context_.catalog.directory().find(key.of.dataset)))
      continue;
    const bool is_forgotten = co_await doubt_if_unrecorded(context_, key);
    const std::function mark = [&](const Directory& directory, Txn& txn) {
      if (directory.forgetful_revision != 0 || directory.deleted.contains(key.of.dataset)) return;
      if (!has_timestep(directory, key.of)) txn.puts.push_back({keys::kForgetful});
    };
    if (!has_timestep(context_.catalog.directory(), key.of)) {
      co_await context_.catalog.edit(mark);
    } else if (is_forgotten) {
      co_await recover_timestep(context_.catalog.directory().find(key.of.dataset), key.of.timestep);
    } else {
      continue;
    }
    compared_.insert(key);
  }
}

// Once blocks have been put back on record, the newest receipts hide the older ones. And a holder may be back with
// another disk than a search has seen.
std::vector<HolderId> ForgottenBlocks::unread_holders(const DatasetEntry& dataset, uint32_t timestep) {
  const Directory& directory = context_.catalog.directory();
  if (dataset.created > directory.recovered_revision && !is_in_doubt(directory, dataset.id)) return {};
  const TimestepKey key{dataset.id, timestep};
  const BlockTable* block_table = context_.catalog.replica().find(key);
  if (block_table != nullptr && block_table->is_complete()) return {};
  std::vector<HolderId> holders;
  for (const auto& [id, member] : context_.roster.members()) {
    if (!member.has_failed() && !read_[id].contains(key)) holders.push_back(id);
  }
  return holders;
}

Async<> ForgottenBlocks::compare_with_all_receipts(DatasetPtr dataset, uint32_t timestep) {
  const TimestepKey key{dataset->id, timestep};
  const std::vector<HolderId> holders = unread_holders(*dataset, timestep);
  std::vector<BlockKey> receipts;
  std::map<HolderId, ConnectionPtr> asked_on;
  const std::function read = [&](size_t i) -> Async<> {
    const Roster::Member& member = *context_.roster.find(holders[i]);
    asked_on[holders[i]] = member.link->connection;
    try {
      const std::vector<BlockKey> more = co_await read_receipts(context_, holders[i], key, kReceiptsPatience);
      receipts.insert(receipts.end(), more.begin(), more.end());
    } catch (const Fault& fault) {
      spdlog::debug("reading a holder's receipts: {}", fault.what());
      if (member.has_failed()) asked_on.erase(holders[i]);  // After a stall it is back on the same connection.
    }
  };
  co_await for_each_index(holders.size(), holders.size(), read);
  const bool is_forgotten = co_await doubt_if_any_unrecorded(context_, std::move(receipts));
  if (is_forgotten) searched_.erase(key);
  for (const auto& [holder, connection] : asked_on) {
    if (context_.roster.find(holder)->link->connection == connection) read_[holder].insert(key);
  }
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
  const auto is_let_go = [this](HolderId holder) { return context_.roster.find(holder)->released; };
  return searched_.contains(key) && std::ranges::all_of(searched_.at(key).down, is_down) &&
         std::ranges::none_of(searched_.at(key).put_off_for, is_let_go);
}

void ForgottenBlocks::require_all_heard(const TimestepKey& key) {
  const auto search = searched_.find(key);
  std::set<std::string> names;
  bool is_any_up = false;
  for (const HolderId holder : unheard_holders(context_.catalog.directory(), key.dataset)) {
    const Roster::Member& member = *context_.roster.find(holder);
    if (member.released || (search != searched_.end() && !search->second.missed.contains(holder))) continue;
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
  const TimestepKey key{dataset->id, timestep};
  co_await compare_with_newest_receipts(dataset);
  const std::function compare = [&] { return compare_with_all_receipts(dataset, timestep); };
  while (!unread_holders(*dataset, timestep).empty()) co_await reading_.run_or_join(key, compare);
  co_await recover_timestep(dataset, timestep);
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
    if (report.blocks_put_off > 0 && !context_.roster.find(holder)->released) search.put_off_for.push_back(holder);
    if (context_.roster.find(holder)->has_failed()) search.down.push_back(holder);
  }
  if (doubt == doubt_) searched_[key] = std::move(search);
}

}  // namespace dlvr
