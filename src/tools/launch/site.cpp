#include "tools/launch/site.h"

#include <fmt/core.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <regex>
#include <set>

#include "common/base/fault.h"
#include "common/base/secret.h"
#include "common/base/text_file.h"
#include "common/net/address.h"
#include "common/node/catalog_terms.h"
#include "common/node/config.h"
#include "tools/launch/install_script.h"
#include "tools/launch/keyring.h"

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
constexpr const char* kPackage = "dlvr.deb";
constexpr const char* kAdminToken = "admin-token";

// Each node is given its own.
constexpr std::string_view kOwnKeys[] = {"name",
                                         "role",
                                         "group",
                                         "keys_dir",
                                         "pid_file",
                                         "listen",
                                         "advertise",
                                         "status_listen",
                                         "gateway.http_listen",
                                         "gateway.url",
                                         "gateway.tls_certificate",
                                         "gateway.tls_key",
                                         "gateway.admin_token_file"};

std::string address(const std::string& host, uint16_t port) { return HostPort{host, port}.to_string(); }

void require_word(const char* what, const std::string& text, const char* pattern) {
  if (std::regex_match(text, std::regex(pattern))) return;
  throw Fault(FaultKind::bad_input, "bad_name", fmt::format("the {} '{}' does not match {}", what, text, pattern));
}

void require_name(const char* what, const std::string& text) {
  require_word(what, text, "[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
}
void require_host(const std::string& text) { require_word("host", text, "[A-Za-z0-9:][A-Za-z0-9.:-]{0,252}"); }

// A loopback host stays off the network. Any other may be a name, or lie behind address translation.
std::string interface_for(const std::string& host) {
  if (host != "localhost" && HostPort{host}.is_loopback()) return host;
  return host == "localhost" ? "127.0.0.1" : host.find(':') == std::string::npos ? "0.0.0.0" : "::";
}

void configure_holder(NodeConfig& node, const NodeConfig& shared, const std::string& host) {
  if (!host.empty()) {
    node.listen = address(interface_for(host), kHolderPort);
    node.advertise = address(host, kHolderPort);
  }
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

void set_addresses(NodeConfig& shared, const SiteOptions& options) {
  shared.catalog = {};
  shared.holder.gateways.clear();
  for (const std::string& host : options.catalog_hosts) {
    require_host(host);
    shared.catalog.peers.push_back(catalog_member_name(shared.catalog.peers.size()) + "=" +
                                   address(host, kCatalogPeerPort));
    shared.catalog.endpoints.push_back(address(host, kCatalogPort));
  }
  for (const std::string& host : options.gateway_hosts) {
    require_host(host);
    shared.holder.gateways.push_back(address(host, kGatewayPort));
  }
}

// A new site goes on from the settings of an earlier one, if they have been copied into its folder.
NodeConfig inherited_config(const fs::path& site) {
  return fs::exists(site / kSharedConfig) ? NodeConfig::load_partial(site / kSharedConfig) : NodeConfig();
}

void require_sharable(std::string_view key) {
  if (std::ranges::count(kOwnKeys, key) == 0) return;
  throw Fault(FaultKind::bad_input, "bad_config",
              fmt::format("{} cannot be shared: set it in a machine's line of the list of hosts, or with `keys issue`, "
                          "and not in {}",
                          key, kSharedConfig));
}

NodeConfig shared_config(const fs::path& site, const SiteOptions& options) {
  NodeConfig shared = inherited_config(site);
  // Their old keys are void here, and their new ones must work.
  for (const std::string& name : options.trusted_names) std::erase(shared.revoked, name);
  set_addresses(shared, options);
  for (const std::string& setting : options.settings) {
    shared.set(setting);
    require_sharable(setting.substr(0, setting.find('=')));
  }
  return shared;
}

NodeConfig node_config(const NodeConfig& shared, const MachineOptions& options) {
  for_each_key(shared, [](std::string_view key, const auto& value) {
    if constexpr (requires { value.empty(); }) {
      if (!value.empty()) require_sharable(key);
    }
  });
  const Role role = options.identity.role;
  NodeConfig node{.name = options.identity.name,
                  .role = role,
                  .group = options.identity.group,
                  .keys_dir = "keys",
                  .log_level = shared.log_level,
                  .revoked = shared.revoked,
                  .policy = shared.policy,
                  .injected = shared.injected};
  if (role != Role::holder || !options.host.empty()) require_host(options.host);
  require_name("name", node.name);
  require_name("group", node.group);
  node.data_dir = (shared.data_dir.empty() ? "/var/lib/dlvr" : shared.data_dir) / to_string(role);
  const auto configure = role == Role::holder    ? configure_holder
                         : role == Role::gateway ? configure_gateway
                                                 : configure_catalog;
  configure(node, shared, options.host);
  for (const std::string& setting : options.settings) node.set(setting);
  node.validate();
  if (role == Role::gateway && std::ranges::count(shared.revoked, node.name) > 0) {
    throw Fault(
        FaultKind::bad_input, "revoked",
        fmt::format(
            "the gateway {} is in `revoked`, and new keys would let it back in: leave it out, or give it another name",
            node.name));
  }
  const auto is_own = [&](const std::string& peer) { return peer.starts_with(node.name + "="); };
  if (role == Role::catalog && std::ranges::none_of(node.catalog.peers, is_own)) {
    throw Fault(FaultKind::bad_input, "bad_name",
                fmt::format("a catalog member's name must be in catalog.peers of the site's {}", kSharedConfig));
  }
  return node;
}

// Up to 0.2.0 a holder's certificate named no host, so some HTTPS clients took it for a server of the holder's name.
// Only a new site ends those. Once 0.3.0 has renewed such a site, it looks just like one that 0.3.0 made.
void require_no_hostless_holders(const fs::path& site, const Keyring& keyring, bool is_made_by_0_3_0) {
  const bool has_met_0_3_0 = fs::exists(site / "admin-token.date");
  if (!keyring.catalog_terms().empty() || (has_met_0_3_0 && is_made_by_0_3_0)) return;
  throw Fault(FaultKind::conflict, "old_site",
              fmt::format("{}its holders' certificates can pass as servers, so make a new site, which keeps all data "
                          "and users' tokens: copy {} into a new folder, run `dlvr keys init` there, install on every "
                          "machine, and give users the new cluster-ca.pem",
                          has_met_0_3_0 ? "an earlier release made this site. If `dlvr keys init` was run with 0.3.0, "
                                          "add --made-by-0.3.0. Otherwise "
                                        : "release 0.2.0 or earlier made this site, and ",
                          (site / kSharedConfig).string()));
}

// Gives whether they have changed.
bool follow_terms(const fs::path& site, const NodeConfig& shared, Keyring& keyring) {
  const std::string terms = catalog_terms(site / kAdminToken, shared);
  if (keyring.catalog_terms() == terms) return false;
  keyring.replace_catalog_authority(terms);
  return true;
}

void write_node(const fs::path& site, const Keyring& keyring, const NodeConfig& node, const std::string& host,
                const fs::path& out) {
  // etcd calls itself over loopback, and checks a peer's source address against its certificate.
  keyring.issue({node.name, node.role, node.group}, {host, "127.0.0.1"}, out / "keys");
  if (node.role == Role::gateway) write_private_text(out / "keys" / kAdminToken, read_text(site / kAdminToken));
  node.save(out / "node.toml");
}

std::string install_script(const Keyring& keyring, const std::vector<ListedNode>& nodes, const std::string& host) {
  std::vector<std::string> roles;
  for (const ListedNode& node : nodes) {
    if (node.host == host) roles.emplace_back(to_string(node.identity.role));
  }
  std::string script(kInstallScript);
  script.replace(script.find(kDefaultsMark), kDefaultsMark.size(), NodeConfig::defaults_as_toml());
  script.replace(script.find(kAuthoritiesMark), kAuthoritiesMark.size(), keyring.authority_hashes());
  script.replace(script.find(kHostMark), kHostMark.size(), host);
  return script.replace(script.find(kRolesMark), kRolesMark.size(), fmt::format("{}", fmt::join(roles, " ")));
}

// Nodes may run in place, with their data and their owners' limits beside their keys.
void remove_issued(const fs::path& machines) {
  if (!fs::exists(machines)) return;
  std::error_code is_in_use;
  for (const fs::path& machine : std::vector<fs::path>(fs::directory_iterator(machines), {})) {
    if (!fs::is_directory(machine)) continue;
    for (const Role role : {Role::holder, Role::gateway, Role::catalog}) {
      const fs::path node = machine / to_string(role), keys = node / "keys";
      for (const CredentialFiles& files : {CredentialFiles::of_cluster(keys), CredentialFiles::of_catalog(keys)}) {
        for (const fs::path& file : {files.authority, files.certificate, files.key}) fs::remove(file);
      }
      for (const fs::path& file : {keys / kAdminToken, node / "node.toml"}) fs::remove(file);
      for (const fs::path& folder : {keys, node}) fs::remove(folder, is_in_use);
    }
    for (const char* name : {"install", kPackage}) fs::remove(machine / name);
    fs::remove(machine, is_in_use);
  }
}

SiteOptions hosts_in(const std::vector<ListedNode>& nodes) {
  SiteOptions options;
  for (const ListedNode& node : nodes) {
    if (node.identity.role == Role::catalog) options.catalog_hosts.push_back(node.host);
    if (node.identity.role == Role::gateway) options.gateway_hosts.push_back(node.host);
    if (node.identity.role != Role::holder) options.trusted_names.push_back(node.identity.name);
  }
  return options;
}

// A machine that is a member keeps its name, wherever its line is. New ones take the names that are left, in order.
// Gives the hosts in the order of the names.
std::vector<std::string> keep_members_names(const NodeConfig& shared, std::vector<ListedNode>& nodes) {
  std::vector<ListedNode*> unnamed;
  for (ListedNode& node : nodes) {
    if (node.identity.role == Role::catalog) unnamed.push_back(&node);
  }
  const std::vector<std::string>& endpoints = shared.catalog.endpoints;
  if (unnamed.size() != endpoints.size()) {
    throw Fault(FaultKind::bad_input, "bad_hosts",
                fmt::format("this site's catalog has {} members, and the list must have as many", endpoints.size()));
  }
  std::vector<std::string> hosts(endpoints.size());
  for (const bool takes_any : {false, true}) {
    for (size_t n = 0; n < hosts.size(); ++n) {
      const auto node = std::ranges::find_if(unnamed, [&](const ListedNode* candidate) {
        return takes_any || candidate->host == HostPort::parse(endpoints[n]).host;
      });
      if (!hosts[n].empty() || node == unnamed.end()) continue;
      (*node)->identity.name = catalog_member_name(n);
      hosts[n] = (*node)->host;
      unnamed.erase(node);
    }
  }
  return hosts;
}

std::vector<NodeConfig> node_configs(const NodeConfig& shared, const std::vector<ListedNode>& nodes) {
  std::vector<NodeConfig> configs;
  std::set<std::pair<std::string, fs::path>> folders;
  for (const ListedNode& node : nodes) {
    try {
      const fs::path& folder = configs.emplace_back(node_config(shared, node)).data_dir;
      if (folders.emplace(node.host, folder).second) continue;
      throw Fault(FaultKind::bad_input, "bad_config", "each role needs its own data_dir, so give each its own line");
    } catch (const Fault& fault) {
      throw Fault(fault.kind, fault.reason, node.place + ": " + fault.what());
    }
  }
  return configs;
}

}  // namespace

void create_site(const fs::path& dir, const SiteOptions& options) {
  const NodeConfig shared = shared_config(dir, options);
  Keyring keyring = Keyring::create(dir);
  write_private_text(dir / kAdminToken, random_secret());
  follow_terms(dir, shared, keyring);
  shared.save(dir / kSharedConfig);
  sync_folder(dir);
}

bool issue_node(const fs::path& site, const MachineOptions& options, const fs::path& out, bool is_made_by_0_3_0) {
  if (fs::exists(out)) throw Fault(FaultKind::conflict, "exists", out.string() + " exists already");
  const NodeConfig shared = NodeConfig::load_partial(site / kSharedConfig), node = node_config(shared, options);
  Keyring keyring(site);
  require_no_hostless_holders(site, keyring, is_made_by_0_3_0);
  const bool has_new_authority = follow_terms(site, shared, keyring);
  write_node(site, keyring, node, options.host, out);
  sync_folder(out);
  return has_new_authority;
}

IssuedFleet create_fleet(const fs::path& site, const FleetOptions& options, const std::vector<std::string>& settings) {
  std::vector<ListedNode> nodes = read_host_list(options.host_list);
  SiteOptions site_options = hosts_in(nodes);
  if (const NodeConfig inherited = inherited_config(site); !inherited.catalog.endpoints.empty()) {
    site_options.catalog_hosts = keep_members_names(inherited, nodes);
  }
  site_options.settings = settings;
  node_configs(shared_config(site, site_options), nodes);  // So that a mistake leaves no site behind.
  create_site(site, site_options);
  return issue_fleet(site, options);
}

IssuedFleet issue_fleet(const fs::path& site, const FleetOptions& options) {
  std::vector<ListedNode> nodes = read_host_list(options.host_list);
  NodeConfig shared = NodeConfig::load_partial(site / kSharedConfig);
  SiteOptions hosts = hosts_in(nodes);
  hosts.catalog_hosts = keep_members_names(shared, nodes);
  set_addresses(shared, hosts);
  const std::vector<NodeConfig> configs = node_configs(shared, nodes);
  Keyring keyring(site);
  require_no_hostless_holders(site, keyring, options.is_made_by_0_3_0);

  const fs::path package = site / kPackage;  // Kept, so that the machines' folders can share one file.
  if (!options.package.empty()) write_private_text(package, read_text(options.package));
  IssuedFleet issued{
      .folder = site / "machines", .has_new_authority = follow_terms(site, shared, keyring), .nodes = nodes.size()};
  remove_issued(issued.folder);
  for (size_t n = 0; n < nodes.size(); ++n) {
    const fs::path machine = issued.folder / nodes[n].host, out = machine / to_string(configs[n].role);
    if (!fs::exists(machine / "install")) {
      ++issued.machines;
      write_private_text(machine / "install", install_script(keyring, nodes, nodes[n].host));
      fs::permissions(machine / "install", fs::perms::owner_all);
      if (!options.package.empty()) fs::create_hard_link(package, machine / kPackage);
    }
    write_node(site, keyring, configs[n], nodes[n].host, out);
    issued.expires_s = Keyring::expiry_of(out / "keys");
  }
  shared.save(site / kSharedConfig);
  sync_folder(site);
  return issued;
}

}  // namespace dlvr
