// A whole cluster on this machine, under one folder: `dlvr up`, `dlvr down` and `dlvr fault`.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace dlvr {

// On an existing cluster, an option that is left out stays as it was, and of the three counts only the holders' can
// grow.
struct UpOptions {
  std::filesystem::path dir;
  std::optional<int> holders, gateways, groups;
  std::optional<std::pair<double, double>> slowdown, link_mbit;
  std::optional<double> gateway_mbit, rtt_ms;
  uint64_t seed = 1;
  bool faults = false;
  std::vector<std::string> settings;  // For NodeConfig::set, on every node.
};

// Starts the nodes that are not running, and returns the gateways' URLs once they serve. If that fails, it stops the
// nodes that it started.
std::vector<std::string> bring_up(const UpOptions& options);

// Stops every node of the cluster, whoever started it.
void bring_down(const std::filesystem::path& dir);

// `action` is "slow", "cut" or "heal". Returns once it is in force.
void inject_fault(const std::filesystem::path& dir, const std::string& node, const std::string& action, double factor);

}  // namespace dlvr
