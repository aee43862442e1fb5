#include "gateway/recovery/missing_holders.h"

#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/net/address.h"
#include "common/net/parallel.h"
#include "common/protocol/convert.h"
#include "common/protocol/holder_names.h"
#include "gateway/access/timely_edit.h"

namespace dlvr {
namespace {

constexpr size_t kHoldersAtOnce = 64;
constexpr Duration kCallTimeout = std::chrono::seconds(60);

using Noted = std::map<std::string, wire::HolderList::Holder>;  // By name. Released or new only if every note says so.

bool is_forgotten(const Directory& directory, const wire::HolderList::Holder& note) {
  return !is_noted_as_released(note) && !directory.holders.contains(note.name());
}

// A holder that was revoked before it joined has none.
bool is_address(const std::string& text) {
  try {
    HostPort::parse(text);
    return true;
  } catch (const Fault&) {
    return false;
  }
}

Async<> read_list(Roster& roster, HolderId holder, Noted& noted, uint64_t unless_names = 0) {
  wire::ReadHolderList request;
  request.set_unless_names(unless_names);
  try {
    const auto reply = co_await roster.call<wire::HolderList>(holder, request, Lane::control, kCallTimeout);
    for (const wire::HolderList::Holder& other : reply.message.holders()) {
      if (!is_noted_as_released(other) && !is_address(other.address())) continue;
      wire::HolderList::Holder& known = noted.try_emplace(other.name(), other).first->second;
      const bool is_newcomer = known.newcomer() && other.newcomer(), replaced = known.replaced() || other.replaced();
      if (is_noted_as_released(known)) known = other;
      known.set_newcomer(is_newcomer);
      known.set_replaced(replaced);
    }
  } catch (const Fault& fault) {
    spdlog::debug("reading a holder's list of holders: {}", fault.what());  // The survey names it.
  }
}

Setback setback_of(const Directory& directory) {
  if (!awaits_holders(directory)) return directory.is_lost ? Setback::loss : Setback::none;
  return directory.holder_list->empty() || directory.is_unadopted ? Setback::unlisted : Setback::unheard;
}

}  // namespace

Async<> record_forgotten_holders(Context& context, const Permit& permit) {
  const std::vector<HolderId> holders = holders_to_ask(context.catalog.directory());
  Noted noted;
  const std::function read = [&](size_t i) { return read_list(context.roster, holders[i], noted); };
  co_await for_each_index(holders.size(), kHoldersAtOnce, read);

  bool has_more = true;
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    permit.require();
    for (const auto& [name, holder] : noted) {
      if (!is_forgotten(directory, holder) || txn.puts.size() == kMaxTxnOperations / 2) continue;
      const size_t id = directory.holders.size() + txn.puts.size();
      require_wire(id < UINT16_MAX, "number of holders");
      record::Holder record;
      record.set_id(id);
      record.set_group(holder.group());
      record.set_address(holder.address());
      txn.puts.push_back({keys::kHolders + name, record.SerializeAsString()});
    }
    if (!txn.puts.empty()) plan_sign(directory, txn);
    for (auto [name, record] : directory.holders) {
      if (!noted.contains(name) || txn.puts.size() == kMaxTxnOperations - 2) continue;
      const bool was_introduced = record.newcomer() && !noted.at(name).newcomer();
      const bool was_replaced = record.revoked() && !is_replaced(record) && noted.at(name).replaced();
      if (was_introduced) record.set_newcomer(false);
      if (was_replaced) record.set_replaced(true);
      if (was_introduced || was_replaced) txn.puts.push_back({keys::kHolders + name, record.SerializeAsString()});
    }
    has_more = !txn.puts.empty();
  };
  while (has_more) co_await context.catalog.edit(plan);
}

Async<bool> knows_forgotten_holder(Context& context, HolderId holder) {
  Noted noted;
  const uint64_t names = context.notes.holder_names();
  co_await read_list(context.roster, holder, noted, names);
  if (names != context.notes.holder_names()) co_await read_list(context.roster, holder, noted);
  const auto is_missing = [&](const auto& entry) { return is_forgotten(context.catalog.directory(), entry.second); };
  if (std::ranges::none_of(noted, is_missing)) co_return false;
  co_await context.catalog.catch_up();
  co_return std::ranges::any_of(noted, is_missing);
}

Async<> reopen_former_drains(Catalog& catalog) {
  bool has_more = catalog.directory().is_lost;
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    for (auto [name, holder] : directory.holders) {
      if (holder.revoked() || holder.drained() || !is_released(holder) || txn.puts.size() == kMaxTxnOperations / 2)
        continue;
      holder.set_emptying(true);
      txn.puts.push_back({keys::kHolders + name, holder.SerializeAsString()});
    }
    has_more = !txn.puts.empty();
  };
  while (has_more) co_await catalog.edit(plan);
}

Async<> write_off_holders(Context& context, std::vector<std::string> names, bool is_power_cut, Permit permit) {
  co_await record_forgotten_holders(context, permit);
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    permit.require();
    record::WriteOffs write_offs = directory.write_offs;
    bool gives_up = false;
    for (const std::string& name : names) {
      if (!directory.holders.contains(name))
        throw Fault(FaultKind::not_found, "no_such_holder", "no holder is named " + name);
      const auto holder = static_cast<HolderId>(directory.holders.at(name).id());
      const bool is_missed =
          directory.recovering ? !is_listed(directory, holder) : context.roster.find(holder)->has_failed();
      if (!is_missed || is_written_off(directory, holder)) continue;
      record::WriteOffs::WriteOff& write_off = (*write_offs.mutable_holders())[holder];
      write_off.set_generation(directory.generation);
      write_off.clear_loss_accepted();
      gives_up = true;
    }
    // Their blocks could be in any dataset that is closed.
    const auto may_reopen = [&](const auto& entry) {
      return is_closed(directory, *entry.second) && !is_sealed(directory, *entry.second);
    };
    if (gives_up && directory.is_lost &&
        (!directory.holder_list || std::ranges::any_of(directory.datasets, may_reopen)))
      plan_loss(txn);
    for (auto& [holder, write_off] : *write_offs.mutable_holders()) {
      if (!is_power_cut || directory.is_lost) break;
      const Roster::Member* member = context.roster.find(holder);
      if (member && member->revoked) write_off.set_generation(directory.generation);
      if (write_off.generation() == directory.generation) write_off.set_loss_accepted(true);
    }
    txn.puts.push_back({keys::kWriteOffs, write_offs.SerializeAsString()});
  };
  co_await edit_in_time(context.catalog, plan);
}

MissedHolders missed_holders(const Directory& directory, const RecoveryReport& report) {
  MissedHolders missed;
  for (const std::string& name : report.absent_holders) {
    const record::Holder& holder = directory.holders.at(name);
    if (is_released(holder) || is_listed(directory, holder.id())) continue;
    (is_written_off(directory, holder.id()) ? missed.written_off : missed.names).insert(name);
  }
  return missed;
}

std::set<int> unseen_groups(const Context& context, const HolderSurvey& survey, const RecoveryReport& report) {
  const Directory& directory = context.catalog.directory();
  std::set<int> groups;
  for (const auto& [id, member] : context.roster.members()) {
    if (!directory.recovering || member.released || is_written_off(directory, id)) continue;
    const bool is_missed = !is_listed(directory, id) && is_absent(context, id, report);
    if (is_missed || (survey.with_gaps.contains(id) && !member.newcomer)) groups.insert(member.group);
  }
  return groups;
}

RecoveryVerdict verdict_on_answers(const Context& context, const HolderSurvey& survey, const RecoveryReport& report) {
  record::Recovering state = dated(context.catalog.directory().recovering.value_or(record::Recovering()), Clock::now());
  for (const HolderId holder : survey.answered) {
    if (!is_absent(context, holder, report)) state.add_put_off(holder);
  }
  state.mutable_with_gaps()->Add(survey.with_gaps.begin(), survey.with_gaps.end());
  return verdict_on(context, state);
}

record::Recovering dated(record::Recovering state, Time began) {
  if (state.began_unix_ms() == 0) state.set_began_unix_ms(unix_ms(began));
  return state;
}

RecoveryVerdict verdict_on(const Context& context, const record::Recovering& state) {
  const Directory& directory = context.catalog.directory();
  std::map<uint32_t, HolderStanding> by_id;
  for (const uint32_t id : state.doubted()) by_id[id].listing = HolderStanding::doubted;
  for (const uint32_t id : state.put_off()) by_id[id].listing = HolderStanding::put_off;
  for (const uint32_t id : state.unreadable()) by_id[id].listing = HolderStanding::unreadable;
  for (const uint32_t id : state.with_gaps()) by_id[id].has_gaps = true;
  for (const uint32_t id : state.listed()) by_id[id].listing = HolderStanding::listed;
  for (const auto& [id, write_off] : directory.write_offs.holders()) {
    if (!is_written_off(directory, id)) continue;
    by_id[id].write_off = write_off.loss_accepted() ? HolderStanding::loss_accepted : HolderStanding::written_off;
  }
  const int64_t grace_ms = context.repair_grace() / std::chrono::milliseconds(1);
  for (const record::Repair::Absence& absence : directory.repair.absences()) {
    if (absence.since_unix_ms() + grace_ms < state.began_unix_ms())
      by_id[absence.holder()].presence = HolderStanding::long_gone;
  }
  std::set<int> short_groups;
  for (const auto& [name, holder] : directory.holders) {
    const Roster::Member* member = context.roster.find(holder.id());
    const bool is_short =
        holder.revoked() ? !is_replaced(holder) : std::ranges::count(state.refilling(), holder.id()) > 0;
    if (!member || !is_short || holder.newcomer()) continue;
    // No restart takes a revocation back, as it does a write-off.
    if (HolderStanding& standing = by_id[holder.id()]; holder.revoked() && was_written_off(directory, holder.id()))
      standing.write_off = std::max(standing.write_off, HolderStanding::revoked);
    // A revocation that has outlived its holder's record names no group, so that may be any.
    short_groups.insert(holder.group().empty() ? -1 - static_cast<int>(holder.id()) : member->group);
  }
  std::vector<HolderStanding> holders;
  for (const auto& [id, member] : context.roster.members()) {
    if (member.released && by_id[id].write_off < HolderStanding::revoked) continue;
    // Every dataset that it could have blocks of is sealed.
    if (directory.holder_list && by_id[id].write_off != HolderStanding::kept)
      by_id[id].write_off = HolderStanding::loss_accepted;
    // It has had nothing to lose, and has nothing to tell.
    if (member.newcomer && !directory.is_lost && by_id[id].has_gaps && by_id[id].listing == HolderStanding::listed)
      continue;
    HolderStanding& holder = holders.emplace_back(by_id[id]);
    holder.name = member.link->name;
    holder.group = member.group;
    holder.is_part_time = member.is_part_time();
    holder.presence = member.has_failed() ? std::max(holder.presence, HolderStanding::absent) : HolderStanding::up;
  }
  std::ranges::sort(holders, {}, &HolderStanding::name);
  return judge_recovery(holders, setback_of(directory), short_groups);
}

}  // namespace dlvr
