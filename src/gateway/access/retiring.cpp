#include "gateway/access/retiring.h"

#include <fmt/format.h>

#include "catalog/records/keys.h"
#include "common/base/secret.h"
#include "common/protocol/dataset.h"
#include "gateway/access/revoking.h"
#include "gateway/access/timely_edit.h"

namespace dlvr {
namespace {

record::Holder record_of(const Directory& directory, const std::string& holder) {
  const auto found = directory.holders.find(holder);
  if (found == directory.holders.end()) throw Fault(FaultKind::not_found, "no_such_holder", "no holder has that name");
  return found->second;
}

std::string random_word() { return fmt::format("{:08x} ", static_cast<uint32_t>(random_id())); }

void put_drain(const std::string& holder, record::Holder record, const std::string& word, Txn& txn) {
  record.set_drain_changes(record.drain_changes() + 1);
  record.mutable_drain_words()->append(word);
  txn.puts.push_back({keys::kHolders + holder, record.SerializeAsString()});
}

}  // namespace

bool can_do_without(const Directory& directory, const std::string& holder) {
  std::set<std::string> groups_left;
  for (const auto& [name, other] : directory.holders) {
    if (name != holder && !other.draining()) groups_left.insert(other.group());
  }
  return groups_left.size() >= kCopies;
}

Async<> set_draining(Catalog& catalog, const Roster& roster, std::string holder, bool draining, Permit permit) {
  const std::string word = random_word();
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    record::Holder record = record_of(directory, holder);
    if (record.drain_words().find(word) != std::string::npos) return;
    // A call that changes nothing is recorded too, since the catalog may yet be told of one that it has forgotten.
    permit.require();
    const bool emptying = draining && !roster.find(record.id())->has_failed();
    if (record.draining() != draining || record.emptying() != emptying)
      permit.require_for(keys::kHolders + holder, directory);
    if (!draining && record.revoked()) throw Fault(FaultKind::conflict, "revoked", "a revoked holder cannot come back");
    if (draining && !record.draining() && !can_do_without(directory, holder)) {
      throw Fault(FaultKind::conflict, "too_few_groups",
                  "that would leave fewer than three groups: add a holder first");
    }
    record.set_draining(draining);
    record.set_emptying(emptying);
    put_drain(holder, std::move(record), word, txn);
  };
  co_await edit_in_time(catalog, plan);
}

Async<> note_emptied(Catalog& catalog, std::string holder, std::string drain_words) {
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    record::Holder record = record_of(directory, holder);
    if (!record.emptying() || record.drain_words() != drain_words) return;
    record.set_emptying(false);
    put_drain(holder, std::move(record), random_word(), txn);
  };
  co_await catalog.edit(plan);
}

Async<> revoke_holder(Revocations& revocations, std::string holder, Permit permit) {
  validate_name(holder);
  const Revocations::Plan plan = [&](const Directory& directory, Txn& txn) -> std::optional<record::Revocation> {
    const auto known = directory.holders.find(holder);
    if (known != directory.holders.end() && known->second.revoked()) return std::nullopt;
    permit.require();
    if (known == directory.holders.end() &&
        (directory.gateway_urls.contains(holder) || directory.admin_tokens.contains(holder))) {
      throw Fault(FaultKind::conflict, "not_a_holder",
                  holder +
                      " is a gateway, and only holders can be revoked: `dlvr retire` it, and if its keys are lost, "
                      "make a new site");
    }
    return shut_out_holder(directory, holder, txn);
  };
  co_await revocations.withdraw("holder/" + holder, plan);
}

Async<> write_off_sessions(Catalog& catalog, const Session& own, std::string gateway, Permit permit) {
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    for (const auto& [id, session] : directory.sessions) {
      if (session.gateway() != gateway || id == own.id() || txn.deletes.size() == kMaxTxnOperations / 2) continue;
      permit.require_for(keys::kGateways + gateway, directory);
      txn.deletes.push_back({keys::kSessions + id});
    }
  };
  co_await edit_in_time(catalog, plan);
}

Async<> retire_gateway(Catalog& catalog, Revocations& revocations, std::string gateway, Permit permit) {
  co_await catalog.catch_up();
  const bool was_listed = catalog.directory().gateway_urls.contains(gateway);
  const Revocations::Plan plan = [&](const Directory& directory, Txn& txn) -> std::optional<record::Revocation> {
    if (!was_listed || !directory.gateway_urls.contains(gateway)) return std::nullopt;
    permit.require_for(keys::kGateways + gateway, directory);
    if (directory.gateway_urls.size() == 1) {
      throw Fault(FaultKind::conflict, "last_gateway", "that would leave no gateway: add one first");
    }
    txn.deletes.push_back({keys::kGateways + gateway});
    record::Revocation revocation;
    revocation.set_gateway(gateway);
    for (const auto& [id, session] : directory.sessions) {
      if (session.gateway() == gateway) revocation.add_ends(id);
    }
    return revocation;
  };
  co_await revocations.withdraw("gateway/" + gateway, plan);
  if (was_listed) co_return;
  throw Fault(FaultKind::not_found, "no_such_gateway", "no gateway has that name: `dlvr status` lists them");
}

}  // namespace dlvr
