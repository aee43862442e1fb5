#include "holder/store/joiner.h"

#include <spdlog/spdlog.h>

#include "common/base/fault.h"
#include "common/base/secret.h"
#include "common/protocol/evidence.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstPause = 50ms, kLongestPause = 1s;
constexpr Duration kJoinTimeout = 10s;
constexpr Duration kDialPatience = 10s, kRedialPatience = 2s;
constexpr Duration kTurn = 500ms;

}  // namespace

Joiner::Joiner(Node& node, std::function<float()> speed) : node_(node), speed_(std::move(speed)) {
  node.router().on<wire::JoinAgain>(Role::gateway, [this](const auto& /*notice*/) { must_join_ = true; });
  node.add_health_check([this] { return refusal_; });
  if (!node.config().holder.gateways.empty()) spawn(node.loop(), run());
}

Async<> Joiner::run() {
  const auto& gateways = node_.config().holder.gateways;
  while (speed_() <= 0) co_await sleep_for(kFirstPause);
  // Each holder starts at another gateway.
  for (size_t turn = random_id() % gateways.size();;) {
    must_join_ = false;
    for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
      const bool joined = co_await try_join(gateways[turn++ % gateways.size()]);
      if (joined) break;
      co_await sleep_for(pause);
    }
    for (Time forgotten_at = Clock::now() + kDialPatience; !must_join_ && Clock::now() < forgotten_at;) {
      co_await sleep_for(kTurn);
      if (node_.gateway_lines().hears_any()) forgotten_at = Clock::now() + kRedialPatience;
    }
  }
}

Async<bool> Joiner::try_join(std::string gateway) {
  ConnectionPtr connection;
  bool joined = false;
  try {
    wire::Join join;
    join.set_address(node_.config().advertise);
    join.set_run(node_.endpoint().run());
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
