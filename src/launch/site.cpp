#include "launch/site.h"

#include <fmt/core.h>

#include <algorithm>
#include <regex>

#include "base/fault.h"
#include "base/secret.h"
#include "base/text_file.h"
#include "launch/keyring.h"
#include "net/address.h"
#include "node/config.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

// One machine can run a node of each role.
constexpr uint16_t kHolderPort = 7400;
constexpr uint16_t kHolderStatusPort = 7401;
constexpr uint16_t kGatewayPort = 7410;
constexpr uint16_t kGatewayStatusPort = 7411;
constexpr uint16_t kHttpsPort = 7443;
constexpr uint16_t kCatalogPort = 7420;
constexpr uint16_t kCatalogPeerPort = 7421;

constexpr const char* kSharedConfig = "shared.toml";
constexpr const char* kAdminToken = "admin-token";

std::string address(const std::string& host, uint16_t port) { return HostPort{host, port}.to_string(); }

void require_word(const char* what, const std::string& text, const char* pattern) {
  if (std::regex_match(text, std::regex(pattern))) return;
  throw Fault(FaultKind::bad_input, "bad_name", fmt::format("the {} '{}' does not match {}", what, text, pattern));
}

void require_name(const char* what, const std::string& text) {
  require_word(what, text, "[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
}
void require_host(const std::string& text) { require_word("host", text, "[A-Za-z0-9.:-]{1,253}"); }

// A loopback host stays off the network. Any other may be a name, or lie behind address translation.
std::string interface_for(const std::string& host) {
  if (host != "localhost" && HostPort{host}.is_loopback()) return host;
  return host == "localhost" ? "127.0.0.1" : host.find(':') == std::string::npos ? "0.0.0.0" : "::";
}

void configure_holder(NodeConfig& node, const NodeConfig& shared, const std::string& host) {
  node.listen = address(interface_for(host), kHolderPort);
  node.advertise = address(host, kHolderPort);
  node.status_listen = address("127.0.0.1", kHolderStatusPort);
  node.holder = shared.holder;
}

void configure_gateway(NodeConfig& node, const NodeConfig& shared, const std::string& host) {
  node.listen = address(interface_for(host), kGatewayPort);
  node.advertise = address(host, kGatewayPort);
  node.status_listen = address("127.0.0.1", kGatewayStatusPort);
  node.catalog.endpoints = shared.catalog.endpoints;
  node.gateway = shared.gateway;
  node.gateway.http_listen = address(interface_for(host), kHttpsPort);
  node.gateway.url = "https://" + address(host, kHttpsPort);
  const auto own = CredentialFiles::of_cluster(node.keys_dir);
  node.gateway.tls_certificate = own.certificate;
  node.gateway.tls_key = own.key;
  node.gateway.admin_token_file = node.keys_dir / kAdminToken;
}

void configure_catalog(NodeConfig& node, const NodeConfig& shared, const std::string& host) {
  node.catalog = shared.catalog;
  node.listen = address(interface_for(host), kCatalogPort);
}

}  // namespace

void create_site(const fs::path& dir, const SiteOptions& options) {
  NodeConfig shared;
  for (const std::string& host : options.catalog_hosts) {
    require_host(host);
    shared.catalog.peers.push_back(
        fmt::format("cat{}={}", shared.catalog.peers.size(), address(host, kCatalogPeerPort)));
    shared.catalog.endpoints.push_back(address(host, kCatalogPort));
  }
  for (const std::string& host : options.gateway_hosts) {
    require_host(host);
    shared.holder.gateways.push_back(address(host, kGatewayPort));
  }
  for (const std::string& setting : options.settings) shared.set(setting);
  Keyring::create(dir);
  write_private_text(dir / kAdminToken, random_secret());
  shared.save(dir / kSharedConfig);
  sync_folder(dir);
}

void issue_node(const fs::path& site, const MachineOptions& options, const fs::path& out) {
  const auto& [name, role, group] = options.identity;
  require_name("name", name);
  require_name("group", group);
  require_host(options.host);
  if (fs::exists(out)) throw Fault(FaultKind::conflict, "exists", out.string() + " exists already");

  const NodeConfig shared = NodeConfig::load_partial(site / kSharedConfig);
  NodeConfig node{.name = name,
                  .role = role,
                  .group = group,
                  .keys_dir = "keys",
                  .log_level = shared.log_level,
                  .policy = shared.policy};
  node.data_dir = fs::path("/var/lib/dlvr") / to_string(role);
  const auto configure = role == Role::holder    ? configure_holder
                         : role == Role::gateway ? configure_gateway
                                                 : configure_catalog;
  configure(node, shared, options.host);
  for (const std::string& setting : options.settings) node.set(setting);
  node.validate();
  const auto is_own = [&](const std::string& peer) { return peer.starts_with(node.name + "="); };
  if (role == Role::catalog && std::ranges::none_of(node.catalog.peers, is_own)) {
    throw Fault(FaultKind::bad_input, "bad_name",
                "a catalog member's name must be in catalog.peers of " + (site / kSharedConfig).string());
  }

  // etcd calls itself over loopback, and checks a peer's source address against its certificate.
  Keyring::open(site).issue(options.identity, {options.host, "127.0.0.1"}, out / node.keys_dir);
  if (role == Role::gateway) write_private_text(out / node.keys_dir / kAdminToken, read_text(site / kAdminToken));
  node.save(out / "node.toml");
  sync_folder(out);
}

}  // namespace dlvr
