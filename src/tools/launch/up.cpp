#include <fmt/core.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>
#include <sys/wait.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <map>
#include <set>
#include <sstream>
#include <thread>

#include "catalog/member/etcd.h"
#include "common/base/fault.h"
#include "common/base/text_file.h"
#include "common/node/child.h"
#include "common/node/process.h"
#include "common/node/status_port.h"
#include "common/protocol/admin.h"
#include "tools/launch/local_cluster.h"
#include "tools/launch/plan.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kPoll = 50ms;
constexpr Duration kStatusTimeout = 5s;
// Both count from the last sign of progress.
constexpr Duration kGiveUpAfter = 120s;
constexpr Duration kStopExpectingNodesAfter = 20s;
constexpr Duration kPortPatience = 5s;         // A node that was just killed may still have its ports.
constexpr Duration kRegistersWithin = 3s;      // For a retired gateway that someone has just restarted.
constexpr Duration kChecksHoldersWithin = 3s;  // A catalog that has lost something takes longer, and serves meanwhile.
constexpr size_t kLogTailBytes = 1500;

struct Progress {
  std::string problem;  // Empty if the gateway is healthy.
  int64_t ready_holders = 0;
  bool is_recovering = false, awaits_list = false;
};

Progress ask_progress(const NodeConfig& gateway) {
  try {
    const StatusAnswer health = ask_status(gateway.status_listen, {"/healthz"}, kStatusTimeout);
    const std::string metrics = ask_status(gateway.status_listen, {"/metrics"}, kStatusTimeout).text;
    constexpr std::string_view kReady = "\ndlvr_holders_ready ";
    return {health.status == 200 ? "" : health.text, std::stoll(metrics.substr(metrics.find(kReady) + kReady.size())),
            metrics.find("\ndlvr_recovering 1") != std::string::npos,
            metrics.find("\ndlvr_recovery_awaits_list 1") != std::string::npos};
  } catch (const Fault& fault) {
    return {fault.what()};
  }
}

std::vector<std::string> addresses_of(const NodeConfig& node) {
  std::vector<std::string> addresses = {node.listen, node.status_listen};
  if (node.role == Role::gateway) addresses.push_back(node.gateway.http_listen);
  for (const std::string& peer : node.catalog.peers) {
    if (peer.starts_with(node.name + "=")) addresses.push_back(peer.substr(node.name.size() + 1));
  }
  std::erase(addresses, "");
  return addresses;
}

// Whoever has a node's port would be taken for that node. It may be the original of which this folder is a copy.
void require_free_ports(const std::vector<NodeConfig>& nodes) {
  const Time give_up = Clock::now() + kPortPatience;
  for (const NodeConfig& node : nodes) {
    for (const std::string& address : addresses_of(node)) {
      for (; !running_pid(node.pid_file) && !is_free_address(address); std::this_thread::sleep_for(kPoll)) {
        if (Clock::now() < give_up) continue;
        throw Fault(
            FaultKind::unavailable, "cannot_listen",
            fmt::format("{} cannot listen on {}: another program or cluster has that port", node.name, address));
      }
    }
  }
}

// Nodes that run are left alone, so after an upgrade of the program the cluster would go on as the old release.
void require_own_release(const ClusterFolder& folder, const std::vector<NodeConfig>& nodes) {
  for (const NodeConfig& node : nodes) {
    const std::optional<pid_t> pid = running_pid(node.pid_file);
    if (node.role != Role::gateway || !pid) continue;
    const std::string program = fmt::format("/proc/{}/exe", *pid);
    std::string release;
    try {
      release = output_of({program, "--version"});
    } catch (const Fault&) {
      continue;  // It has just ended.
    }
    if (release == output_of({"/proc/self/exe", "--version"})) continue;
    throw Fault(FaultKind::conflict, "other_release",
                fmt::format("this cluster still runs dlvr {}. Stop it with `dlvr down --dir {}`, which keeps its data, "
                            "and try again",
                            release.substr(0, release.find('\n')), folder.root().string()));
  }
}

// A member becomes etcd once its disk is fit to vote with. etcd has then yet to open or make its files.
bool votes(const NodeConfig& member) {
  std::error_code ended;
  const auto program = fs::read_symlink(fmt::format("/proc/{}/exe", running_pid(member.pid_file).value_or(0)), ended);
  return !ended && program != fs::read_symlink("/proc/self/exe") && wait_for(has_quorum(member, member.listen));
}

class Launch {
 public:
  explicit Launch(const UpOptions& options)
      : folder_(options.dir),
        lock_(folder_),
        first_start_(!fs::exists(folder_.founded_mark())),
        nodes_(prepare_nodes(folder_, options, ports_)) {}

  std::vector<std::string> run() {
    require_own_release(folder_, nodes_);
    require_free_ports(nodes_);
    try {
      start_nodes();
      wait_for_catalog_members();
      for (const NodeConfig& node : nodes_) {
        if (node.role == Role::gateway) wait_until_serving(node);
      }
      require_all_alive();
    } catch (const std::exception&) {
      for (const auto& [pid, name] : started_) kill(pid, SIGKILL);
      for (const auto& [pid, name] : started_) waitpid(pid, nullptr, 0);
      throw;
    }
    write_private_text(folder_.founded_mark(), "");
    sync_folder(folder_.all_keys());
    sync_folder(folder_.configs());
    if (!stopped_holders_.empty()) {
      throw Fault(FaultKind::unavailable, "node_stopped",
                  fmt::format("the cluster is running, but without {}", fmt::join(stopped_holders_, ", ")));
    }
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

  // The file's first word, as gateways read it.
  std::string admin_token() const {
    std::string token;
    std::istringstream(read_text(folder_.admin_token())) >> token;
    return token;
  }

  void start_nodes() {
    nlohmann::ordered_json description = {{"gateways", urls()}, {"token", admin_token()}};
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

  // All nodes share this machine's cores, and hundreds of holders would keep the gateways from them. So together they
  // weigh no more than ten. Each step of niceness divides a weight by 1.25.
  int holders_niceness() const {
    const double holders = std::ranges::count(nodes_, Role::holder, &NodeConfig::role);
    return static_cast<int>(std::log(std::max(holders / 10, 1.0)) / std::log(1.25));
  }

  pid_t ensure_running(const NodeConfig& node, const CommandLine& command) {
    if (const auto pid = running_pid(node.pid_file)) return *pid;
    for (const auto& [pid, name] : started_) {
      if (name == node.name) return pid;
    }
    const pid_t pid =
        start_detached(command, folder_.log(node.name), node.role == Role::holder ? holders_niceness() : 0);
    started_[pid] = node.name;
    return pid;
  }

  void require_all_alive() {
    const auto ended = started_.extract(waitpid(-1, nullptr, WNOHANG));
    if (!ended) return;
    // A catalog member stops when the others remove it as damaged, and is replaced at its next start.
    const Role role = std::ranges::find(nodes_, ended.mapped(), &NodeConfig::name)->role;
    if (role == Role::catalog && !first_start_ && restarted_.insert(ended.mapped()).second) return start_nodes();
    const std::string log = read_text(folder_.log(ended.mapped()));
    const std::string report = fmt::format("{} stopped. Its log ends:\n{}", ended.mapped(),
                                           log.substr(log.size() - std::min(log.size(), kLogTailBytes)));
    if (role != Role::holder || first_start_) throw Fault(FaultKind::unavailable, "node_stopped", report);
    // One bad disk must not keep the other holders' data from being served, or recovered.
    fmt::print(stderr, "dlvr: {}\n", report);
    stopped_holders_.insert(ended.mapped());
  }

  // One that is slow does not keep the others from serving.
  void wait_for_catalog_members() {
    const Time give_up = Clock::now() + kStopExpectingNodesAfter;
    for (const NodeConfig& node : nodes_) {
      for (; node.role == Role::catalog && !votes(node); std::this_thread::sleep_for(kPoll)) {
        require_all_alive();
        if (Clock::now() < give_up) continue;
        fmt::print(stderr, "dlvr: {} does not vote yet: see {}\n", node.name, folder_.log(node.name).string());
        break;
      }
    }
  }

  // It was running already, and a gateway that serves does not name it.
  bool is_retired(const NodeConfig& gateway) const {
    if (std::ranges::any_of(started_, [&](const auto& node) { return node.second == gateway.name; })) return false;
    const StatusRequest request{"/v1/gateways", admin_token()};
    return std::ranges::any_of(nodes_, [&](const NodeConfig& other) {
      if (other.role != Role::gateway || &other == &gateway || !ask_progress(other).problem.empty()) return false;
      try {
        const StatusAnswer listed = ask_status(other.gateway.http_listen, request, kStatusTimeout);
        return listed.status == 200 && listed.text.find('"' + gateway.gateway.url + '"') == std::string::npos;
      } catch (const Fault&) {
        return false;
      }
    });
  }

  // Leaves out those that the gateway has shut out.
  int64_t holders_to_expect(const NodeConfig& gateway) const {
    std::set<std::string> names;
    for (const NodeConfig& node : nodes_) {
      if (node.role == Role::holder && !stopped_holders_.contains(node.name)) names.insert(node.name);
    }
    const StatusAnswer answer = ask_status(gateway.gateway.http_listen, {"/v1/status", admin_token()}, kStatusTimeout);
    if (answer.status != 200) return std::ssize(names);
    const ClusterStatus status = nlohmann::json::parse(answer.text);
    for (const HolderStatus& holder : status.holders) {
      if (holder.revoked) names.erase(holder.name);
    }
    return std::ssize(names);
  }

  bool sees_all(const NodeConfig& gateway, int64_t ready) const {
    if (ready >= std::ranges::count(nodes_, Role::holder, &NodeConfig::role)) return true;
    try {
      return !first_start_ && ready >= holders_to_expect(gateway);
    } catch (const Fault&) {
      return false;
    }
  }

  void wait_until_serving(const NodeConfig& gateway) {
    const int64_t holders = std::ranges::count(nodes_, Role::holder, &NodeConfig::role);
    int64_t most_ready = 0;
    for (Time progressed = Clock::now();; std::this_thread::sleep_for(kPoll)) {
      require_all_alive();
      const auto [problem, ready, is_recovering, awaits_list] = ask_progress(gateway);
      if (!problem.empty() && Clock::now() > progressed + kRegistersWithin && is_retired(gateway)) {
        return fmt::print(stderr, "dlvr: {} is retired, and serves nobody until it is restarted\n", gateway.name);
      }
      if (ready > most_ready) progressed = Clock::now();
      most_ready = std::max(most_ready, ready);
      const std::string state = fmt::format("{} sees {} of {} holders. {}", gateway.name, ready, holders, problem);
      const Duration stalled = Clock::now() - progressed;
      const bool has_checked = !is_recovering || awaits_list || (!first_start_ && stalled > kChecksHoldersWithin);
      if (problem.empty() && sees_all(gateway, ready) && has_checked) {
        if (awaits_list && !std::exchange(has_asked_for_recovery_, true)) {
          fmt::print(stderr, "dlvr: the catalog was lost, so nothing is served until you run `dlvr recover --dir {}`\n",
                     folder_.root().string());
        }
        return;
      }
      // In a cluster that has served before, some holders may be unfit to serve.
      if (!first_start_ && problem.empty() && ready > 0 && stalled > kStopExpectingNodesAfter)
        return fmt::print(stderr, "dlvr: {}\n", state);
      if (stalled > kGiveUpAfter) throw Fault(FaultKind::unavailable, "not_serving", state);
    }
  }

  ClusterFolder folder_;
  FolderLock lock_;
  bool first_start_, has_asked_for_recovery_ = false;
  PortPicker ports_;  // Keeps other clusters off the new ports until the nodes listen on them.
  std::vector<NodeConfig> nodes_;
  std::map<pid_t, std::string> started_;
  std::set<std::string> restarted_, stopped_holders_;
};

}  // namespace

std::vector<std::string> bring_up(const UpOptions& options) { return Launch(options).run(); }

}  // namespace dlvr
