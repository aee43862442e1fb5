#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/net/detours.h"
#include "common/net/endpoint.h"
#include "common/net/fleet.h"
#include "common/net/gateway_lines.h"
#include "common/net/relay.h"
#include "common/node/config.h"
#include "common/node/metrics.h"
#include "common/node/status_port.h"

namespace dlvr {

// What every holder and gateway process has. Make one, make the services that use it, and call run():
//
//   Node node(NodeConfig::load(file, Role::holder));
//   SomeService service(node);  // Adds its routes to node.router(), and spawns its coroutines on node.loop().
//   node.run();
//
// It sets up spdlog's default logger, so code logs with spdlog::info and the like.
class Node {
 public:
  // Loads the keys, creates `data_dir`, and opens the status port.
  explicit Node(NodeConfig config);
  ~Node();

  const NodeConfig& config() const { return config_; }
  asio::io_context& loop() { return loop_; }
  Endpoint& endpoint() { return endpoint_; }
  Router& router() { return endpoint_.router(); }
  Link& link() { return endpoint_.link(); }
  Metrics& metrics() { return metrics_; }

  // Only a gateway has these. Whoever reads the catalog fills the fleet.
  Fleet& fleet();
  Detours& detours();
  // Only a holder has them.
  GatewayLines& gateway_lines() const;

  // The factor of `dlvr fault slow`, on top of config().injected.slowdown. Safe on any thread.
  const std::atomic<double>& fault_slowdown() const { return fault_slowdown_; }

  // /healthz answers 200 while every check returns an empty string, and otherwise 503 with what they returned.
  // `dlvr up` waits for that on every gateway.
  void add_health_check(std::function<std::string()> problem);

  // Sets what to finish at SIGTERM or SIGINT. It gets kLongestLeave at most, and a second signal cuts it short.
  void on_leave(std::function<Async<>()> finish) { finish_ = std::move(finish); }
  bool is_leaving() const { return is_leaving_; }
  // Enough for a frame with the usual limit.
  static constexpr Duration kLongestLeave = std::chrono::seconds(3);

  // Adds what to do at SIGTERM or SIGINT, once the loop has stopped for good.
  void on_stop(std::function<void()> last_step) { last_steps_.push_back(std::move(last_step)); }

  // Stops at once, and then runs again in the same process.
  void restart() {
    restarts_ = true;
    loop_.stop();
  }

  // Listens on `listen`, if it has one, and runs the loop on this thread. SIGTERM and SIGINT end the process after
  // on_leave(), without destructors: a node must survive a crash anyway, so that is its only way to stop.
  [[noreturn]] void run();

 private:
  void add_own_metrics();
  Async<> leave_at_signal();
  Async<> summon(std::string gateway, wire::Summon request);
  StatusAnswer answer(const StatusRequest& request);
  StatusAnswer inject_fault(const StatusRequest& request);

  NodeConfig config_;
  asio::io_context loop_{1};
  Endpoint endpoint_;
  Metrics metrics_;
  std::unique_ptr<Fleet> fleet_;
  std::unique_ptr<Detours> detours_;
  std::unique_ptr<GatewayLines> gateway_lines_;
  Relay relay_{endpoint_, std::bind_front(&Node::summon, this)};
  std::atomic<double> fault_slowdown_ = 1;
  bool restarts_ = false, is_leaving_ = false;
  std::function<Async<>()> finish_;
  std::vector<std::function<std::string()>> health_checks_;
  std::vector<std::function<void()>> last_steps_;
};

}  // namespace dlvr
