#include "common/net/gateway_lines.h"

#include <spdlog/spdlog.h>

#include "common/base/secret.h"
#include "common/net/tcp.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

// TCP repeats an unanswered call only after a second or more, so calls overlap.
constexpr Duration kTick = 250ms, kConnectTimeout = 3s;
constexpr int kMostConnecting = kConnectTimeout / kTick;
// A gateway that starts waits a second for calls, and dials those that it can.
constexpr Duration kPause = 500ms, kLongestPause = 5s;
constexpr Duration kOfferTimeout = 30s;
constexpr Duration kLongestSilence = 25s;  // A gateway that runs pings every 10 s.
constexpr size_t kMostLines = 256;

// Keeps a fleet from calling all at once.
Duration up_to(Duration pause) { return pause * static_cast<int>(50 + random_id() % 50) / 100; }

}  // namespace

GatewayLines::GatewayLines(Endpoint& endpoint, const std::vector<std::string>& addresses) : endpoint_(endpoint) {
  for (const std::string& address : addresses) lines_.push_back({address});
  endpoint.on_accept([this](const ConnectionPtr& connection) {
    if (connection->peer().role == Role::gateway) keep(connection);
  });
  endpoint.router().on<wire::OfferTaken>(Role::gateway, [this](const Incoming<wire::OfferTaken>& in) {
    endpoint_.count_as_accepted(in.from);
    must_call_ = true;
  });
  endpoint.router().on<wire::Gateways>(Role::gateway, [this](const Incoming<wire::Gateways>& in) { learn(in); });
  spawn(endpoint.loop(), watch());
}

void GatewayLines::keep(const ConnectionPtr& connection) {
  const std::string& name = connection->peer().name;
  for (auto [old, end] = connections_.equal_range(name); old != end; ++old) {
    if (old->second.connection->is_stuck()) old->second.connection->close();
  }
  must_call_ = false;
  changed_.notify_all();
  connection->on_close([this, entry = connections_.emplace(name, Kept{connection})] {
    connections_.erase(entry);
    changed_.notify_all();
  });
}

void GatewayLines::add(const std::string& address) {
  if (lines_.size() == kMostLines || std::ranges::count(lines_, address, &Line::address) > 0) return;
  // One of the two has just started, so if the gateway can dial it is doing so.
  lines_.push_back({.address = address, .next_call = Clock::now() + up_to(kPause)});
}

void GatewayLines::learn(const Incoming<wire::Gateways>& list) {
  for (auto& [name, kept] : connections_) {
    if (kept.connection == list.from) kept.advertised = list.message.own_address();
  }
  listed_.clear();
  for (const wire::Place& gateway : list.message.gateways()) {
    add(gateway.address());
    const auto line = std::ranges::find(lines_, gateway.address(), &Line::address);
    if (line == lines_.end()) continue;
    line->name = gateway.name();
    line->advertised = gateway.address();
    listed_.push_back(gateway.address());
  }
  changed_.notify_all();
}

ConnectionPtr GatewayLines::find(const std::string& gateway, const std::string& advertised) const {
  for (auto [at, end] = connections_.equal_range(gateway); at != end; ++at) {
    const Kept& kept = at->second;
    const bool fits = advertised.empty() || kept.advertised.empty() || kept.advertised == advertised;
    if (fits && kept.connection->is_open() && !kept.connection->is_stuck()) return kept.connection;
  }
  return nullptr;
}

ConnectionPtr GatewayLines::connection(const std::string& gateway) const {
  if (ConnectionPtr found = find(gateway, "")) return found;
  throw Fault(FaultKind::unavailable, "no_gateway", "this holder has no connection with that gateway");
}

bool GatewayLines::hears_any() const {
  return std::ranges::any_of(connections_, [](const auto& entry) {
    const ConnectionPtr& connection = entry.second.connection;
    return Clock::now() < connection->last_heard() + kLongestSilence && !connection->is_stuck();
  });
}

std::string GatewayLines::problem() const {
  if (hears_any()) return {};
  return "no gateway is using this holder" + (last_failure_.empty() ? "" : ": " + last_failure_);
}

Async<> GatewayLines::watch() {
  for (;; co_await changed_.wait(Clock::now() + kTick)) {
    if (!endpoint_.is_in_service()) continue;
    for (Line& line : lines_) {
      if (line.is_offering && is_served(line)) line.give_up.request_stop();
      if (line.is_offering || line.connecting == kMostConnecting || Clock::now() < line.next_call) continue;
      if (is_served(line) || (has_namesake_ && has_namesake_ != &line)) continue;
      // If others are heard, the fault is not in this holder's link.
      if (hears_any()) line.next_call = Clock::now() + kPause;
      spawn(endpoint_.loop(), call(line));
    }
  }
}

Async<> GatewayLines::call(Line& line) {
  tcp::socket socket(endpoint_.loop());
  bool is_connected = false;
  ++line.connecting;
  try {
    co_await connect_tcp(socket, line.address, kConnectTimeout);
    is_connected = true;
  } catch (const std::runtime_error& error) {
    const auto* system = dynamic_cast<const boost::system::system_error*>(&error);
    const bool is_down = system && system->code() == asio::error::connection_refused;
    if (is_down) line.next_call = Clock::now() + up_to(must_call_ || !endpoint_.listens() ? kPause : kLongestPause);
    if (has_namesake_ == &line) has_namesake_ = nullptr;
    last_failure_ = fmt::format("cannot reach {}: {}", line.address, system ? system->code().message() : error.what());
  }
  --line.connecting;
  if (!is_connected || line.is_offering || is_served(line)) co_return;
  line.is_offering = true;
  co_await offer(line, std::move(socket));
  line.is_offering = false;
  // A gateway that is too busy gets time to recover.
  const Duration pause = std::min(kPause * (1 << std::min(line.failures, 4)), kLongestPause);
  line.next_call = line.failures == 0 ? Time() : Clock::now() + up_to(pause);
}

Async<> GatewayLines::offer(Line& line, tcp::socket socket) {
  ConnectionPtr connection;
  try {
    line.give_up = {};
    connection =
        co_await endpoint_.dial_over(std::move(socket), Role::gateway, std::string(), line.give_up.get_token());
    line.name = connection->peer().name;
    wire::Offer offer;
    offer.set_run(endpoint_.run());
    const auto reply = co_await connection->call<wire::Offer>(offer, Lane::control, kOfferTimeout);
    line.advertised = reply.message.address();
    line.failures = 0;
    last_failure_.clear();
    if (has_namesake_ == &line) has_namesake_ = nullptr;
  } catch (const std::runtime_error& error) {
    if (!connection && line.give_up.stop_requested()) co_return;
    ++line.failures;
    last_failure_ = fmt::format("{}: {}", line.address, error.what());
    spdlog::debug("calling {}", last_failure_);
    const auto* fault = dynamic_cast<const Fault*>(&error);
    if (fault && fault->reason == "name_in_use") give_way_to_namesake(line);
  }
  const auto is_this = [&](const auto& entry) { return entry.second.connection == connection; };
  if (connection && std::ranges::none_of(connections_, is_this)) connection->close();
}

// Or some gateways might keep the one, and some the other.
void GatewayLines::give_way_to_namesake(const Line& line) {
  if (!std::exchange(has_namesake_, &line)) spdlog::error("{}", last_failure_);
  for (const auto& [name, kept] : connections_) kept.connection->close();
}

}  // namespace dlvr
