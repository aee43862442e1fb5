// etcd's command lines, from a node's config, and calls to its members.
#pragma once

#include <nlohmann/json.hpp>

#include <optional>
#include <string>
#include <vector>

#include "catalog/member/etcd_version.h"
#include "common/net/async.h"
#include "common/node/child.h"
#include "common/node/config.h"

namespace dlvr {

// For one question to a member, with its connection. Past it the member is asked again: nothing else follows.
constexpr Duration kMemberPatience = std::chrono::seconds(10);

struct EtcdMember {
  std::string name, peer_address, client_address;

  std::string peer_url() const { return "https://" + peer_address; }
};

// Pairs catalog.peers with catalog.endpoints. Throws a Fault unless they match, and include this node.
std::vector<EtcdMember> configured_members(const NodeConfig& config);
EtcdMember own_member(const NodeConfig& config);

// Where this node listens for its peers.
std::string own_peer_listen(const NodeConfig& config);

// The flags that name this member, its folder and its cluster. etcd reads the names only when the folder is empty.
CommandLine identity_flags(const NodeConfig& config, const std::filesystem::path& folder,
                           const std::vector<EtcdMember>& members);

// With a token, an empty folder founds a catalog. `cold_keys` is from make_cold_keys().
CommandLine etcd_command(const NodeConfig& config, const std::filesystem::path& folder,
                         const std::vector<EtcdMember>& members, const std::string& founding_token = "",
                         const std::filesystem::path& cold_keys = {});

// Calls one member's JSON gateway. Throws an unavailable Fault.
Async<nlohmann::json> call_member(const NodeConfig& config, std::string client_address, std::string path,
                                  nlohmann::json request);

uint64_t cluster_of_answer(const nlohmann::json& answer);

// The id of the member's catalog, if it answers a read that needs a quorum.
Async<std::optional<uint64_t>> cluster_with_quorum(const NodeConfig& config, std::string client_address);
Async<bool> has_quorum(const NodeConfig& config, std::string client_address);

// A member whose writes were outvoted still answers reads, but none that goes through the log.
Async<bool> follows_log(const NodeConfig& config, std::string client_address);

// How many members vote. Nothing if gateways would not call this one, as before it has marked a cold start.
Async<std::optional<size_t>> voters_if_open(const NodeConfig& config, std::string client_address);

Async<std::optional<CatalogVersion>> ask_version(const NodeConfig& config, std::string address);

// Whether etcd has read its files, after which it answers on its peer port.
Async<bool> has_opened(const NodeConfig& config, std::string peer_address);

// Whether whatever listens there shows a certificate that this node's authority did not issue.
Async<bool> has_other_authority(const NodeConfig& config, std::string peer_address);

// What a running etcd says of itself on its peer port, with or without a quorum.
struct SelfReport {
  uint64_t cluster = 0;
  bool votes = false;  // Also false for a moment while it replays its log.
};
Async<std::optional<SelfReport>> ask_self_report(const NodeConfig& config, EtcdMember member);

// Whether the etcd at this address says that the member with this id has been removed. It needs no quorum for that.
Async<bool> says_removed(const NodeConfig& config, std::string peer_address, uint64_t cluster, uint64_t member);

// etcd serves clients only once it has had a quorum, but its ports are open from the start.
Async<bool> is_listening(std::string address);

// For code that has no loop of its own.
template <class T>
T wait_for(Async<T> work) {
  asio::io_context loop;
  return run_until_done(loop, std::move(work));
}

}  // namespace dlvr
