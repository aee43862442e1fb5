// The command lines of etcd and etcdctl, from a node's config.
#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "node/child.h"
#include "node/config.h"

namespace dlvr {

struct EtcdMember {
  std::string name, peer_address, client_address;

  std::string peer_url() const { return "https://" + peer_address; }
};

// Pairs catalog.peers with catalog.endpoints. Throws a Fault unless they match, and include this node.
std::vector<EtcdMember> configured_members(const NodeConfig& config);
EtcdMember own_member(const NodeConfig& config);

// Where this node listens for its peers.
std::string own_peer_listen(const NodeConfig& config);

std::filesystem::path etcd_dir(const NodeConfig& config);

// The flags that name this member and its cluster. etcd reads them only when its folder is empty.
CommandLine identity_flags(const NodeConfig& config, const std::vector<EtcdMember>& members);

enum class ClusterState { founding, existing };
CommandLine etcd_command(const NodeConfig& config, const std::vector<EtcdMember>& members, ClusterState state);

// Runs etcdctl against one member, and gives its output. Throws an unavailable Fault if it fails.
std::string etcdctl(const NodeConfig& config, const std::string& client_address, const CommandLine& arguments,
                    Duration timeout = std::chrono::seconds(3));

}  // namespace dlvr
