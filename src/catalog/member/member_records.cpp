#include "catalog/member/member_records.h"

#include <fmt/format.h>

#include "catalog/member/etcd.h"
#include "catalog/records/checksum.h"
#include "catalog/records/keys.h"
#include "common/base/secret.h"

namespace dlvr {
namespace {

std::string transact(const NodeConfig& config, const std::string& address, const std::string& request) {
  return wait_for(call_member(config, address, "/v3/kv/txn", nlohmann::json::parse(request))).dump();
}

}  // namespace

std::optional<std::string> read_through_member(const NodeConfig& config, const std::string& client_address,
                                               const std::string& key) {
  Snapshot snapshot = etcd_json::read_answer(transact(config, client_address, etcd_json::read_request({{key}})));
  std::vector<KeyValue>& found = snapshot.ranges.at(0);
  if (found.empty() || integrity_of(key, found[0].value) != Integrity::intact) return std::nullopt;
  remove_checksum(found[0].value);
  return std::move(found[0].value);
}

void commit_through_member(const NodeConfig& config, const std::string& client_address, Txn txn) {
  txn.puts.push_back({keys::kBeacon, fmt::format("{:016x}", random_id())});
  for (Txn::Put& put : txn.puts) append_checksum(put.key, put.value);
  transact(config, client_address, etcd_json::txn_request(txn));
}

}  // namespace dlvr
