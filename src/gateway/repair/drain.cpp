#include "gateway/repair/drain.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "catalog/records/deletions.h"
#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/base/hash.h"
#include "common/net/parallel.h"
#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/protocol/evidence.pb.h"
#include "gateway/access/retiring.h"
#include "gateway/access/roll_call.h"
#include "gateway/blocks/reading_back.h"
#include "gateway/cluster/noted_times.h"
#include "gateway/cluster/status.h"
#include "gateway/repair/audit.h"
#include "gateway/repair/copy_order.h"
#include "gateway/repair/homes.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWorkTime = 5s;
constexpr Duration kTurn = 1s, kLongestRest = 5min;
constexpr Duration kCallTimeout = 30s;
constexpr size_t kHoldersAtOnce = 64, kTimestepsAtOnce = 16;
constexpr Duration kRestartTime = 10s;  // A holder that is down for less may only be restarting.

const Roster::Member& draining_member(const Context& context, const std::string& name) {
  const auto found = context.catalog.directory().holders.find(name);
  if (found == context.catalog.directory().holders.end()) {
    throw Fault(FaultKind::not_found, "no_such_holder", "no holder has that name");
  }
  if (!found->second.draining()) throw Fault(FaultKind::conflict, "not_draining", name + " is not draining");
  return *context.roster.find(found->second.id());
}

// The catalog may have been read again since the last wait.
const Replica& whole_replica(const Context& context) {
  if (context.catalog.replica().unloaded().empty()) return context.catalog.replica();
  throw Fault(FaultKind::unavailable, "catalog_changed", "the catalog has changed meanwhile");
}

// The timesteps of hidden and kept datasets, each with the blocks that the holder has. None if it is down, or repair
// may yet move some.
Async<std::map<TimestepKey, std::vector<BlockKey>>> list_half_deleted(Context& context, HolderId holder) {
  std::map<TimestepKey, std::vector<BlockKey>> listed;
  const Directory& directory = context.catalog.directory();
  if ((directory.hidden.empty() && directory.kept.empty()) || context.roster.find(holder)->has_failed())
    co_return listed;
  const RepairStatus repair = co_await repair_status(context);
  if (!repair.current || repair.copies_to_make + repair.copies_stuck > 0) co_return listed;
  wire::TakeInventory request;
  for (const BlockTable& block_table : whole_replica(context).all_block_tables()) {
    const DatasetId dataset = block_table.key().dataset;
    if (!directory.hidden.contains(dataset) && !directory.kept.contains(dataset)) continue;
    listed[block_table.key()];
    *request.add_list() = to_wire(block_table.key());
  }
  const wire::Inventory inventory = co_await context.roster.take_inventory(holder, request);
  for (const BlockKey& key : from_wire(inventory.listed())) listed[key.of].push_back(key);
  co_return listed;
}

// Without the blocks of those that it lacks: their deletion may have left no copy, and then repair never moves them.
Async<uint64_t> copies_on_record(Context& context, HolderId holder) {
  const auto listed = co_await list_half_deleted(context, holder);
  const std::vector<BlockTable> block_tables = whole_replica(context).all_block_tables();
  const auto count = [&] {
    uint64_t copies = count_holdings(block_tables)[holder].copies;
    for (const BlockTable& table : block_tables) {
      if (listed.contains(table.key())) copies -= blocks_lacking(table, holder, listed.at(table.key())).size();
    }
    return copies;
  };
  co_return co_await run_on(context.workers, count);
}

std::string obstacle(const Context& context) {
  const record::Repair& repair = context.catalog.directory().repair;
  if (awaits_holders(context.catalog.directory())) return "waiting for `dlvr recover`, since the catalog was lost";
  if (repair.copies_stuck() > 0) return "no holder can take some copies: add one, or make room";
  if (repair.copies_to_make() > 0) return {};
  if (repair.blocks_short() == 0 && context.catalog.directory().hidden.empty()) return {};
  if (repair.blocks_short() == 0) return "if this lasts, a hidden dataset may lack blocks: see `dlvr hidden list`";
  if (!context.catalog.directory().is_lost) return "waiting for holders that are down";
  return "waiting for holders that are down, or for `dlvr recover`, since the catalog may have forgotten a deletion";
}

// Its disk cannot be listed, so any block that is short of copies may have one there.
Async<DrainProgress> check_absent(Context& context, const Roster::Member& member) {
  const bool may_return = !member.revoked && !context.catalog.directory().holders.at(member.link->name).drained();
  if (may_return && !member.has_failed_since(Clock::now() - kRestartTime))
    co_return DrainProgress{.remark = "it is down"};
  if (may_return && may_have_forgotten_blocks_of(context.catalog.directory(), member.id())) {
    throw Fault(FaultKind::conflict, "not_recovered",
                fmt::format("{0} is down, and may have blocks that the catalog has forgotten: start it. If its disk is "
                            "gone for good, shut it out with `dlvr keys revoke {0}`",
                            member.link->name));
  }
  const RepairStatus repair = co_await repair_status(context);
  if (!repair.current) co_return DrainProgress{.remark = "it is down"};
  if (const uint64_t in_need = repair.blocks_short - repair.blocks_short_for_now; in_need > 0) {
    co_return DrainProgress{
        .remark = fmt::format("it is down, and may have one of the {} blocks that are short of copies", in_need)};
  }
  co_return DrainProgress{.done = true,
                          .remark = "it is down, so its disk was not searched for blocks that are on no record"};
}

Async<wire::Inventory> list_disk(Context& context, HolderId holder) {
  wire::TakeInventory request;
  const wire::Inventory totals = co_await context.roster.take_inventory(holder, request);
  for (const wire::TimestepDigest& digest : totals.digests()) *request.add_list() = digest.of();
  co_return co_await context.roster.take_inventory(holder, request);
}

// The same ones at each call, and in the leaver's group if possible.
std::vector<Candidate> heirs_of(const Roster& roster, const Roster::Member& leaver, const TimestepKey& of,
                                uint64_t bytes) {
  std::vector<Candidate> heirs = roster.candidates(bytes);
  std::ranges::sort(heirs, {}, [&](const Candidate& holder) {
    return std::pair(holder.group != leaver.group, scramble(seed_of(of, 0) + holder.id));
  });
  return heirs;
}

// Without it, `dlvr recover` could not name the dataset, or would lack the timesteps that the catalog has forgotten.
Async<> hand_on_note(Context& context, HolderId leaver, HolderId heir, DatasetId dataset) {
  wire::ReadDatasetNote question;
  question.set_id(dataset);
  wire::KeepDatasetNotes notes;
  try {
    const auto note = co_await context.roster.call<wire::DatasetNote>(leaver, question, Lane::bulk, kCallTimeout);
    const DatasetPtr on_record = context.catalog.directory().find(dataset);
    if (on_record && !growth_of(note.message).is_ahead_of(growth_of(*on_record))) co_return;
    wire::DatasetNote& handed = *notes.add_notes() = note.message;
    handed.set_only_hides(handed.deleted());  // A holder's word neither ends a dataset nor overrules its deletion.
    handed.clear_overruled();
    // The heir's own must not give way to one that any deletion would cover.
    if (context.catalog.directory().generations.contains(handed.generation())) handed.clear_generation();
  } catch (const Fault& fault) {
    if (fault.kind != FaultKind::not_found) throw;
  }
  co_await context.roster.call<wire::NotedDatasets>(heir, notes, Lane::bulk, kCallTimeout);
}

// No recovery takes those, but an heir would lack the mark.
Async<std::set<BlockKey>> unwanted_on(Roster& roster, HolderId leaver) {
  const wire::SetAside no_marks;
  const auto marked = co_await roster.call<wire::CopiesSetAside>(leaver, no_marks, Lane::control, kCallTimeout);
  std::vector<BlockKey> keys = from_wire(marked.message.superseded());
  std::ranges::copy(from_wire(marked.message.withdrawn()), std::back_inserter(keys));
  co_return std::set(keys.begin(), keys.end());
}

// Where the copies of one block that is on no record lie.
struct Spread {
  bool is_short() const { return groups.size() < std::min<size_t>(copies, kCopies); }

  std::set<int> groups;  // Of the holders that stay.
  size_t copies = 0;     // One for each of those groups before any was handed on, and those of the holders that leave.
};
using Spreads = std::map<BlockId, Spread>;

using BlocksByHolder = std::map<HolderId, std::set<BlockId>>;

// Adds to `relied_on` the holders that stay, with those that they list.
Async<Spreads> find_spreads(Roster& roster, HolderId leaver, BlockTree tree, const std::vector<BlockKey>& copies,
                            BlocksByHolder& relied_on) {
  Spreads spreads;
  wire::BlockSet all;
  for (const BlockKey& key : copies) {
    add_key(all, key);
    spreads[key.block].copies = 1;
  }
  std::vector<const Roster::Member*> others;
  for (const auto& [id, member] : roster.members()) {
    if (id != leaver && !member.has_failed()) others.push_back(&member);
  }
  const std::function ask = [&](size_t n) -> Async<> {
    const Roster::Member& other = *others[n];
    const std::set<BlockId> lacking = co_await roster.lacking(other.id(), tree, all);
    for (auto& [block, spread] : spreads) {
      if (lacking.contains(block)) continue;
      spread.copies += other.draining || spread.groups.insert(other.group).second;
      if (!other.draining) relied_on[other.id()].insert(block);
    }
  };
  co_await for_each_index(others.size(), kHoldersAtOnce, ask);
  co_return spreads;
}

// Gives the blocks that the heir still lacks.
Async<std::set<BlockId>> hand_to(Context& context, HolderId leaver, HolderId heir, BlockTree tree,
                                 std::vector<BlockKey> copies, Time until) {
  Roster& roster = context.roster;
  const TimestepKey of = copies.front().of;
  const size_t batch_size = blocks_for_each_call(tree);
  co_await hand_on_note(context, leaver, heir, of.dataset);
  wire::ReadReceipts question;
  *question.mutable_of() = to_wire(of);
  const auto kept = co_await roster.fetch<wire::ReceiptsKept>(leaver, question, kCallTimeout);
  const std::vector<BlockKey> keys = from_wire(kept.message.blocks());
  const std::set<BlockKey> receipts(keys.begin(), keys.end());

  std::set<BlockId> lacking;
  while (!copies.empty() && Clock::now() < until) {
    wire::FetchBlocks fetch;
    *fetch.mutable_geometry() = to_wire(tree);
    fetch.set_grant(context.grant(of, wire::StorageGrant::READ));
    wire::SourcedBlocks& wanted = *fetch.add_wanted();
    *wanted.add_sources() = roster.source(leaver);
    wire::KeepReceipts proof;
    // One call cannot bring two contents of a block.
    for (std::set<BlockId> taken;
         !copies.empty() && taken.size() < batch_size && taken.insert(copies.back().block).second; copies.pop_back()) {
      add_wanted(fetch, context.catalog.replica().find(of), copies.back());
      if (receipts.contains(copies.back())) add_key(*proof.mutable_again(), copies.back());
    }
    // First, since a copy that has arrived is not handed on again.
    if (!proof.again().empty()) co_await roster.call<wire::ReceiptsKept>(heir, proof, Lane::bulk, kCallTimeout);
    const Duration timeout = transfer_time(wanted.blocks().blocks_size() * block_bytes(tree));
    const auto reply = co_await roster.call<wire::Lacking>(heir, fetch, Lane::bulk, timeout);
    lacking.insert(reply.message.blocks().begin(), reply.message.blocks().end());
  }
  for (const BlockKey& key : copies) lacking.insert(key.block);
  co_return lacking;
}

// A leaver's copies of one timestep that are on no record.
struct Legacy {
  std::vector<BlockKey> copies;
  BlockTree tree;
  Spreads spreads;
  BlocksByHolder relied_on;
};

Async<> survey_legacy(Roster& roster, HolderId leaver, Legacy& legacy) {
  wire::AskGeometry question;
  question.set_dataset(legacy.copies.front().of.dataset);
  question.set_timestep(legacy.copies.front().of.timestep);
  try {
    const auto answer = co_await roster.call<wire::Geometry>(leaver, question, Lane::bulk, kCallTimeout);
    legacy.tree = tree_from_wire(answer.message);
  } catch (const Fault& fault) {
    if (fault.kind != FaultKind::not_found) throw;
    throw Fault(FaultKind::unavailable, "catalog_changed", "a dataset has left the holder's disk meanwhile");
  }
  legacy.spreads = co_await find_spreads(roster, leaver, legacy.tree, legacy.copies, legacy.relied_on);
}

size_t count_short(const Spreads& spreads) {
  return std::ranges::count_if(spreads, [](const auto& entry) { return entry.second.is_short(); });
}

// Has holders in groups that lack them keep these copies, off the record.
Async<> hand_on(Context& context, const Roster::Member& leaver, Legacy& legacy, Time until) {
  const std::vector<BlockKey>& copies = legacy.copies;
  const BlockTree& tree = legacy.tree;
  Spreads& spreads = legacy.spreads;
  std::string problem = "none that is up has room";
  for (const Candidate& heir : heirs_of(context.roster, leaver, copies.front().of, block_bytes(tree))) {
    std::vector<BlockKey> wanted;
    std::ranges::copy_if(copies, std::back_inserter(wanted), [&](const BlockKey& key) {
      return spreads[key.block].is_short() && !spreads[key.block].groups.contains(heir.group);
    });
    if (wanted.empty() || Clock::now() >= until) continue;
    try {
      const std::set<BlockId> lacking = co_await hand_to(context, leaver.id(), heir.id, tree, wanted, until);
      for (const BlockKey& key : wanted) {
        if (lacking.contains(key.block)) continue;
        spreads[key.block].groups.insert(heir.group);
        legacy.relied_on[heir.id].insert(key.block);
      }
    } catch (const Fault& fault) {
      problem = fault.what();
    }
  }
  if (count_short(spreads) > 0 && Clock::now() < until) {
    throw Fault(FaultKind::unavailable, "no_heir", "no holder takes the copies that are on no record: " + problem);
  }
}

// A holder lists a damaged copy until it reads it. Then the next check hands the leaver's on.
Async<size_t> count_unreadable(Roster& roster, const Legacy& legacy) {
  const std::vector<std::pair<HolderId, std::set<BlockId>>> holders(legacy.relied_on.begin(), legacy.relied_on.end());
  std::set<BlockId> unreadable;
  const std::function read = [&](size_t n) -> Async<> {
    for (auto key = legacy.copies.begin(); key != legacy.copies.end();) {
      wire::BlockSet batch;
      for (; key != legacy.copies.end() && std::cmp_less(batch.blocks_size(), blocks_for_each_call(legacy.tree));
           ++key) {
        if (holders[n].second.contains(key->block)) add_key(batch, *key);
      }
      if (batch.blocks().empty()) continue;
      unreadable.merge(co_await read_back(roster, holders[n].first, legacy.tree, batch, kCallTimeout));
    }
  };
  co_await for_each_index(holders.size(), kHoldersAtOnce, read);
  co_return unreadable.size();
}

// Gives how many copies are left. Those that earlier calls have handed on take none of the time for work.
Async<size_t> hand_on_all(Context& context, const Roster::Member& leaver, std::vector<Legacy> legacies) {
  if (legacies.empty()) co_return 0;
  const std::set<BlockKey> unwanted = co_await unwanted_on(context.roster, leaver.id());
  for (Legacy& legacy : legacies) {
    const TimestepKey of = legacy.copies.front().of;
    const std::optional<uint32_t> other =
        co_await first_other_time(context.roster, leaver.id(), context.catalog.directory().find(of.dataset));
    const bool is_left_out = other && *other <= of.timestep;
    std::erase_if(legacy.copies, [&](const BlockKey& key) { return is_left_out || unwanted.contains(key); });
  }
  std::erase_if(legacies, [](const Legacy& legacy) { return legacy.copies.empty(); });
  const std::function survey = [&](size_t i) { return survey_legacy(context.roster, leaver.id(), legacies[i]); };
  co_await for_each_index(legacies.size(), kTimestepsAtOnce, survey);
  const Time until = Clock::now() + kWorkTime;
  for (Legacy& legacy : legacies) {
    if (count_short(legacy.spreads) > 0 && Clock::now() < until) co_await hand_on(context, leaver, legacy, until);
  }
  size_t left = 0;
  // Once only, when all are handed on.
  if (std::ranges::all_of(legacies, [](const Legacy& legacy) { return count_short(legacy.spreads) == 0; })) {
    const std::function read = [&](size_t i) -> Async<> {
      const size_t unreadable = co_await count_unreadable(context.roster, legacies[i]);
      left += unreadable;
    };
    co_await for_each_index(legacies.size(), kTimestepsAtOnce, read);
  }
  // A drain of one of those that began meanwhile may have listed its disk too early.
  co_await context.catalog.catch_up();
  const auto is_draining = [&](HolderId id) { return context.roster.find(id)->draining; };
  for (const Legacy& legacy : legacies) {
    left += std::ranges::any_of(std::views::keys(legacy.relied_on), is_draining) ? legacy.copies.size()
                                                                                 : count_short(legacy.spreads);
  }
  co_return left;
}

Async<DrainProgress> check_disk(Context& context, const Roster::Member& member) {
  const wire::Inventory inventory = co_await list_disk(context, member.id());
  const Time until = Clock::now() + kWorkTime;
  uint64_t short_of_homes = 0, unchecked = 0;
  std::vector<Legacy> legacies;
  for (const wire::BlockSet& listed : inventory.listed()) {
    const TimestepKey of = from_wire(listed.of());
    if (is_deleted_for_good(context.catalog.directory(), of.dataset)) continue;
    const BlockTable* known = whole_replica(context).find(of);
    std::map<CopyStanding, std::vector<BlockKey>> sorted;
    for (const BlockKey& key : from_wire(listed)) sorted[standing_of(known, member.id(), key)].push_back(key);
    unchecked += sorted[CopyStanding::recorded].size();
    if (Clock::now() >= until) {
      unchecked += sorted[CopyStanding::spare].size();
    } else if (known != nullptr) {
      const BlockTable block_table = *known;
      short_of_homes +=
          take_with_leaving_home(context.roster, member.id(), block_table, sorted[CopyStanding::spare]).size();
      const std::vector<BlockKey> needed = co_await take_unconfirmed(context, block_table, sorted[CopyStanding::spare]);
      const std::vector<BlockKey> unread =
          co_await take_unread(context, block_table, sorted[CopyStanding::spare], until);
      short_of_homes += needed.size();
      unchecked += unread.size();
    }
    if (!sorted[CopyStanding::unsaved].empty()) legacies.push_back({std::move(sorted[CopyStanding::unsaved])});
  }
  unchecked += co_await hand_on_all(context, member, std::move(legacies));
  DrainProgress progress{.done = short_of_homes + unchecked == 0, .copies_left = short_of_homes + unchecked};
  if (short_of_homes > 0) progress.remark = obstacle(context);
  co_return progress;
}

// A catalog that forgets the drain would take them for the blocks' homes, and drop the heirs' copies. They stay if the
// disk cannot drop them.
Async<> drop_spares(Context& context, HolderId leaver) {
  const std::vector holders{leaver};
  std::map<HolderId, Audit> audits = co_await audit_holders(context, holders);
  co_await sweep(context, audits);
}

// A gateway that has fallen silent can be left out only while most of its witnesses can be told, and one that is
// revoked cannot. Gives the name of a gateway for which the leavers are needed, until the roll call has ended its
// session.
std::optional<std::string> gateway_that_needs_leavers(const Context& context) {
  std::set<HolderId> up, staying;
  for (const auto& [id, member] : context.roster.members()) {
    if (member.has_failed() || member.revoked) continue;
    up.insert(id);
    if (!member.draining) staying.insert(id);
  }
  for (const auto& [id, session] : context.catalog.directory().sessions) {
    const Witnesses witnesses = witnesses_of(session);
    if (is_majority_of(witnesses, up) && !is_majority_of(witnesses, staying)) return session.gateway();
  }
  return std::nullopt;
}

Async<DrainProgress> check_copies(Context& context, const Roster::Member& member) {
  uint64_t on_record = co_await copies_on_record(context, member.id());
  if (on_record == 0) {
    // Whoever records a copy after this has seen that the holder is draining. See gateway/blocks/recording.h.
    const std::vector holders{member.id()};
    co_await raise_fence(context.catalog, holders);
    on_record = co_await copies_on_record(context, member.id());
  }
  if (on_record > 0) {
    const record::Repair& repair = context.catalog.directory().repair;
    co_return DrainProgress{.copies_left = on_record,
                            .remark = obstacle(context),
                            .seconds_left = repair.copies_to_make() > 0 ? repair.seconds_left() : 0};
  }
  if (member.has_failed()) co_return co_await check_absent(context, member);
  const DrainProgress progress = co_await check_disk(context, member);
  if (!progress.done) co_return progress;
  co_await drop_spares(context, member.id());
  if (const std::optional<std::string> gateway = gateway_that_needs_leavers(context))
    co_return DrainProgress{.remark = fmt::format("waiting for {} to hear of it, or to be left out", *gateway)};
  // A recovery records leavers too, until it has seen their heirs' copies.
  const std::vector holders{member.id()};
  co_await raise_fence(context.catalog, holders);
  on_record = co_await copies_on_record(context, member.id());
  co_return on_record > 0 ? DrainProgress{.copies_left = on_record} : progress;
}

}  // namespace

void require_successors(const Context& context, const std::string& holder) {
  std::set<int> groups_left;
  bool is_in_use = false;
  for (const auto& [id, member] : context.roster.members()) {
    if (member.has_failed() || member.draining) continue;
    is_in_use = is_in_use || member.link->name == holder;
    if (member.link->name != holder) groups_left.insert(member.group);
  }
  if (is_in_use && groups_left.size() < kCopies) {
    throw Fault(FaultKind::conflict, "too_few_groups",
                "that would leave holders up in fewer than three groups: add or start a holder first");
  }
}

Async<DrainProgress> advance_drain(Context& context, Revocations& revocations, std::string holder, Permit permit) {
  co_await context.catalog.catch_up();
  co_await context.catalog.load_all();
  const Roster::Member& member = draining_member(context, holder);
  const Revision checked = context.catalog.directory().last_change_of(keys::kHolders + holder);
  DrainProgress progress{.done = member.revoked && context.catalog.directory().holders.at(holder).drained()};
  if (!progress.done) {
    const bool was_recovering = context.catalog.directory().recovering.has_value();
    progress = co_await check_copies(context, member);
    // A recovery must still count what this holder has lost, and may have listed its heirs before they got its copies.
    if (progress.done && was_recovering)
      progress = {.remark = "waiting for the catalog's recovery: see `dlvr recover`"};
  }
  if (progress.done) co_await end_drain(revocations, holder, checked, permit);
  co_return progress;
}

Async<> end_former_drains(Context& context, Revocations& revocations) {
  const Permit permit = Permit::of_cluster();
  std::pair<std::vector<std::string>, uint64_t> last_left;
  Time due, stuck_since;
  while (true) {
    co_await sleep_for(kTurn);
    if (!context.directs() || !context.has_reminded_catalog || context.catalog.directory().recovering) continue;
    std::vector<std::string> holders;
    for (const auto& [name, record] : context.catalog.directory().holders) {
      // It may have taken blocks that a second loss has taken off the record, and only its disk can tell.
      const bool awaits_search = record.drained() && context.roster.find(record.id())->has_failed() &&
                                 !is_kept_out(context.catalog.directory(), record.id());
      if (is_released(record) && !record.revoked() && !awaits_search) holders.push_back(name);
    }
    if (holders == last_left.first && Clock::now() < due) continue;
    uint64_t copies_left = 0;
    for (const std::string& holder : holders) {
      try {
        if (context.catalog.directory().holders.at(holder).emptying()) continue;
        const DrainProgress progress = co_await advance_drain(context, revocations, holder, permit);
        copies_left += progress.copies_left;
      } catch (const Fault& fault) {
        spdlog::debug("ending the drain of {}: {}", holder, fault.what());
      }
    }
    // Each check raises a fence, which holds up uploads, and a drain can be stuck for good.
    const std::pair left(holders, copies_left);
    if (std::exchange(last_left, left) != left) stuck_since = Clock::now();
    due = Clock::now() + std::min((Clock::now() - stuck_since) / 2, kLongestRest);
  }
}

}  // namespace dlvr
