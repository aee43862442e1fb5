#include "gateway/access/retiring.h"

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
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

bool can_do_without(const Directory& directory, const std::string& holder) {
  std::set<std::string> groups_left;
  for (const auto& [name, other] : directory.holders) {
    if (name != holder && !other.draining()) groups_left.insert(other.group());
  }
  return groups_left.size() >= kCopies;
}

}  // namespace

Async<> set_draining(Catalog& catalog, std::string holder, bool draining, Permit permit) {
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    record::Holder record = record_of(directory, holder);
    if ((record.revoked() || record.drained()) && !draining) {
      throw Fault(FaultKind::conflict, "revoked",
                  holder + " has been drained or revoked, which is final: install its machine under a new name");
    }
    if (record.revoked() || record.draining() == draining) return;
    permit.require_for(keys::kHolders + holder, directory);
    if (draining && !record.draining() && !can_do_without(directory, holder)) {
      throw Fault(FaultKind::conflict, "too_few_groups",
                  "that would leave fewer than three groups: add a holder first");
    }
    record.set_draining(draining);
    record.set_emptying(draining);
    txn.puts.push_back({keys::kHolders + holder, record.SerializeAsString()});
  };
  co_await edit_in_time(catalog, plan);
}

Async<> end_drain(Revocations& revocations, std::string holder, Revision checked, Permit permit) {
  const Revocations::Plan plan = [&](const Directory& directory, Txn& txn) -> std::optional<record::Revocation> {
    record::Holder record = record_of(directory, holder);
    if (record.revoked()) return std::nullopt;
    permit.require();
    if (directory.last_change_of(keys::kHolders + holder) != checked) {
      throw Fault(FaultKind::unavailable, "catalog_changed", "the holder's record has changed meanwhile");
    }
    if (is_draining_again(record)) plan_giving_up(directory, record.id(), txn);
    record.set_emptying(false);
    record.set_drained(true);
    record.set_revoked(true);
    txn.puts.push_back({keys::kHolders + holder, record.SerializeAsString()});
    record::Revocation revocation;
    revocation.set_holder(holder);
    revocation.set_drained(true);
    return revocation;
  };
  co_await revocations.withdraw("holder/" + holder, plan);
}

Async<> revoke_holder(Revocations& revocations, std::string holder, Permit permit) {
  validate_name(holder);
  const Revocations::Plan plan = [&](const Directory& directory, Txn& txn) -> std::optional<record::Revocation> {
    const auto known = directory.holders.find(holder);
    if (known != directory.holders.end() && known->second.revoked() && !known->second.drained()) return std::nullopt;
    permit.require();
    if (known == directory.holders.end() &&
        (directory.gateway_urls.contains(holder) || directory.admin_tokens.contains(holder))) {
      throw Fault(FaultKind::conflict, "not_a_holder",
                  holder +
                      " is a gateway, and only holders can be revoked: `dlvr retire` it, and if its keys are lost, "
                      "make a new site");
    }
    if (known != directory.holders.end() && !known->second.revoked())
      plan_giving_up(directory, known->second.id(), txn);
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
