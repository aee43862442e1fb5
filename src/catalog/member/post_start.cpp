#include "catalog/member/post_start.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "catalog/member/cold_start.h"
#include "catalog/member/disk.h"
#include "catalog/member/etcd.h"
#include "catalog/member/member_records.h"
#include "catalog/member/rejoin.h"
#include "catalog/member/wal.h"
#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/base/fault.h"

namespace dlvr {
namespace {

constexpr Duration kPause = std::chrono::milliseconds(100);

// A gateway tells a restore by the catalog's record of its identity, which a back-up of 0.2.0 lacks.
void mark_as_restored(const NodeConfig& config, const std::string& address, uint64_t cluster) {
  const std::string once = keys::kRestored + std::to_string(cluster);
  Txn txn{.unchanged = {{once, 0}, {keys::kOrigin, 0}}, .puts = {{once}, {keys::kEdition}}};
  plan_restore(txn);
  commit_through_member(config, address, std::move(txn));
}

}  // namespace

void run_post_start(const NodeConfig& config, const std::filesystem::path& cold_keys) {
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
      if (is_from_snapshot(etcd_dir(config))) mark_as_restored(config, address, *cluster);
      if (has_unmarked_cold_start(config)) mark_cold_start(config, address, cold_keys);
      if (!promote_if_learner(config, address)) continue;
      return update_seats(config, address);
    } catch (const Fault& fault) {
      if (fault.kind == FaultKind::conflict) return;  // Its old address may be another name of this machine.
    }
  }
}

}  // namespace dlvr
