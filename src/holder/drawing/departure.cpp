#include "holder/drawing/departure.h"

#include <spdlog/spdlog.h>

#include "common/net/parallel.h"
#include "common/protocol/reach.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kNoticeTimeout = 1s, kLookAgain = 20ms;

}  // namespace

Departure::Departure(Node& node, std::function<HolderLoad()> load) : load_(std::move(load)) {
  node.endpoint().on_accept([this](const ConnectionPtr& connection) {
    if (connection->peer().role != Role::gateway) return;
    gateways_.insert(connection);
    connection->on_close([this, connection] { gateways_.erase(connection); });
  });
  node.on_leave(std::bind_front(&Departure::leave, this));
}

Async<> Departure::leave() {
  const std::vector<ConnectionPtr> gateways(gateways_.begin(), gateways_.end());
  const wire::Leaving notice;
  const auto tell = [&](size_t n) -> Async<> {
    try {
      co_await gateways[n]->call<wire::Leaving>(notice, Lane::control, kNoticeTimeout);
    } catch (const Fault& fault) {
      spdlog::debug("taking leave: {}", fault.what());
    }
  };
  co_await for_each_index(gateways.size(), gateways.size(), tell);
  // Twice in a row, since a result is in neither count on its way from the queue to its connection.
  for (int idle_looks = 0; idle_looks < 2; idle_looks = owes_results() ? 0 : idle_looks + 1)
    co_await sleep_for(kLookAgain);
}

bool Departure::owes_results() const {
  return load_().backlog_s[static_cast<int>(Priority::background)] > 0 ||
         std::ranges::any_of(gateways_, [](const ConnectionPtr& gateway) { return gateway->unsent_frame_bytes() > 0; });
}

}  // namespace dlvr
