// The administrator's folder for a cluster on separate machines: `dlvr keys`.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "net/identity.h"

namespace dlvr {

struct SiteOptions {
  std::vector<std::string> catalog_hosts;  // One for each member.
  std::vector<std::string> gateway_hosts;  // Those that holders join through.
  std::vector<std::string> settings;       // For NodeConfig::set, on every node.
};

// Makes the authorities, the admin token and the settings that all nodes share.
void create_site(const std::filesystem::path& dir, const SiteOptions& options);

struct MachineOptions {
  Identity identity;
  std::string host;  // The name or IP address at which other nodes reach it.
  std::vector<std::string> settings;
};

// Writes all that a node needs into the new folder `out`: node.toml and keys/. It can be moved anywhere.
void issue_node(const std::filesystem::path& site, const MachineOptions& options, const std::filesystem::path& out);

}  // namespace dlvr
