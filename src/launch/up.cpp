#include <fmt/core.h>
#include <nlohmann/json.hpp>
#include <sys/wait.h>

#include <csignal>
#include <map>
#include <thread>

#include "base/fault.h"
#include "base/text_file.h"
#include "launch/local_cluster.h"
#include "launch/plan.h"
#include "node/child.h"
#include "node/process.h"
#include "node/status_port.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kPoll = 50ms;
constexpr Duration kStatusTimeout = 5s;
// Both count from the last sign of progress.
constexpr Duration kGiveUpAfter = 120s;
constexpr Duration kStopExpectingHoldersAfter = 20s;
constexpr size_t kLogTailBytes = 1500;

struct Progress {
  std::string problem;  // Empty if the gateway is healthy.
  int64_t ready_holders = 0;
};

Progress ask_progress(const NodeConfig& gateway) {
  try {
    const StatusAnswer health = ask_status(gateway.status_listen, {"/healthz"}, kStatusTimeout);
    const std::string metrics = ask_status(gateway.status_listen, {"/metrics"}, kStatusTimeout).text;
    constexpr std::string_view kReady = "\ndlvr_holders_ready ";
    return {health.status == 200 ? "" : health.text, std::stoll(metrics.substr(metrics.find(kReady) + kReady.size()))};
  } catch (const Fault& fault) {
    return {fault.what()};
  }
}

class Launch {
 public:
  explicit Launch(const UpOptions& options)
      : folder_(options.dir),
        founding_(!fs::exists(folder_.founded_mark())),
        nodes_(prepare_nodes(folder_, options, ports_)) {}

  std::vector<std::string> run() {
    try {
      start_nodes();
      for (const NodeConfig& node : nodes_) {
        if (node.role == Role::gateway) wait_until_serving(node);
      }
    } catch (const std::exception&) {
      for (const auto& [pid, name] : started_) kill(pid, SIGKILL);
      for (const auto& [pid, name] : started_) waitpid(pid, nullptr, 0);
      throw;
    }
    write_private_text(folder_.founded_mark(), "");
    sync_folder(folder_.all_keys());
    sync_folder(folder_.configs());
    return urls();
  }

 private:
  std::vector<std::string> urls() const {
    std::vector<std::string> urls;
    for (const NodeConfig& node : nodes_) {
      if (node.role == Role::gateway) urls.push_back(node.gateway.url);
    }
    return urls;
  }

  void start_nodes() {
    nlohmann::ordered_json description = {{"gateways", urls()}, {"token", read_text(folder_.admin_token())}};
    for (const NodeConfig& node : nodes_) {
      const CommandLine command = {fs::read_symlink("/proc/self/exe"), std::string(to_string(node.role)), "--config",
                                   folder_.config(node.name)};
      nlohmann::ordered_json entry = {{"id", node.name},      {"role", to_string(node.role)},
                                      {"group", node.group},  {"pid", ensure_running(node, command)},
                                      {"dir", node.data_dir}, {"command", command}};
      if (node.injected.slowdown > 0) entry["slowdown"] = node.injected.slowdown;
      if (node.role == Role::gateway) entry["url"] = node.gateway.url;
      if (node.role != Role::catalog) entry["status_url"] = "http://" + node.status_listen;
      description["nodes"].push_back(std::move(entry));
    }
    write_private_text(folder_.description(), description.dump(1) + "\n");
  }

  pid_t ensure_running(const NodeConfig& node, CommandLine command) {
    if (const auto pid = running_pid(node.pid_file)) return *pid;
    if (node.role == Role::catalog && founding_) command.emplace_back("--new");
    const pid_t pid = start_detached(command, folder_.log(node.name));
    started_[pid] = node.name;
    return pid;
  }

  void require_all_alive() {
    const auto ended = started_.extract(waitpid(-1, nullptr, WNOHANG));
    if (!ended) return;
    const std::string log = read_text(folder_.log(ended.mapped()));
    throw Fault(FaultKind::unavailable, "node_stopped",
                fmt::format("{} stopped. Its log ends:\n{}", ended.mapped(),
                            log.substr(log.size() - std::min(log.size(), kLogTailBytes))));
  }

  void wait_until_serving(const NodeConfig& gateway) {
    const int64_t holders = std::ranges::count(nodes_, Role::holder, &NodeConfig::role);
    int64_t most_ready = 0;
    for (Time progressed = Clock::now();; std::this_thread::sleep_for(kPoll)) {
      require_all_alive();
      const auto [problem, ready] = ask_progress(gateway);
      if (problem.empty() && ready >= holders) return;
      if (ready > most_ready) progressed = Clock::now();
      most_ready = std::max(most_ready, ready);
      const std::string state = fmt::format("{} sees {} of {} holders. {}", gateway.name, ready, holders, problem);
      const Duration stalled = Clock::now() - progressed;
      // In a cluster that has served before, some holders may have been retired.
      if (!founding_ && problem.empty() && ready > 0 && stalled > kStopExpectingHoldersAfter)
        return fmt::print(stderr, "dlvr: {}\n", state);
      if (stalled > kGiveUpAfter) throw Fault(FaultKind::unavailable, "not_serving", state);
    }
  }

  ClusterFolder folder_;
  bool founding_;
  PortPicker ports_;  // Keeps other clusters off the new ports until the nodes listen on them.
  std::vector<NodeConfig> nodes_;
  std::map<pid_t, std::string> started_;
};

}  // namespace

std::vector<std::string> bring_up(const UpOptions& options) { return Launch(options).run(); }

}  // namespace dlvr
