#include "tools/launch/plan.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <set>

#include "common/base/fault.h"
#include "common/base/machine.h"
#include "common/base/secret.h"
#include "common/base/text_file.h"
#include "common/node/catalog_terms.h"
#include "common/node/process.h"
#include "tools/launch/keyring.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

constexpr int kCatalogMembers = 5;
constexpr int kDefaultHolders = 6;
constexpr int kDefaultGateways = 1;
constexpr int kDefaultGroups = 3;
// On one machine a holder that is away for this long is not rebooting.
constexpr double kLocalRepairGraceS = 20;

std::string node_name(Role role, int number) {
  return fmt::format("{}{}", role == Role::holder ? "h" : role == Role::gateway ? "gw" : "cat", number);
}

int64_t cache_share_mb(int holders) { return std::max<int64_t>(16, machine_memory_mb() / 2 / holders); }

void introduce(std::vector<NodeConfig>& nodes, PortPicker& ports) {
  NodeConfig::Catalog catalog;
  std::vector<std::string> gateways;
  for (NodeConfig& node : nodes) {
    if (node.role == Role::catalog) {
      catalog.endpoints.push_back(node.listen);
      catalog.peers.push_back(node.name + "=" + ports.next_address());
    } else if (node.role == Role::gateway) {
      node.gateway.http_listen = ports.next_address();
      node.gateway.url = "http://" + node.gateway.http_listen;
      gateways.push_back(node.listen);
    }
  }
  for (NodeConfig& node : nodes) {
    if (node.role == Role::catalog) node.catalog = catalog;
    if (node.role == Role::holder) node.holder.gateways = gateways;
    if (node.role == Role::gateway) node.catalog.endpoints = catalog.endpoints;
  }
}

std::vector<NodeConfig> plan_nodes(const UpOptions& options, PortPicker& ports) {
  const int holders = options.holders.value_or(kDefaultHolders);
  std::vector<NodeConfig> nodes;
  for (const auto& [role, count] : {std::pair(Role::catalog, kCatalogMembers),
                                    {Role::gateway, options.gateways.value_or(kDefaultGateways)},
                                    {Role::holder, holders}}) {
    for (int number = 0; number < count; ++number) {
      NodeConfig& node = nodes.emplace_back();
      node.name = node_name(role, number);
      node.role = role;
      node.group = fmt::format("g{}", number % options.groups.value_or(kDefaultGroups));
      node.listen = ports.next_address();
      if (role != Role::catalog) node.status_listen = ports.next_address();
      if (role == Role::holder) node.holder.cache_mb = cache_share_mb(holders);
      node.policy.repair_grace_s = kLocalRepairGraceS;
    }
  }
  introduce(nodes, ports);
  return nodes;
}

// Nodes that run would keep the old authority.
void require_stopped(const ClusterFolder& folder, const std::vector<NodeConfig>& nodes) {
  for (const NodeConfig& node : nodes) {
    if (node.role == Role::holder || !running_pid(node.pid_file)) continue;
    throw Fault(FaultKind::conflict, "still_running",
                fmt::format("this cluster still runs an earlier release, or with another admin token. Stop it with "
                            "`dlvr down --dir {}`, which keeps its data, and try again",
                            folder.root().string()));
  }
}

// To new nodes, and to those whose certificates will soon expire, or are of a replaced authority.
void issue_keys(const ClusterFolder& folder, const std::vector<NodeConfig>& nodes, bool is_new) {
  Keyring keyring =
      fs::exists(folder.authorities()) ? Keyring(folder.authorities()) : Keyring::create(folder.authorities());
  if (is_new) write_private_text(folder.admin_token(), random_secret());
  const fs::path& token = std::ranges::find(nodes, Role::gateway, &NodeConfig::role)->gateway.admin_token_file;
  const std::string terms =
      catalog_terms(token.empty() ? folder.admin_token() : token, {});  // No machine is left behind.
  if (keyring.catalog_terms() != terms) {
    require_stopped(folder, nodes);
    keyring.replace_catalog_authority(terms);
  }
  for (const NodeConfig& node : nodes) {
    const fs::path keys = folder.keys(node.name);
    const bool has_keys = !is_new && fs::exists(folder.config(node.name));
    if (has_keys && !keyring.has_replaced(keys) && !is_due_for_renewal(Keyring::expiry_of(keys))) continue;
    keyring.issue({node.name, node.role, node.group}, {"127.0.0.1"}, keys);
  }
}

void require_same(const char* option, std::optional<int> asked, int64_t actual) {
  if (!asked || *asked == actual) return;
  throw Fault(FaultKind::bad_input, "other_cluster",
              fmt::format("this folder has a cluster with {} {}", option, actual));
}

// The picker takes the ports of a stopped node for free ones.
std::string unused_address(const ClusterFolder& folder, PortPicker& ports) {
  std::string configs;
  for (const auto& file : fs::directory_iterator(folder.configs())) {
    if (file.path().extension() == ".toml") configs += read_text(file);
  }
  std::string address = ports.next_address();
  while (configs.find(address) != std::string::npos) address = ports.next_address();
  return address;
}

// Of the nodes of this role that have an entry in `dir`.
std::set<int> numbers_in(const fs::path& dir, Role role) {
  std::set<int> numbers;
  std::error_code absent;
  for (const auto& entry : fs::directory_iterator(dir, absent)) {
    const std::string name = entry.path().extension() == ".toml" ? entry.path().stem() : entry.path().filename();
    const int number = std::atoi(name.c_str() + std::min(name.size(), name.find_first_of("0123456789")));
    if (name == node_name(role, number)) numbers.insert(number);
  }
  return numbers;
}

// A retired holder or gateway may have been removed, with its data. The catalog always has all its members.
std::set<int> numbers_of(const ClusterFolder& folder, Role role) {
  std::set<int> numbers = numbers_in(folder.configs(), role);
  numbers.merge(numbers_in(folder.all_data(), role));
  for (int number = 0; role == Role::catalog && number < kCatalogMembers; ++number) numbers.insert(number);
  if (numbers.empty()) numbers.insert(0);
  for (const int number : numbers) {
    const std::string name = node_name(role, number);
    if (fs::exists(folder.config(name))) continue;
    throw Fault(FaultKind::bad_input, "bad_config",
                fmt::format("{} is missing: put it back{}", folder.config(name).string(),
                            role == Role::catalog ? "" : ", or remove the node's data too if it is retired"));
  }
  return numbers;
}

// It has the settings of the last holder, and a name that none has had.
void add_holder(const ClusterFolder& folder, std::vector<NodeConfig>& nodes, int groups, PortPicker& ports) {
  const std::set<int> issued = numbers_in(folder.all_keys(), Role::holder);
  int number = std::stoi(nodes.back().name.substr(1)) + 1;
  if (!issued.empty()) number = std::max(number, *issued.rbegin() + 1);
  NodeConfig node = nodes.back();
  node.name = node_name(Role::holder, number);
  node.data_dir.clear();
  node.group = fmt::format("g{}", number % groups);
  node.advertise = node.listen = unused_address(folder, ports);
  node.status_listen = unused_address(folder, ports);
  node.holder.cache_mb = std::min(node.holder.cache_mb, cache_share_mb(number + 1));
  nodes.push_back(std::move(node));
}

int planned_groups(const ClusterFolder& folder) {
  return fs::exists(folder.group_count()) ? std::atoi(read_text(folder.group_count()).c_str()) : 0;
}

std::vector<NodeConfig> load_nodes(const ClusterFolder& folder, const UpOptions& options, PortPicker& ports) {
  std::vector<NodeConfig> nodes;
  std::set<std::string> groups;
  for (const Role role : {Role::catalog, Role::gateway, Role::holder}) {
    for (const int number : numbers_of(folder, role)) {
      groups.insert(nodes.emplace_back(NodeConfig::load(folder.config(node_name(role, number)))).group);
    }
  }
  // The catalog names them, and stops when one is retired.
  for (const NodeConfig& gateway : nodes) {
    if (gateway.role != Role::gateway) continue;
    for (NodeConfig& node : nodes) std::erase(node.gateway.urls, gateway.gateway.url);
  }
  const auto count = [&](Role role) { return std::ranges::count(nodes, role, &NodeConfig::role); };
  if (options.holders < count(Role::holder)) require_same("--holders", options.holders, count(Role::holder));
  require_same("--gateways", options.gateways, count(Role::gateway));
  const int most_in_use = std::max<int64_t>({kCatalogMembers, count(Role::holder), count(Role::gateway)});
  if (options.groups) require_same("--groups", std::min(*options.groups, most_in_use), std::ssize(groups));
  while (count(Role::holder) < options.holders.value_or(0)) {
    add_holder(folder, nodes, options.groups.value_or(std::max<int>(planned_groups(folder), std::ssize(groups))),
               ports);
  }
  return nodes;
}

void place_in(const ClusterFolder& folder, NodeConfig& node) {
  // The folder may have been moved or copied. Data that the user has put elsewhere stays there.
  const ClusterFolder former(node.keys_dir.empty() ? folder.root() : node.keys_dir.parent_path().parent_path());
  if (node.data_dir.empty() || node.data_dir == former.data(node.name)) node.data_dir = folder.data(node.name);
  node.keys_dir = folder.keys(node.name);
  node.pid_file = folder.pid_file(node.name);
  if (node.role == Role::gateway) node.gateway.admin_token_file = folder.admin_token();
}

double log_uniform(std::pair<double, double> range, std::mt19937_64& random) {
  const auto [least, most] = range;
  const double share = std::generate_canonical<double, 53>(random);
  return least == most ? least : least * std::pow(most / least, share);
}

// Speeds and links are drawn apart, so that a seed gives the same speeds whatever the links.
void inject(const UpOptions& options, std::mt19937_64& speeds, std::mt19937_64& links, NodeConfig& node) {
  NodeConfig::Injected& injected = node.injected;
  if (options.faults && injected.fault_key.empty()) injected.fault_key = random_secret();
  if (node.role == Role::catalog) return;
  injected.rtt_ms = options.rtt_ms.value_or(injected.rtt_ms);
  if (node.role == Role::gateway) injected.link_mbit = options.gateway_mbit.value_or(injected.link_mbit);
  if (node.role != Role::holder) return;
  if (options.slowdown) injected.slowdown = log_uniform(*options.slowdown, speeds);
  if (options.link_mbit) injected.link_mbit = log_uniform(*options.link_mbit, links);
}

}  // namespace

std::vector<NodeConfig> prepare_nodes(const ClusterFolder& folder, const UpOptions& options, PortPicker& ports) {
  // No node starts before the count of groups is written. Folders of 0.2.0 have only the other two.
  const bool is_new =
      !fs::exists(folder.group_count()) && !fs::exists(folder.description()) && !fs::exists(folder.founded_mark());
  std::vector<NodeConfig> nodes = is_new ? plan_nodes(options, ports) : load_nodes(folder, options, ports);
  std::mt19937_64 speeds(options.seed), links(~options.seed);
  for (NodeConfig& node : nodes) {
    place_in(folder, node);
    inject(options, speeds, links, node);
    for (const std::string& setting : options.settings) {
      if (setting.starts_with("data_dir="))
        throw Fault(FaultKind::bad_input, "bad_config", "nodes cannot share a data_dir: set it in each one's config");
      node.set(setting);
    }
    node.validate();
  }
  issue_keys(folder, nodes, is_new);
  for (const NodeConfig& node : nodes) node.save(folder.config(node.name));
  if (is_new) write_private_text(folder.group_count(), std::to_string(options.groups.value_or(kDefaultGroups)));
  return nodes;
}

}  // namespace dlvr
