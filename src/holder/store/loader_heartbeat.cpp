#include "holder/store/loader_heartbeat.h"

#include <algorithm>

#include "common/protocol/ingest.pb.h"

namespace dlvr {

LoaderHeartbeat::LoaderHeartbeat(Endpoint& endpoint, Duration period) {
  endpoint.on_accept([this](const ConnectionPtr& connection) {
    if (connection->peer().role != Role::anonymous) return;
    const auto entry = loaders_.insert(connection).first;
    connection->on_close([this, entry] { loaders_.erase(entry); });
  });
  spawn(endpoint.loop(), run(period));
}

std::function<void()> LoaderHeartbeat::counting(std::function<void()> pace) {
  return [this, pace = std::move(pace)] {
    ++pacing_;
    pace();
    --pacing_;
  };
}

Async<> LoaderHeartbeat::run(Duration period) {
  while (true) {
    const Time since = Clock::now();
    co_await sleep_for(period);
    const auto has_sent = [&](const ConnectionPtr& loader) { return loader->last_heard() > since; };
    if (progressed_at_ < since && pacing_ == 0 && std::ranges::none_of(loaders_, has_sent)) continue;
    for (const ConnectionPtr& loader : loaders_) loader->send(wire::TakingBlocks());
  }
}

}  // namespace dlvr
