#include "catalog/member/etcd.h"

#include <boost/asio/experimental/awaitable_operators.hpp>
#include <fmt/format.h>

#include <algorithm>

#include "catalog/records/etcd_json.h"
#include "catalog/records/member_client.h"
#include "common/base/fault.h"
#include "common/net/address.h"
#include "common/net/credentials.h"
#include "common/net/tcp.h"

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

// Without a body, it is a GET.
Async<std::string> ask(const NodeConfig& config, std::string address, std::string path,
                       std::shared_ptr<const std::string> body, std::string* cluster = nullptr,
                       const MemberClient::Headers* headers = nullptr,
                       MemberClient::IfCold if_cold = MemberClient::IfCold::call) {
  const auto loop = co_await asio::this_coro::executor;
  Link link(static_cast<asio::io_context&>(loop.context()), {});
  MemberClient member(address, CredentialFiles::of_catalog(config.keys_dir), link, if_cold,
                      headers != nullptr ? *headers : MemberClient::Headers());
  std::string answer = co_await member.post(path, body, Clock::now() + kMemberPatience);
  if (cluster != nullptr) *cluster = member.cluster_header();
  co_return answer;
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

CommandLine identity_flags(const NodeConfig& config, const std::filesystem::path& folder,
                           const std::vector<EtcdMember>& members) {
  std::string cluster;
  for (const EtcdMember& member : members)
    cluster += (cluster.empty() ? "" : ",") + member.name + "=" + member.peer_url();
  return {"--name=" + config.name, "--data-dir=" + folder.string(), "--initial-cluster=" + cluster,
          "--initial-advertise-peer-urls=" + own_member(config).peer_url()};
}

CommandLine etcd_command(const NodeConfig& config, const std::filesystem::path& folder,
                         const std::vector<EtcdMember>& members, const std::string& founding_token,
                         const std::filesystem::path& cold_keys) {
  CommandLine command = {
      "etcd",
      founding_token.empty() ? "--initial-cluster-state=existing" : "--initial-cluster-token=" + founding_token,
      "--listen-client-urls=https://" + config.listen,
      "--advertise-client-urls=https://" + own_member(config).client_address,
      "--listen-peer-urls=https://" + own_peer_listen(config),
      "--pre-vote",
      "--strict-reconfig-check=false",  // It would forbid replacing one member while another is down.
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=1m",  // History counts against the quota, and each commit adds whole pages.
      "--snapshot-count=2000",           // The log since the last snapshot stays in memory, and 5,000 entries more.
      "--max-txn-ops=256",
      "--quota-backend-bytes=34359738368",
      "--logger=zap",
      "--log-level=" + std::string(config.log_level == "debug" ? "info" : "error"),
  };
  const auto files = CredentialFiles::of_catalog(config.keys_dir);
  append(command, identity_flags(config, folder, members));
  CredentialFiles served = files;
  if (!cold_keys.empty()) served.certificate = served.key = cold_keys;
  append(command, tls_flags(served, "--"));
  append(command, tls_flags(files, "--peer-"));
  return command;
}

Async<nlohmann::json> call_member(const NodeConfig& config, std::string client_address, std::string path,
                                  nlohmann::json request) {
  const auto body = std::make_shared<const std::string>(request.dump());
  const std::string answer = co_await ask(config, client_address, path, body);
  co_return nlohmann::json::parse(answer);
}

uint64_t cluster_of_answer(const nlohmann::json& answer) {
  return std::stoull(answer.at("header").at("cluster_id").get<std::string>());
}

Async<std::optional<uint64_t>> cluster_with_quorum(const NodeConfig& config, std::string client_address) {
  const nlohmann::json read_any_key = {{"key", "AA=="}};
  try {
    const nlohmann::json answer = co_await call_member(config, client_address, "/v3/kv/range", read_any_key);
    co_return cluster_of_answer(answer);
  } catch (const Fault&) {
    co_return std::nullopt;
  }
}

Async<bool> has_quorum(const NodeConfig& config, std::string client_address) {
  const std::optional<uint64_t> cluster = co_await cluster_with_quorum(config, std::move(client_address));
  co_return cluster.has_value();
}

Async<bool> follows_log(const NodeConfig& config, std::string client_address) {
  const auto body = std::make_shared<const std::string>(etcd_json::logged_read_request());
  try {
    co_await ask(config, client_address, "/v3/kv/txn", body);
    co_return true;
  } catch (const Fault&) {
    co_return false;
  }
}

Async<std::optional<size_t>> voters_if_open(const NodeConfig& config, std::string client_address) {
  const auto body = std::make_shared<const std::string>("{}");
  try {
    const std::string answer = co_await ask(config, client_address, "/v3/cluster/member/list", body, nullptr, nullptr,
                                            MemberClient::IfCold::refuse);
    co_return etcd_json::voters_answer(answer);
  } catch (const Fault&) {
    co_return std::nullopt;
  }
}

Async<std::optional<CatalogVersion>> ask_version(const NodeConfig& config, std::string address) {
  std::string text;
  try {
    text = co_await ask(config, address, "/version", nullptr);
  } catch (const Fault&) {
    co_return std::nullopt;
  }
  const nlohmann::json answer = nlohmann::json::parse(text, nullptr, false);
  if (!answer.is_object()) co_return std::nullopt;
  co_return CatalogVersion{EtcdVersion::find_in(answer.value("etcdserver", "")).value_or(kFirstEtcd),
                           EtcdVersion::find_in(answer.value("etcdcluster", ""))};
}

Async<bool> has_opened(const NodeConfig& config, std::string peer_address) {
  try {
    co_await ask(config, peer_address, "/version", nullptr);
    co_return true;
  } catch (const Fault&) {
    co_return false;
  }
}

Async<bool> has_other_authority(const NodeConfig& config, std::string peer_address) {
  try {
    co_await ask(config, peer_address, "/version", nullptr);
    co_return false;
  } catch (const Fault& refusal) {
    co_return std::string_view(refusal.what()).ends_with(MemberClient::kOtherAuthority);
  }
}

Async<std::optional<SelfReport>> ask_self_report(const NodeConfig& config, EtcdMember member) {
  std::string answer, cluster;
  try {
    answer = co_await ask(config, member.peer_address, "/members", nullptr, &cluster);
  } catch (const Fault&) {
    co_return std::nullopt;
  }
  const nlohmann::json seats = nlohmann::json::parse(answer, nullptr, false);
  const auto is_its_vote = [&](const nlohmann::json& seat) {
    return seat.at("peerURLs").at(0) == member.peer_url() && !seat.value("isLearner", false);
  };
  if (seats.is_discarded()) co_return std::nullopt;
  co_return SelfReport{std::strtoull(cluster.c_str(), nullptr, 16),
                       std::any_of(seats.begin(), seats.end(), is_its_vote)};
}

// It asks for a stream as that member would. The request names no receiver, so no stream is ever opened.
Async<bool> says_removed(const NodeConfig& config, std::string peer_address, uint64_t cluster, uint64_t member) {
  const MemberClient::Headers headers = {{"X-Etcd-Cluster-ID", fmt::format("{:x}", cluster)},
                                         {"X-Server-Version", "3.4.0"},
                                         {"X-Min-Cluster-Version", "3.0.0"}};
  const std::string path = fmt::format("/raft/stream/message/{:x}", member);
  try {
    co_await ask(config, peer_address, path, nullptr, nullptr, &headers);
    co_return false;
  } catch (const Fault& refusal) {
    co_return std::string_view(refusal.what()).find("removed member") != std::string_view::npos;
  }
}

Async<bool> is_listening(std::string address) {
  asio::ip::tcp::socket socket(co_await asio::this_coro::executor);
  using namespace asio::experimental::awaitable_operators;
  const auto connects = [&]() -> Async<bool> {
    try {
      co_await connect_tcp(socket, address);
      co_return true;
    } catch (const boost::system::system_error&) {
      co_return false;
    }
  };
  const auto first = co_await (connects() || sleep_for(kMemberPatience));
  co_return first.index() == 0 && std::get<0>(first);
}

}  // namespace dlvr
