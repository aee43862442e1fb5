#include "gateway/access/revoking.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "catalog/records/keys.h"
#include "common/base/secret.h"

namespace dlvr {
namespace {

record::Holder record_as_leaver(const Directory& directory, const std::string& name) {
  record::Holder record;
  if (const auto known = directory.holders.find(name); known != directory.holders.end()) {
    record = known->second;
  } else {
    record.set_id(directory.holders.size());
  }
  record.set_draining(true);
  return record;
}

}  // namespace

record::Revocation shut_out_holder(const Directory& directory, const std::string& name, Txn& txn) {
  record::Holder record = record_as_leaver(directory, name);
  if (record.revoked() && record.drained()) record.set_replaced(true);
  record.set_drained(false);
  record.set_revoked(true);
  txn.puts.push_back({keys::kHolders + name, record.SerializeAsString()});
  record::Revocation revocation;
  revocation.set_holder(name);
  return revocation;
}

record::Revocation remove_token(const std::string& hash, Txn& txn, const std::string& user) {
  txn.deletes.push_back({keys::kTokens + hash});
  txn.puts.push_back({keys::kLostTokens + hash, user});
  record::Revocation revocation;
  revocation.set_token_hash(hash);
  return revocation;
}

void record_admin_token(const Directory& directory, const std::string& gateway, const std::string& hash, Txn& txn) {
  const auto last = directory.admin_tokens.find(gateway);
  if (directory.lost_tokens.contains(hash)) return;  // It was put back, and is refused.
  if (last == directory.admin_tokens.end() || last->second != hash) txn.puts.push_back({keys::kAdmins + gateway, hash});
  std::set<std::string> replaced;
  for (const auto& [name, other] : directory.admin_tokens) {
    if (!other.empty() && other != hash && !directory.lost_tokens.contains(other)) replaced.insert(other);
  }
  for (const std::string& other : replaced) put_revocation("admin/" + other, remove_token(other, txn), txn);
}

bool remembers_revocation(const Directory& directory, const std::string& name, bool was_drained) {
  const auto holder = directory.holders.find(name);
  if (holder == directory.holders.end()) return false;
  return holder->second.drained() ? was_drained : holder->second.revoked();
}

bool revoke_holder_again(const Directory& directory, const std::string& name, bool was_drained, Txn& txn) {
  if (remembers_revocation(directory, name, was_drained)) return false;
  if (was_drained) {
    spdlog::warn("the catalog has forgotten that holder {} was drained, so it is drained again", name);
    record::Holder record = record_as_leaver(directory, name);
    record.set_emptying(false);
    record.set_drained(true);
    txn.puts.push_back({keys::kHolders + name, record.SerializeAsString()});
    return true;
  }
  spdlog::warn("the catalog has forgotten that holder {} was revoked, so it is revoked again", name);
  put_revocation("holder/" + name, shut_out_holder(directory, name, txn), txn);
  return true;
}

void put_revocation(const std::string& subject, record::Revocation revocation, Txn& txn) {
  revocation.set_id(random_id());
  txn.puts.push_back(
      {fmt::format("{}{}/{:016x}", keys::kRevocations, subject, revocation.id()), revocation.SerializeAsString()});
}

}  // namespace dlvr
