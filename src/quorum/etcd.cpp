#include "quorum/etcd.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/fault.h"
#include "net/address.h"
#include "net/credentials.h"

namespace dlvr {
namespace {

void require_config(bool holds, const char* otherwise) {
  if (!holds) throw Fault(FaultKind::bad_input, "bad_config", otherwise);
}

void append(CommandLine& command, const CommandLine& more) { command.insert(command.end(), more.begin(), more.end()); }

CommandLine tls_flags(const CredentialFiles& files, const std::string& prefix) {
  return {prefix + "client-cert-auth", prefix + "trusted-ca-file=" + files.authority.string(),
          prefix + "cert-file=" + files.certificate.string(), prefix + "key-file=" + files.key.string()};
}

}  // namespace

std::vector<EtcdMember> configured_members(const NodeConfig& config) {
  const auto& [endpoints, peers] = config.catalog;
  require_config(peers.size() == endpoints.size(), "catalog.peers and catalog.endpoints must list the same members");
  std::vector<EtcdMember> members;
  for (size_t i = 0; i < peers.size(); ++i) {
    const size_t equals = peers[i].find('=');
    require_config(equals != std::string::npos, "each of catalog.peers must be name=host:port");
    members.push_back({peers[i].substr(0, equals), peers[i].substr(equals + 1), endpoints[i]});
  }
  return members;
}

EtcdMember own_member(const NodeConfig& config) {
  const auto members = configured_members(config);
  const auto own = std::ranges::find(members, config.name, &EtcdMember::name);
  require_config(own != members.end(), "catalog.peers must include this node");
  return *own;
}

std::string own_peer_listen(const NodeConfig& config) {
  return HostPort{HostPort::parse(config.listen).host, HostPort::parse(own_member(config).peer_address).port}
      .to_string();
}

std::filesystem::path etcd_dir(const NodeConfig& config) { return config.data_dir / "etcd"; }

CommandLine identity_flags(const NodeConfig& config, const std::vector<EtcdMember>& members) {
  std::string cluster;
  for (const EtcdMember& member : members)
    cluster += (cluster.empty() ? "" : ",") + member.name + "=" + member.peer_url();
  return {"--name=" + config.name, "--data-dir=" + etcd_dir(config).string(), "--initial-cluster=" + cluster,
          "--initial-advertise-peer-urls=" + own_member(config).peer_url()};
}

CommandLine etcd_command(const NodeConfig& config, const std::vector<EtcdMember>& members, ClusterState state) {
  CommandLine command = {
      "etcd",
      state == ClusterState::founding ? "--initial-cluster-state=new" : "--initial-cluster-state=existing",
      "--listen-client-urls=https://" + config.listen,
      "--advertise-client-urls=https://" + own_member(config).client_address,
      "--listen-peer-urls=https://" + own_peer_listen(config),
      "--pre-vote",
      "--strict-reconfig-check=false",  // It would forbid replacing one member while another is down.
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=1m",  // History counts against the quota, and each commit adds whole pages.
      "--snapshot-count=10000",          // The log since the last snapshot stays in memory.
      "--max-txn-ops=256",
      "--quota-backend-bytes=8589934592",
      "--logger=zap",
      "--log-level=" + std::string(config.log_level == "debug" ? "info" : "error"),
  };
  const auto files = CredentialFiles::of_catalog(config.keys_dir);
  append(command, identity_flags(config, members));
  append(command, tls_flags(files, "--"));
  append(command, tls_flags(files, "--peer-"));
  return command;
}

std::string etcdctl(const NodeConfig& config, const std::string& client_address, const CommandLine& arguments,
                    Duration timeout) {
  const auto files = CredentialFiles::of_catalog(config.keys_dir);
  CommandLine command = {"etcdctl",
                         "--endpoints=https://" + client_address,
                         "--cacert=" + files.authority.string(),
                         "--cert=" + files.certificate.string(),
                         "--key=" + files.key.string(),
                         fmt::format("--command-timeout={}s", to_seconds(timeout))};
  append(command, arguments);
  return output_of(command);
}

}  // namespace dlvr
