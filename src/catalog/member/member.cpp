#include "catalog/member/member.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdlib>
#include <thread>

#include "catalog/member/disk.h"
#include "catalog/member/etcd.h"
#include "catalog/member/rejoin.h"
#include "catalog/member/survey.h"
#include "common/base/fault.h"
#include "common/base/hash.h"
#include "common/net/credentials.h"
#include "common/net/resolve.h"
#include "common/node/process.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPause = 50ms;
constexpr Duration kPauseAfterFailure = 300ms;
constexpr Duration kPortPatience = 10s;
constexpr int kTriesOfADisk = 3;

// etcdctl refuses to run if a variable and a flag both set something.
void ignore_etcdctl_variables() {
  std::vector<std::string> names;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (text.starts_with("ETCDCTL_")) names.emplace_back(text.substr(0, text.find('=')));
  }
  for (const std::string& name : names) unsetenv(name.c_str());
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
bool etcd_runs_on_disk(const NodeConfig& config, bool beside_quorum) {
  const EtcdMember own = own_member(config);
  for (int attempt = 0; attempt < kTriesOfADisk; ++attempt) {
    wait_for_own_ports(config);
    for (Child etcd(etcd_command(config, etcd_dir(config), configured_members(config))); etcd.is_running();) {
      if (wait_for(beside_quorum ? has_quorum(config, own.client_address) : has_opened(config, own.peer_address))) {
        return true;
      }
      std::this_thread::sleep_for(kPause);
    }
  }
  return false;
}

// Gives a token if the member is to found a catalog.
std::string make_disk_fit_to_vote(const NodeConfig& config) {
  wait_for_own_ports(config);
  for (MemberDisk disk = inspect_disk(etcd_dir(config));;) {
    const auto quorum = wait_for_quorum_or_turn(config, disk);
    if (disk.kind == MemberDisk::founding) return disk.token;  // Even if it is late: it has never voted.
    if (disk.kind == MemberDisk::intact) {
      if (etcd_runs_on_disk(config, quorum.has_value())) return "";
      spdlog::error("etcd does not run on this member's disk");
      disk = {MemberDisk::damaged};
      continue;
    }
    if (!quorum) continue;
    try {
      spdlog::info("this member has no intact disk, so it joins afresh");
      rejoin_afresh(config, *quorum);
      return "";
    } catch (const Fault& fault) {
      spdlog::warn("joining failed, and will be tried again: {}", fault.what());
      if (!std::filesystem::exists(etcd_dir(config))) disk = {MemberDisk::empty};
      std::this_thread::sleep_for(kPauseAfterFailure);
    }
  }
}

}  // namespace

void run_catalog_member(const NodeConfig& config) {
  become_node(config);
  ignore_etcdctl_variables();
  setenv("GOMAXPROCS", "4", 0);  // More threads only add wake-ups at the catalog's rate of writes.
  const std::string token = make_disk_fit_to_vote(config);
  spdlog::info("starting etcd");
  replace_process(etcd_command(config, etcd_dir(config), configured_members(config), token));
}

void trust_catalog_disk(const NodeConfig& config) {
  ignore_etcdctl_variables();
  if (inspect_disk(etcd_dir(config)).kind != MemberDisk::copy) {
    throw Fault(FaultKind::conflict, "no_copy", etcd_dir(config).string() + " is not a copied disk");
  }
  stamp_disk(etcd_dir(config));
}

void back_up_catalog(const NodeConfig& config, const std::filesystem::path& file) {
  ignore_etcdctl_variables();
  const auto keys = CredentialFiles::of_catalog(config.keys_dir);
  std::string problem = "none has a quorum";
  for (const std::string& address : config.catalog.endpoints) {
    if (!wait_for(has_quorum(config, address))) continue;  // It would give an old snapshot.
    try {
      output_of({"etcdctl", "--endpoints=https://" + address, "--cacert=" + keys.authority.string(),
                 "--cert=" + keys.certificate.string(), "--key=" + keys.key.string(), "--dial-timeout=10s",
                 "--command-timeout=1h", "snapshot", "save", std::filesystem::absolute(file)});
      return;
    } catch (const Fault& fault) {
      problem = fault.what();
    }
  }
  throw Fault(FaultKind::unavailable, "no_catalog", "no member gave a snapshot: " + problem);
}

void restore_catalog_member(const NodeConfig& config, const std::filesystem::path& file) {
  become_node(config);
  ignore_etcdctl_variables();
  if (std::filesystem::exists(etcd_dir(config))) {
    throw Fault(FaultKind::conflict, "not_empty", "move " + etcd_dir(config).string() + " away first");
  }
  CommandLine command = {"etcdctl", "snapshot", "restore", std::filesystem::absolute(file)};
  // The same on every member, and new, so that gateways and members from before notice that this is another cluster.
  const std::string summary = output_of({"etcdctl", "snapshot", "status", std::filesystem::absolute(file)});
  command.push_back(fmt::format("--initial-cluster-token={:x}", checksum(std::as_bytes(std::span(summary)))));
  std::ranges::copy(identity_flags(config, etcd_dir(config), configured_members(config)), std::back_inserter(command));
  output_of(command);
  stamp_disk(etcd_dir(config));
}

}  // namespace dlvr
