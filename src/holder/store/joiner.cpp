#include "holder/store/joiner.h"

#include <spdlog/spdlog.h>

#include "common/base/fault.h"
#include "common/base/secret.h"
#include "common/protocol/evidence.pb.h"
#include "common/protocol/naming.pb.h"
#include "common/protocol/net.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstPause = 50ms, kLongestPause = 1s;
constexpr Duration kJoinTimeout = 10s;
constexpr Duration kDialPatience = 10s, kRedialPatience = 2s;
constexpr Duration kTurn = 500ms;
constexpr Duration kLongestSilence = 25s;  // A gateway that runs pings every 10 s.

Async<Parcel<wire::AdvertisedAddress>> tell_address(std::string address) {
  Parcel<wire::AdvertisedAddress> reply;
  reply.message.set_address(address);
  co_return reply;
}

// A gateway dials a holder that calls it. The ping makes sure that it has taken the call.
Async<> greet(Endpoint& endpoint, std::string gateway) {
  ConnectionPtr connection;
  try {
    connection = co_await endpoint.dial(gateway, Role::gateway, std::string());
    const wire::Ping ping;
    co_await connection->call<wire::Ping>(ping, Lane::control, kJoinTimeout);
  } catch (const Fault& fault) {
    spdlog::debug("could not greet {}: {}", gateway, fault.what());
  }
  if (connection) connection->close();
}

}  // namespace

Joiner::Joiner(Node& node, std::function<float()> speed) : node_(node), speed_(std::move(speed)) {
  node.endpoint().on_accept([this](const ConnectionPtr& connection) {
    if (connection->peer().role != Role::gateway) return;
    gateways_.insert(connection);
    connection->on_close([this, connection] {
      gateways_.erase(connection);
      forgotten_at_ = Clock::now() + kRedialPatience;
    });
  });
  node.router().on<wire::JoinAgain>(Role::gateway, [this](const auto& /*notice*/) { must_join_ = true; });
  node.router().serve<wire::AskAddress, wire::AdvertisedAddress>(
      Role::gateway, [this](const auto& /*ask*/) { return tell_address(node_.config().advertise); });
  node.add_health_check([this] { return refusal_; });
  if (!node.config().holder.gateways.empty()) spawn(node.loop(), run());
}

Async<> Joiner::run() {
  const auto& gateways = node_.config().holder.gateways;
  for (const std::string& gateway : gateways) spawn(node_.loop(), greet(node_.endpoint(), gateway));
  while (speed_() <= 0) co_await sleep_for(kFirstPause);
  // Each holder starts at another gateway.
  for (size_t turn = random_id() % gateways.size();;) {
    must_join_ = false;
    for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
      const bool joined = co_await try_join(gateways[turn++ % gateways.size()]);
      if (joined) break;
      co_await sleep_for(pause);
    }
    forgotten_at_ = Clock::now() + kDialPatience;
    while (!must_join_ && (hears_a_gateway() || Clock::now() < forgotten_at_)) co_await sleep_for(kTurn);
  }
}

bool Joiner::hears_a_gateway() const {
  return std::ranges::any_of(
      gateways_, [](const ConnectionPtr& gateway) { return Clock::now() < gateway->last_heard() + kLongestSilence; });
}

Async<bool> Joiner::try_join(std::string gateway) {
  ConnectionPtr connection;
  bool joined = false;
  try {
    wire::Join join;
    join.set_address(node_.config().advertise);
    join.set_speed(speed_());
    join.set_part_time(node_.config().holder.part_time);
    connection = co_await node_.endpoint().dial(gateway, Role::gateway, std::string());
    co_await connection->call<wire::Joined>(join, Lane::control, kJoinTimeout);
    spdlog::info("joined through {}", gateway);
    joined = true;
    refusal_.clear();
  } catch (const Fault& fault) {
    if (fault.reason == "other_group" || fault.reason == "name_in_use") refusal_ = fault.what();
    const auto level = !connection ? spdlog::level::debug : refusal_.empty() ? spdlog::level::info : spdlog::level::err;
    spdlog::log(level, "could not join through {}: {}", gateway, fault.what());
  }
  if (connection) connection->close();
  co_return joined;
}

}  // namespace dlvr
