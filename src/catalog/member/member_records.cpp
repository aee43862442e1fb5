#include "catalog/member/member_records.h"

#include <fmt/format.h>

#include "catalog/member/etcd.h"
#include "catalog/records/checksum.h"
#include "catalog/records/keys.h"
#include "common/base/secret.h"

namespace dlvr {

void commit_through_member(const NodeConfig& config, const std::string& client_address, Txn txn) {
  txn.puts.push_back({keys::kBeacon, fmt::format("{:016x}", random_id())});
  for (Txn::Put& put : txn.puts) append_checksum(put.key, put.value);
  wait_for(call_member(config, client_address, "/v3/kv/txn", nlohmann::json::parse(etcd_json::txn_request(txn))));
}

}  // namespace dlvr
