#include "keeper/audit.h"

#include <spdlog/spdlog.h>

#include "catalog/keys.h"
#include "net/parallel.h"
#include "protocol/convert.h"
#include "store/copy.h"

namespace dlvr {
namespace {

constexpr size_t kHoldersAtOnce = 64;
constexpr Duration kFenceTimeout = std::chrono::seconds(20);
constexpr Duration kDropTimeout = std::chrono::seconds(30);

using Digests = std::map<TimestepKey, std::map<HolderId, uint64_t>>;

// On return the replica has every block that was recorded before the fence.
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

Async<Audit> list_mismatches(Context& context, HolderId holder, const Digests& recorded) {
  wire::TakeInventory request;
  const wire::Inventory totals = co_await context.roster.take_inventory(holder, request);
  Audit audit;
  std::map<TimestepKey, uint64_t> differences;
  for (const auto& [key, digests] : recorded) differences[key] = digests.at(holder);
  std::set<TimestepKey> held;
  for (const wire::TimestepDigest& digest : totals.digests()) {
    differences[from_wire(digest.of())] -= digest.digest();
    held.insert(from_wire(digest.of()));
  }
  for (const auto& [key, difference] : differences) {
    if (difference == 0) continue;
    // A dataset that the catalog has never heard of is left alone: the catalog may be the one that is out of date.
    if (context.catalog.directory().was_deleted(key.dataset)) audit.deleted.insert(key.dataset);
    if (!context.catalog.directory().find(key.dataset)) continue;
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

void compare(const Ledger& ledger, HolderId holder, Audit& audit) {
  const auto listed = audit.listed.find(ledger.key());
  if (listed == audit.listed.end()) return;
  for (const BlockId block : blocks_lacking(ledger, holder, listed->second)) {
    audit.lost.push_back({ledger.key(), block, holder});
  }
  for (const BlockKey& key : listed->second) {
    if (standing_of(&ledger, holder, key) == CopyStanding::spare) audit.spare.push_back({key.of, key.block, holder});
  }
}

// Takes out those that one of their homes does not confirm, and gives them.
Async<std::vector<BlockKey>> take_unconfirmed(Context& context, Ledger ledger, std::vector<BlockKey>& spare) {
  std::map<HolderId, wire::BlockSet> by_home;
  for (const BlockKey& key : spare) {
    for (const HolderId home : ledger.homes()[key.block]) add_key(by_home[home], key);
  }
  const std::vector<std::pair<HolderId, wire::BlockSet>> questions(by_home.begin(), by_home.end());
  std::set<BlockId> lacking;
  const std::function ask = [&](size_t i) -> Async<> {
    lacking.merge(co_await context.roster.lacking(questions[i].first, ledger.geometry(), questions[i].second));
  };
  co_await for_each_index(questions.size(), kHoldersAtOnce, ask);
  const auto needed = std::ranges::partition(spare, [&](const BlockKey& key) { return !lacking.contains(key.block); });
  std::vector<BlockKey> unconfirmed(needed.begin(), needed.end());
  spare.erase(needed.begin(), needed.end());
  co_return unconfirmed;
}

void add_blocks(wire::DropData& drop, const std::vector<BlockKey>& blocks) {
  if (blocks.empty()) return;
  wire::BlockSet& set = *drop.add_blocks();
  for (const BlockKey& key : blocks) add_key(set, key);
}

// Runs after the fence.
Async<> drop_from(Context& context, HolderId holder, Audit& audit) {
  wire::DropData at_once, once_old;
  at_once.mutable_datasets()->Add(audit.deleted.begin(), audit.deleted.end());
  once_old.set_spare_recent_s(context.node.config().policy.orphan_age_s);
  std::vector<Copy> kept;
  for (const auto& [timestep, listed] : audit.listed) {
    const Replica& replica = context.catalog.replica();
    if (!replica.is_loaded(timestep.dataset) || !replica.directory().find(timestep.dataset)) co_return;
    const Ledger* ledger = replica.find(timestep);
    std::map<CopyStanding, std::vector<BlockKey>> sorted;
    for (const BlockKey& key : listed) sorted[standing_of(ledger, holder, key)].push_back(key);
    if (sorted.contains(CopyStanding::spare)) {
      const std::vector<BlockKey> needed = co_await take_unconfirmed(context, *ledger, sorted[CopyStanding::spare]);
      for (const BlockKey& key : needed) kept.push_back({key.of, key.block, holder});
    }
    add_blocks(at_once, sorted[CopyStanding::spare]);
    add_blocks(at_once, sorted[CopyStanding::other_content]);
    add_blocks(once_old, sorted[CopyStanding::unsaved]);
  }
  for (wire::DropData* drop : std::array{&at_once, &once_old}) {
    if (drop->blocks().empty() && drop->datasets().empty()) continue;
    if (!drop->blocks().empty()) *drop->mutable_unless_since() = audit.stamp;
    const auto reply = co_await context.roster.call<wire::Stored>(holder, *drop, Lane::bulk, kDropTimeout);
    context.roster.note_room(holder, reply.message.room_bytes());
  }
  audit.spare = std::move(kept);
  audit.swept = true;
}

}  // namespace

Async<std::map<HolderId, Audit>> audit_holders(Context& context, std::vector<HolderId> holders) {
  co_await raise_fence(context.catalog, holders);
  const std::vector<Ledger> ledgers = context.catalog.replica().all_ledgers();
  const auto add_up = [&] {
    Digests digests;
    for (const Ledger& ledger : ledgers) digests[ledger.key()] = recorded_digests(ledger, holders);
    return digests;
  };
  const Digests recorded = co_await run_on(context.workers, add_up);

  std::map<HolderId, Audit> audits;
  const std::function audit_one = [&](size_t i) -> Async<> {
    try {
      Audit audit = co_await list_mismatches(context, holders[i], recorded);
      const auto compare_all = [&] {
        for (const Ledger& ledger : ledgers) compare(ledger, holders[i], audit);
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

Async<> drop_surplus(Context& context, std::map<HolderId, Audit>& audits) {
  std::vector<HolderId> holders;
  for (auto& [holder, audit] : audits) {
    std::erase_if(audit.listed, [](const auto& entry) { return entry.second.empty(); });
    audit.swept = audit.listed.empty() && audit.deleted.empty();
    if (!audit.swept) holders.push_back(holder);
  }
  if (holders.empty()) co_return;
  co_await raise_fence(context.catalog, holders);
  const std::function drop = [&](size_t i) -> Async<> {
    try {
      co_await drop_from(context, holders[i], audits.at(holders[i]));
    } catch (const Fault& fault) {
      spdlog::debug("dropping surplus copies: {}", fault.what());
    }
  };
  co_await for_each_index(holders.size(), kHoldersAtOnce, drop);
}

}  // namespace dlvr
