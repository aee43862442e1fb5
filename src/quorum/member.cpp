#include "quorum/member.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <thread>

#include "base/fault.h"
#include "base/hash.h"
#include "node/process.h"
#include "quorum/etcd.h"
#include "quorum/rejoin.h"
#include "quorum/survey.h"
#include "quorum/wal.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

void make_disk_fit_to_vote(const NodeConfig& config) {
  while (const auto quorum = wait_for_quorum_or_turn(config)) {
    try {
      spdlog::info("the catalog has a quorum, so this member joins afresh");
      return rejoin_afresh(config, *quorum);
    } catch (const Fault& fault) {
      spdlog::warn("joining failed, and will be tried again: {}", fault.what());
      std::this_thread::sleep_for(200ms);
    }
  }
  spdlog::info("the catalog has no quorum, and this member's log is among the newest");
}

}  // namespace

void run_catalog_member(const NodeConfig& config, bool founding) {
  become_node(config);
  setenv("GOMAXPROCS", "4", 0);  // More threads only add wake-ups at the catalog's rate of writes.
  // The first leader is elected in term 2, so an earlier log is what a founding that was cut short has left.
  if (founding && last_log_position(etcd_dir(config)).term < 2) {
    std::filesystem::remove_all(etcd_dir(config));
  } else {
    founding = false;
    make_disk_fit_to_vote(config);
  }
  spdlog::info("starting etcd");
  replace_process(
      etcd_command(config, configured_members(config), founding ? ClusterState::founding : ClusterState::existing));
}

void back_up_catalog(const NodeConfig& config, const std::filesystem::path& file) {
  std::string problem = "catalog.endpoints is empty";
  for (const std::string& address : config.catalog.endpoints) {
    try {
      etcdctl(config, address, {"get", "quorum"});  // A member without a quorum would give an old snapshot.
      etcdctl(config, address, {"snapshot", "save", std::filesystem::absolute(file)}, 1h);
      return;
    } catch (const Fault& fault) {
      problem = fault.what();
    }
  }
  throw Fault(FaultKind::unavailable, "no_catalog", "no member gave a snapshot: " + problem);
}

void restore_catalog_member(const NodeConfig& config, const std::filesystem::path& file) {
  become_node(config);
  if (std::filesystem::exists(etcd_dir(config))) {
    throw Fault(FaultKind::conflict, "not_empty", "move " + etcd_dir(config).string() + " away first");
  }
  CommandLine command = {"etcdctl", "snapshot", "restore", std::filesystem::absolute(file)};
  // The same on every member, and new, so that gateways and members from before notice that this is another cluster.
  const std::string summary = output_of({"etcdctl", "snapshot", "status", std::filesystem::absolute(file)});
  command.push_back(fmt::format("--initial-cluster-token={:x}", checksum(std::as_bytes(std::span(summary)))));
  std::ranges::copy(identity_flags(config, configured_members(config)), std::back_inserter(command));
  output_of(command);
}

}  // namespace dlvr
