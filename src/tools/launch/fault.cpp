#include "common/base/fault.h"

#include <fmt/core.h>

#include <csignal>
#include <thread>

#include "common/node/process.h"
#include "common/node/status_port.h"
#include "tools/launch/folder.h"
#include "tools/launch/local_cluster.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAnswerTimeout = 5s;
// A node that was started a moment ago may not be listening yet.
constexpr Duration kStartingTime = 1s;

// To its peers and clients, a stopped etcd is the same as one whose traffic is held.
void fault_catalog_member(const NodeConfig& node, const std::string& action) {
  if (action == "slow") throw Fault(FaultKind::bad_input, "bad_fault", "a catalog member cannot be slowed");
  const auto pid = running_pid(node.pid_file);
  if (!pid) throw Fault(FaultKind::unavailable, "not_running", node.name + " is not running");
  kill(*pid, action == "cut" ? SIGSTOP : SIGCONT);
}

StatusAnswer ask_when_listening(const NodeConfig& node, const StatusRequest& request) {
  for (const Time began = Clock::now();; std::this_thread::sleep_for(20ms)) {
    try {
      return ask_status(node.status_listen, request, kAnswerTimeout);
    } catch (const Fault& fault) {
      if (fault.reason != "not_listening" || Clock::now() - began > kStartingTime) throw;
    }
  }
}

}  // namespace

void inject_fault(const std::filesystem::path& dir, const std::string& name, const std::string& action, double factor) {
  const auto file = ClusterFolder(dir).config(name);
  if (!std::filesystem::exists(file)) throw Fault(FaultKind::bad_input, "no_node", "the cluster has no node " + name);
  const NodeConfig node = NodeConfig::load(file);
  if (node.injected.fault_key.empty())
    throw Fault(FaultKind::forbidden, "faults_off", "the cluster was started without --faults");
  if (node.role == Role::catalog) return fault_catalog_member(node, action);
  const std::string order = action == "slow" ? fmt::format("slow {}", factor) : action;
  const StatusAnswer answer = ask_when_listening(node, {"/fault", node.injected.fault_key, order});
  if (answer.status != 200) throw Fault(FaultKind::forbidden, "fault_refused", name + ": " + answer.text);
}

}  // namespace dlvr
