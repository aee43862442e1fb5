#include "catalog/member/aftercare.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "catalog/member/disk.h"
#include "catalog/member/etcd.h"
#include "catalog/member/rejoin.h"
#include "catalog/member/wal.h"
#include "catalog/records/checksum.h"
#include "catalog/records/etcd_json.h"
#include "catalog/records/keys.h"
#include "common/base/fault.h"
#include "common/base/secret.h"

namespace dlvr {
namespace {

constexpr Duration kPause = std::chrono::milliseconds(100);

void ask_for_recovery(const NodeConfig& config, const std::string& address) {
  Txn txn{.puts = {{keys::kUnsure}, {keys::kBeacon, fmt::format("{:016x}", random_id())}}};
  for (Txn::Put& put : txn.puts) append_checksum(put.key, put.value);
  wait_for(call_member(config, address, "/v3/kv/txn", nlohmann::json::parse(etcd_json::txn_request(txn))));
}

}  // namespace

void care_for_started_member(const NodeConfig& config) {
  const pid_t etcd = getppid();
  const uint64_t own_cluster = cluster_in(etcd_dir(config));
  std::vector<std::string> addresses = config.catalog.endpoints;
  std::ranges::iter_swap(addresses.begin(), std::ranges::find(addresses, own_member(config).client_address));
  for (size_t turn = 0;; ++turn) {
    std::this_thread::sleep_for(kPause);
    const std::string& address = addresses[turn % addresses.size()];
    try {
      const std::optional<uint64_t> cluster = wait_for(cluster_with_quorum(config, address));
      if (!cluster) continue;
      if (own_cluster != 0 && *cluster != own_cluster) {
        fmt::print(stderr, "the others have another catalog, so this member stops, and joins it at its next start\n");
        kill(etcd, SIGKILL);
        return;
      }
      if (std::filesystem::exists(unsure_mark(config))) ask_for_recovery(config, address);
      std::filesystem::remove(unsure_mark(config));
      if (!promote_if_learner(config, address)) continue;
      return update_own_address(config, address);
    } catch (const Fault& fault) {
      if (fault.kind == FaultKind::conflict) return;  // Its old address may be another name of this machine.
    }
  }
}

}  // namespace dlvr
