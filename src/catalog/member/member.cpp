#include "catalog/member/member.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <thread>

#include "catalog/member/backup.h"
#include "catalog/member/cold_start.h"
#include "catalog/member/disk.h"
#include "catalog/member/environment.h"
#include "catalog/member/etcd.h"
#include "catalog/member/rejoin.h"
#include "catalog/member/survey.h"
#include "catalog/member/torn_snapshots.h"
#include "catalog/member/wal.h"
#include "catalog/records/recovering.h"
#include "common/base/fault.h"
#include "common/net/resolve.h"
#include "common/node/process.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPause = 50ms;
constexpr Duration kPauseAfterFailure = 300ms, kPauseForOperator = 3s;
constexpr Duration kPortPatience = 10s;
constexpr int kTriesOfADisk = 3;

void require_etcd_fits_disk(const NodeConfig& config) {
  require_next_etcd(installed_etcd(), version_of_disk(etcd_dir(config)), "this member's disk");
}

// It does not listen, which the others would take for a running etcd.
bool can_bind(const std::string& address) {
  const HostPort where = HostPort::parse(address);
  const asio::ip::tcp::endpoint endpoint = wait_for(resolve_host(where)).at(0);
  asio::io_context loop;
  asio::ip::tcp::acceptor acceptor(loop, endpoint.protocol());
  acceptor.set_option(asio::socket_base::reuse_address(true));
  boost::system::error_code taken;
  return !acceptor.bind(endpoint, taken);
}

// If this member was killed while etcd ran as its child, that child outlives it for a moment, and has the ports.
void wait_for_own_ports(const NodeConfig& config) {
  const Time give_up = Clock::now() + kPortPatience;
  for (const std::string& address : {config.listen, own_peer_listen(config)}) {
    for (; !can_bind(address); std::this_thread::sleep_for(kPauseAfterFailure)) {
      if (Clock::now() > give_up) throw Fault(FaultKind::unavailable, "cannot_listen", "cannot listen on " + address);
      spdlog::info("cannot listen on {}; trying again", address);
    }
  }
}

// Tries etcd as a child. It stops by itself if its files are damaged, if they contradict the leader's log, or if the
// others have removed it. Beside a quorum the try lasts until it has caught up, however long that takes. Otherwise it
// only opens its files, since it would be elected and then stopped.
bool etcd_runs_on_disk(const NodeConfig& config, const std::optional<ServingMember>& quorum,
                       const std::filesystem::path& cold_keys) {
  const EtcdMember own = own_member(config);
  const CommandLine command = etcd_command(config, etcd_dir(config), configured_members(config), "", cold_keys);
  for (int attempt = 0; attempt < kTriesOfADisk; ++attempt) {
    wait_for_own_ports(config);
    remove_torn_snapshots(etcd_dir(config));
    for (Child etcd(command); etcd.is_running();) {
      if (wait_for(quorum ? has_quorum(config, own.client_address) : has_opened(config, own.peer_address))) {
        return true;
      }
      if (quorum) promote_if_learner(config, quorum->client_address);
      std::this_thread::sleep_for(kPause);
    }
  }
  return false;
}

void pause_after(const Fault& fault) {
  spdlog::warn("joining failed, and will be tried again: {}", fault.what());
  std::this_thread::sleep_for(fault.kind == FaultKind::conflict ? kPauseForOperator : kPauseAfterFailure);
}

bool is_seated_here(const NodeConfig& config, const ServingMember& quorum) {
  try {
    update_seats(config, quorum.client_address);
    return true;
  } catch (const Fault& fault) {
    pause_after(fault);
    return false;
  }
}

struct Start {
  std::string founding_token;
  bool needs_post_start = false;
  std::filesystem::path cold_keys;
};

Start make_disk_fit_to_vote(const NodeConfig& config) {
  wait_for_own_ports(config);
  MemberDisk disk = inspect_disk(etcd_dir(config));
  if (disk.kind == MemberDisk::intact) require_etcd_fits_disk(config);  // Before the others count on it.
  while (true) {
    const auto [quorum, is_cold] = wait_for_quorum_or_turn(config, disk);
    if (quorum) require_next_etcd(installed_etcd(), quorum->version, "the other members' catalog");
    if (disk.kind == MemberDisk::founding) return {disk.token, true};  // Even if late: it has never voted.
    if (disk.kind == MemberDisk::restored && !quorum) {
      unpack_snapshot(config, disk.token);
      disk = inspect_disk(etcd_dir(config));
      continue;
    }
    if (quorum && disk.cluster != 0 && disk.cluster != quorum->cluster) {
      spdlog::warn("the others have another catalog than this member's disk, as after a restore");
    } else if (disk.kind == MemberDisk::intact) {
      require_etcd_fits_disk(config);  // It may have been a copy until now.
      if (quorum && !is_seated_here(config, *quorum)) continue;
      if (is_cold) note_cold_start(config);
      const std::filesystem::path cold_keys = has_unmarked_cold_start(config) ? make_cold_keys(config) : "";
      if (is_cold) raise_term(etcd_dir(config), first_term_of_next_era(disk.log.term));
      if (etcd_runs_on_disk(config, quorum, cold_keys)) {
        if (is_cold) raise_term(etcd_dir(config), first_term_of_next_era(disk.log.term));  // If it had to be mended.
        return {.needs_post_start = !quorum || !cold_keys.empty(), .cold_keys = cold_keys};
      }
      spdlog::error("etcd does not run on this member's disk");
      disk = {MemberDisk::damaged};
      continue;
    }
    if (!quorum) continue;
    try {
      spdlog::info("this member has no intact disk, so it joins afresh");
      rejoin_afresh(config, quorum->client_address);
      return {};
    } catch (const Fault& fault) {
      if (!std::filesystem::exists(etcd_dir(config))) disk = {MemberDisk::empty};
      pause_after(fault);
    }
  }
}

}  // namespace

void run_catalog_member(const NodeConfig& config, CommandLine post_start) {
  become_node(config);
  for (const std::string& name : prepare_environment_for_etcd()) spdlog::info("{} is not passed on to etcd", name);
  spdlog::info("this member has etcd {}", installed_etcd().to_string());
  const Start start = make_disk_fit_to_vote(config);
  note_start(config);
  remove_torn_snapshots(etcd_dir(config));
  std::optional<Child> post_start_process;  // It lasts through the exec, and no longer than etcd.
  post_start.push_back(start.cold_keys);
  if (start.needs_post_start) post_start_process.emplace(post_start);
  spdlog::info("starting etcd");
  replace_process(
      etcd_command(config, etcd_dir(config), configured_members(config), start.founding_token, start.cold_keys));
}

void trust_catalog_disk(const NodeConfig& config) {
  if (inspect_disk(etcd_dir(config)).kind != MemberDisk::copy) {
    throw Fault(FaultKind::conflict, "no_copy", etcd_dir(config).string() + " is not a copied disk");
  }
  stamp_disk(etcd_dir(config));
}

}  // namespace dlvr
