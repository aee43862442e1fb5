#include "common/node/node.h"

#include <boost/asio/signal_set.hpp>
#include <malloc.h>
#include <openssl/crypto.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <sstream>

#include "common/base/check.h"
#include "common/base/fault.h"
#include "common/node/child.h"
#include "common/node/loop_meter.h"
#include "common/node/process.h"

namespace dlvr {
namespace {

constexpr Duration kSummonTimeout = std::chrono::seconds(5);

Credentials start(const NodeConfig& config) {
  become_node(config);
  Credentials credentials = CredentialFiles::of_cluster(config.keys_dir).load();
  const Identity identity = credentials.identity();
  if (identity != Identity{config.name, config.role, config.group}) {
    throw Fault(FaultKind::bad_input, "bad_config",
                fmt::format("name, role and group must match the keys, which are those of {} {} in group '{}'",
                            to_string(identity.role), identity.name, identity.group));
  }
  return credentials;
}

LinkSettings link_of(const NodeConfig& config) {
  const double own = config.role == Role::holder ? config.holder.link_mbit : 0, injected = config.injected.link_mbit;
  return {own > 0 && injected > 0 ? std::min(own, injected) : own + injected, config.injected.rtt_ms};
}

double resident_bytes() {
  double total_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

// Without what the allocator keeps for later. It is no metric, since it stops all allocation while it walks the heap.
size_t allocated_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

void add_fleet_metrics(Metrics& metrics, const Fleet& fleet) {
  const auto count = [&fleet](auto counts) {
    return [&fleet, counts] { return static_cast<double>(std::ranges::count_if(fleet.members(), counts)); };
  };
  using enum Liveness;
  for (const auto& [state, name] : {std::pair(live, "live"), {quiet, "quiet"}, {failed, "failed"}}) {
    metrics.gauge("dlvr_holders", "Member holders, as this gateway sees them.",
                  count([state](const FleetMember* member) { return member->liveness == state; }),
                  fmt::format(R"(state="{}")", name));
  }
  metrics.gauge("dlvr_holders_calling", "Live holders that this gateway cannot dial.",
                count([](const FleetMember* member) { return member->liveness == live && !member->is_dialable; }));
}

}  // namespace

Node::Node(NodeConfig config) : config_(std::move(config)), endpoint_(loop_, start(config_), link_of(config_)) {
  for (const std::string& name : config_.revoked) endpoint_.revoke(name);
  if (config_.role == Role::gateway) {
    fleet_ = std::make_unique<Fleet>(endpoint_);
    detours_ = std::make_unique<Detours>(endpoint_, *fleet_, config_.advertise);
  } else {
    gateway_lines_ = std::make_unique<GatewayLines>(endpoint_, config_.holder.gateways);
    add_health_check([this] { return gateway_lines_->problem(); });
  }
  add_own_metrics();
  if (!config_.status_listen.empty()) {
    serve_status(loop_, config_.status_listen, [this](const StatusRequest& request) { return answer(request); });
  }
}

Node::~Node() = default;

Fleet& Node::fleet() {
  DLVR_CHECK(fleet_ != nullptr);
  return *fleet_;
}

Detours& Node::detours() {
  DLVR_CHECK(detours_ != nullptr);
  return *detours_;
}

GatewayLines& Node::gateway_lines() const {
  DLVR_CHECK(gateway_lines_ != nullptr);
  return *gateway_lines_;
}

Async<> Node::summon(std::string gateway, wire::Summon request) {
  if (detours_) co_return detours_->summon(request);
  const ConnectionPtr connection = gateway_lines_->connection(gateway);
  co_await connection->call<wire::Summon>(request, Lane::control, kSummonTimeout);
}

void Node::add_health_check(std::function<std::string()> problem) { health_checks_.push_back(std::move(problem)); }

void Node::add_own_metrics() {
  metrics_.gauge("process_resident_memory_bytes", "Resident memory.", resident_bytes);
  metrics_.gauge("dlvr_cpu_seconds", "CPU time used since the start.",
                 [] { return 1.0 * std::clock() / CLOCKS_PER_SEC; });
  metrics_.gauge("dlvr_node_connections", "Open connections to other nodes and to ingest clients.",
                 [this] { return endpoint_.connection_count(); });
  metrics_.gauge("dlvr_relayed_bytes", "Passed on to and from holders that take no calls, since the start.",
                 [this] { return relay_.relayed_bytes(); });
  if (fleet_) add_fleet_metrics(metrics_, *fleet_);
}

StatusAnswer Node::answer(const StatusRequest& request) {
  if (request.path == "/metrics") return {200, metrics_.text()};
  if (request.path == "/heap") return {200, fmt::format("{}\n", allocated_bytes())};
  if (request.path == "/fault") return inject_fault(request);
  if (request.path != "/healthz") return {404, "try /metrics or /healthz\n"};
  std::string problems = is_leaving_ ? "it is stopping\n" : "";
  for (const auto& check : health_checks_) {
    if (const std::string problem = check(); !problem.empty()) problems += problem + "\n";
  }
  return problems.empty() ? StatusAnswer{200, "ok\n"} : StatusAnswer{503, problems};
}

StatusAnswer Node::inject_fault(const StatusRequest& request) {
  const std::string& key = config_.injected.fault_key;
  if (key.empty() || key.size() != request.token.size() ||
      CRYPTO_memcmp(key.data(), request.token.data(), key.size()) != 0) {
    return {403, "faults are off, or the key is wrong\n"};
  }
  std::string action;
  double factor = 0;
  std::istringstream(request.body) >> action >> factor;
  if (action == "slow" && factor >= 1) {
    fault_slowdown_ = factor;
  } else if (action == "cut" || action == "heal") {
    link().set_cut(action == "cut");
  } else {
    return {400, "say 'slow FACTOR', 'cut' or 'heal'\n"};
  }
  spdlog::info("injected fault: {}", request.body);
  return {200, "ok\n"};
}

Async<> Node::leave_at_signal() {
  asio::signal_set signals(loop_, SIGTERM, SIGINT);
  co_await signals.async_wait(asio::use_awaitable);
  is_leaving_ = true;
  const auto stop = [this](auto... /*outcome*/) { loop_.stop(); };
  signals.async_wait(stop);
  asio::steady_timer patience(loop_, kLongestLeave);
  patience.async_wait(stop);
  if (finish_) co_await finish_();
  stop();
}

void Node::run() {
  const bool is_holder = config_.role == Role::holder;
  const Roles callers = is_holder ? Roles{Role::gateway, Role::holder, Role::anonymous} : Role::holder;
  if (!config_.listen.empty()) endpoint_.listen(config_.listen, callers);
  spdlog::info("{} in group {} listens on {}", to_string(config_.role), config_.group,
               config_.listen.empty() ? "no port" : config_.listen);
  spawn(loop_, leave_at_signal());
  try {
    if (is_holder) {
      loop_.run();
    } else {
      LoopMeter(loop_, metrics_).run();
    }
  } catch (const std::exception& error) {
    spdlog::critical("stopping on a bug: {}", error.what());
    spdlog::default_logger()->flush();
    std::abort();
  }
  spdlog::info(restarts_ ? "restarting" : "stopping");
  for (const auto& last_step : last_steps_) last_step();
  spdlog::default_logger()->flush();
  if (restarts_) restart_process();
  std::_Exit(0);
}

}  // namespace dlvr
