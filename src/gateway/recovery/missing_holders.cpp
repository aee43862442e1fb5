#include "gateway/recovery/missing_holders.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "common/net/address.h"
#include "common/net/parallel.h"
#include "common/protocol/convert.h"
#include "gateway/recovery/survey.h"

namespace dlvr {
namespace {

constexpr size_t kHoldersAtOnce = 64;
constexpr Duration kCallTimeout = std::chrono::seconds(60);

using Noted = std::map<std::string, wire::HolderList::Holder>;  // By name. Released only if every note says so.

bool is_noted_as_released(const wire::HolderList::Holder& note) { return note.draining() && !note.emptying(); }

// A holder that was revoked before it joined has none.
bool is_address(const std::string& text) {
  try {
    HostPort::parse(text);
    return true;
  } catch (const Fault&) {
    return false;
  }
}

Async<> read_list(Roster& roster, HolderId holder, Noted& noted) {
  const wire::ReadHolderList request;
  try {
    const auto reply = co_await roster.call<wire::HolderList>(holder, request, Lane::control, kCallTimeout);
    for (const wire::HolderList::Holder& other : reply.message.holders()) {
      if (!is_noted_as_released(other) && !is_address(other.address())) continue;
      wire::HolderList::Holder& known = noted.try_emplace(other.name(), other).first->second;
      if (is_noted_as_released(known)) known = other;
    }
  } catch (const Fault& fault) {
    spdlog::debug("reading a holder's list of holders: {}", fault.what());  // The survey names it.
  }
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
      if (is_noted_as_released(holder) || directory.holders.contains(name) || txn.puts.size() == kMaxTxnOperations - 2)
        continue;
      const size_t id = directory.holders.size() + txn.puts.size();
      require_wire(id < UINT16_MAX, "number of holders");
      record::Holder record;
      record.set_id(id);
      record.set_group(holder.group());
      record.set_address(holder.address());
      txn.puts.push_back({keys::kHolders + name, record.SerializeAsString()});
    }
    has_more = !txn.puts.empty();
  };
  while (has_more) co_await context.catalog.edit(plan);
}

bool are_too_many_down(const Roster& roster) {
  std::set<int> groups;
  for (const auto& [id, member] : roster.members()) {
    if (member.has_failed() && !member.released) groups.insert(member.group);
  }
  return groups.size() >= kCopies;
}

std::set<std::string> absent_in_use(const Directory& directory, const RecoveryReport& report) {
  std::set<std::string> names;
  for (const std::string& name : report.absent_holders) {
    if (!is_released(directory.holders.at(name))) names.insert(name);
  }
  return names;
}

void require_few_absent(const Context& context, const RecoveryReport& report) {
  const std::set<std::string> names = absent_in_use(context.catalog.directory(), report);
  std::set<std::string> groups;
  for (const std::string& name : names) groups.insert(context.catalog.directory().holders.at(name).group());
  if (groups.size() < kCopies) return;
  throw Fault(
      FaultKind::unavailable, "too_few_holders",
      fmt::format("holders in {} groups do not answer ({}), and may have the only copies of saved blocks. Start "
                  "them, or `dlvr drain --no-wait` those that are gone for good",
                  groups.size(), fmt::join(names, ", ")));
}

std::vector<HolderId> unheard_holders(const Directory& directory, DatasetId dataset) {
  const DatasetPtr entry = directory.find(dataset);
  if (entry && entry->created <= directory.forgetful_revision) return holders_to_ask(directory);
  if (!entry || entry->created > directory.unheard.since()) return {};
  return {directory.unheard.holders().begin(), directory.unheard.holders().end()};
}

void plan_heard(const Directory& directory, const RecoveryReport& report, Txn& txn) {
  const bool is_forgetful = directory.forgetful_revision != 0;
  record::Unheard unheard;
  unheard.set_since(is_forgetful ? directory.forgetful_revision : directory.unheard.since());
  for (const std::string& name : report.absent_holders) {
    const uint32_t holder = directory.holders.at(name).id();
    if (is_forgetful || std::ranges::count(directory.unheard.holders(), holder) > 0) unheard.add_holders(holder);
  }
  if (!is_forgetful && unheard.holders_size() == directory.unheard.holders_size()) return;
  txn.puts.push_back({keys::kUnheard, unheard.SerializeAsString()});
  txn.deletes.push_back({keys::kForgetful});
}

std::vector<std::string> awaited_holders(const Directory& directory) {
  std::vector<std::string> names;
  for (const auto& [name, holder] : directory.holders) {
    if (!is_released(holder) && std::ranges::count(directory.unheard.holders(), holder.id()) > 0) names.push_back(name);
  }
  return names;
}

}  // namespace dlvr
