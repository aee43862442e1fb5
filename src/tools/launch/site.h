// The administrator's folder for a cluster on separate machines: `dlvr keys`.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tools/launch/host_list.h"

namespace dlvr {

struct SiteOptions {
  std::vector<std::string> catalog_hosts;  // One for each member.
  std::vector<std::string> gateway_hosts;  // Those that holders join through.
  std::vector<std::string> trusted_names;  // Of the gateways and members, if they are known.
  std::vector<std::string> settings;       // For NodeConfig::set, on every node.
};

// Makes the authorities, the admin token and the settings that all nodes share. Those start from the folder's
// shared.toml, if it has one.
void create_site(const std::filesystem::path& dir, const SiteOptions& options);

// Writes all that a node needs into the new folder `out`: node.toml and keys/. It can be moved anywhere.
// Gives whether the catalog has got a new authority (common/node/catalog_terms.h).
bool issue_node(const std::filesystem::path& site, const MachineOptions& options, const std::filesystem::path& out,
                bool is_made_by_0_3_0);

struct FleetOptions {
  std::filesystem::path host_list;
  std::filesystem::path package;  // The .deb to give to every machine. May be empty.
  bool is_made_by_0_3_0 = false;  // The operator's word on a site of an earlier release.
};

struct IssuedFleet {
  std::filesystem::path folder;    // It has a folder for each host.
  bool has_new_authority = false;  // The catalog's.
  size_t machines = 0, nodes = 0;
  int64_t expires_s = 0;
};

// create_site, and then issue_fleet.
IssuedFleet create_fleet(const std::filesystem::path& site, const FleetOptions& options,
                         const std::vector<std::string>& settings);

// Makes every listed machine's folder anew, with fresh keys for each of its nodes and the script that installs them.
// Keys that were issued earlier stay valid, unless the catalog gets a new authority. A list with a mistake changes
// nothing.
IssuedFleet issue_fleet(const std::filesystem::path& site, const FleetOptions& options);

}  // namespace dlvr
