#include "gateway/repair/audit.h"

#include <spdlog/spdlog.h>

#include "catalog/records/deletions.h"
#include "catalog/records/keys.h"
#include "common/net/parallel.h"
#include "common/net/time_slice.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "gateway/cluster/tree_notes.h"
#include "gateway/repair/homes.h"

namespace dlvr {
namespace {

constexpr size_t kHoldersAtOnce = 64;
constexpr Duration kFenceTimeout = std::chrono::seconds(20);
constexpr Duration kDropTimeout = std::chrono::seconds(30);
// For one holder's spare copies. The rest wait for its next audit.
constexpr Duration kReadBackTime = std::chrono::seconds(20);

using Digests = std::map<TimestepKey, std::vector<uint64_t>>;  // By holder.

Async<Audit> list_mismatches(Context& context, HolderId holder, const Digests& recorded) {
  wire::TakeInventory request;
  const wire::Inventory totals = co_await context.roster.take_inventory(holder, request);
  co_await give_lacking_trees(context, holder, totals);
  const Directory& directory = context.catalog.directory();
  Audit audit{.run = HolderRun::of(totals)};
  std::map<TimestepKey, uint64_t> differences;
  for (const auto& [key, digests] : recorded) differences[key] = digests.at(holder);
  std::set<TimestepKey> held;
  for (const wire::TimestepDigest& digest : totals.digests()) {
    differences[from_wire(digest.of())] -= digest.digest();
    held.insert(from_wire(digest.of()));
    const DatasetId dataset = digest.of().dataset();
    if (!directory.find(dataset) && !directory.deleted.contains(dataset)) audit.of_unknown_datasets += digest.count();
  }
  for (const auto& [dataset, bytes] : totals.dataset_bytes()) {
    // Until this gateway has checked, the catalog may be a restored one that has yet to begin its epoch.
    if (context.has_reminded_catalog && is_deleted_for_good(directory, dataset)) audit.deleted.insert(dataset);
  }
  for (const auto& [key, difference] : differences) {
    if (difference == 0) continue;
    // A dataset that the catalog has never heard of is left alone: the catalog may be the one that is out of date.
    if (!directory.find(key.dataset)) continue;
    audit.listed[key];
    if (held.contains(key)) *request.add_list() = to_wire(key);
  }
  if (request.list().empty()) co_return audit;
  const wire::Inventory inventory = co_await context.roster.take_inventory(holder, request);
  audit.stamp = inventory.stamp();
  for (const wire::BlockSet& blocks : inventory.listed()) {
    if (!blocks.blocks().empty()) audit.listed[from_wire(blocks.of())] = from_wire(blocks);
  }
  co_return audit;
}

void compare(const BlockTable& block_table, HolderId holder, Audit& audit) {
  const auto listed = audit.listed.find(block_table.key());
  if (listed == audit.listed.end()) return;
  for (const BlockId block : blocks_lacking(block_table, holder, listed->second)) {
    audit.lost.push_back({block_table.key(), block, holder});
  }
  for (const BlockKey& key : listed->second) {
    if (standing_of(&block_table, holder, key) == CopyStanding::spare)
      audit.spare.push_back({key.of, key.block, holder});
  }
}

// Takes out the spare copies that the holder must keep, and gives them.
Async<std::vector<BlockKey>> take_needed(Context& context, HolderId holder, const BlockTable& block_table,
                                         std::vector<BlockKey>& spare, Time read_until) {
  const bool stays = !context.roster.find(holder)->draining;
  // A catalog that has forgotten may have yet to be told which of the homes were drained.
  if (!context.has_reminded_catalog || (stays && context.catalog.directory().is_lost))
    co_return std::exchange(spare, {});
  if (Clock::now() >= read_until) co_return std::exchange(spare, {});
  std::vector<BlockKey> needed;
  const auto keep = [&](const std::vector<BlockKey>& more) { needed.insert(needed.end(), more.begin(), more.end()); };
  keep(take_with_leaving_home(context.roster, holder, block_table, spare));
  keep(co_await take_unconfirmed(context, block_table, spare));
  keep(co_await take_unread(context, block_table, spare, read_until));
  co_return needed;
}

// Runs after the fence. Gives what to set aside.
Async<wire::SetAside> drop_from(Context& context, HolderId holder, Audit& audit) {
  co_await context.notes.spare_kept(holder, audit.deleted);
  wire::DropData drop;
  drop.mutable_datasets()->Add(audit.deleted.begin(), audit.deleted.end());
  wire::SetAside aside;
  // A recovery may have recorded an upload that was refused, while the holders of the saved one were away.
  aside.set_drop_expired(context.catalog.directory().recovered_revision == 0);
  std::vector<Copy> kept;
  const Time read_until = Clock::now() + kReadBackTime;
  TimeSlice slice;
  for (const auto& [timestep, listed] : audit.listed) {
    co_await slice.yield_if_spent();
    const Replica& replica = context.catalog.replica();
    const DatasetPtr dataset = replica.directory().find(timestep.dataset);
    if (!dataset || !replica.is_loaded(timestep.dataset)) {
      throw Fault(FaultKind::unavailable, "catalog_changed", "the catalog has changed meanwhile");
    }
    const BlockTable block_table = replica.block_table(*dataset, timestep.timestep);
    std::map<CopyStanding, std::vector<BlockKey>> sorted;
    for (const BlockKey& key : listed) sorted[standing_of(&block_table, holder, key)].push_back(key);
    const std::vector<BlockKey> needed =
        co_await take_needed(context, holder, block_table, sorted[CopyStanding::spare], read_until);
    const std::vector<BlockKey> doubtful =
        co_await take_unconfirmed(context, block_table, sorted[CopyStanding::other_content]);
    for (const BlockKey& key : needed) kept.push_back({key.of, key.block, holder});
    for (const BlockKey& key : sorted[CopyStanding::spare]) add_key(*drop.mutable_blocks(), key);
    for (const BlockKey& key : sorted[CopyStanding::other_content]) add_key(*aside.mutable_superseded(), key);
    for (const BlockKey& key : sorted[CopyStanding::unsaved]) add_key(*aside.mutable_unsaved(), key);
    for (const BlockKey& key : doubtful) add_key(*aside.mutable_unsaved(), key);
  }
  if (!drop.blocks().empty() || !drop.datasets().empty()) {
    if (!drop.blocks().empty()) *drop.mutable_unless_since() = audit.stamp;
    const auto reply = co_await context.roster.call<wire::Stored>(holder, drop, Lane::bulk, kDropTimeout);
    context.roster.note_room(holder, reply.message.room_bytes());
  }
  audit.spare = std::move(kept);
  co_return aside;
}

wire::SetAside take_back_saved(const Replica& replica, HolderId holder, const wire::CopiesSetAside& marked) {
  wire::SetAside request;
  for (const auto* sets : {&marked.unsaved(), &marked.superseded()}) {
    for (const BlockKey& key : from_wire(*sets)) {
      const CopyStanding standing = standing_of(replica.find(key.of), holder, key);
      if (standing == CopyStanding::recorded || standing == CopyStanding::spare) {
        add_key(*request.mutable_take_back(), key);
      }
    }
  }
  return request;
}

Async<> sweep_holder(Context& context, HolderId holder, Audit& audit) {
  wire::SetAside request = co_await drop_from(context, holder, audit);
  do {
    const auto reply = co_await context.roster.call<wire::CopiesSetAside>(holder, request, Lane::bulk, kDropTimeout);
    audit.overdue = reply.message.overdue();
    request = take_back_saved(context.catalog.replica(), holder, reply.message);
  } while (!request.take_back().empty());
  audit.swept = true;
}

}  // namespace

Async<> raise_fence(Catalog& catalog, const std::vector<HolderId>& holders) {
  const Time deadline = Clock::now() + kFenceTimeout;
  for (int attempt = 0;; ++attempt) {
    record::Fence fence = catalog.directory().fence;
    fence.set_round(fence.round() + 1);
    for (const HolderId holder : holders) {
      if (holder >= fence.raised_in_size()) fence.mutable_raised_in()->Resize(holder + 1, 0);
      fence.set_raised_in(holder, fence.round());
    }
    Txn txn{.unchanged = {{keys::kFence, catalog.directory().fence_revision}},
            .puts = {{keys::kFence, fence.SerializeAsString()}}};
    const std::optional<Revision> raised = co_await catalog.commit(std::move(txn));
    if (raised) break;
    co_await back_off(attempt, deadline);
    co_await catalog.catch_up();
  }
  co_await catalog.load_all();
}

Async<std::map<HolderId, Audit>> audit_holders(Context& context, std::vector<HolderId> holders) {
  const std::vector<BlockTable> block_tables = context.catalog.replica().all_block_tables();
  const size_t holder_count = holders.empty() ? 0 : std::ranges::max(holders) + 1;
  const auto add_up = [&] {
    Digests digests;
    for (const BlockTable& block_table : block_tables)
      digests[block_table.key()] = recorded_digests(block_table, holder_count);
    return digests;
  };
  const Digests recorded = co_await run_on(context.workers, add_up);

  std::map<HolderId, Audit> audits;
  const std::function audit_one = [&](size_t i) -> Async<> {
    try {
      Audit audit = co_await list_mismatches(context, holders[i], recorded);
      const auto compare_all = [&] {
        for (const BlockTable& block_table : block_tables) compare(block_table, holders[i], audit);
      };
      if (!audit.listed.empty()) co_await run_on(context.workers, compare_all);
      audits[holders[i]] = std::move(audit);
    } catch (const Fault& fault) {
      spdlog::debug("checking a holder's disk: {}", fault.what());
    }
  };
  co_await for_each_index(holders.size(), kHoldersAtOnce, audit_one);
  co_return audits;
}

Async<> sweep(Context& context, std::map<HolderId, Audit>& audits) {
  std::vector<HolderId> holders, to_fence;
  TimeSlice slice;
  for (auto& [holder, audit] : audits) {
    co_await slice.yield_if_spent();
    std::erase_if(audit.listed, [](const auto& entry) { return entry.second.empty(); });
    holders.push_back(holder);
    if (!audit.listed.empty()) to_fence.push_back(holder);
  }
  if (!to_fence.empty()) co_await raise_fence(context.catalog, to_fence);
  const std::function sweep_one = [&](size_t i) -> Async<> {
    try {
      co_await sweep_holder(context, holders[i], audits.at(holders[i]));
    } catch (const Fault& fault) {
      spdlog::debug("clearing away surplus copies: {}", fault.what());
    }
  };
  co_await for_each_index(holders.size(), kHoldersAtOnce, sweep_one);
}

}  // namespace dlvr
