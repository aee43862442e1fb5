#include "holder/store/resting.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "common/base/fault.h"
#include "common/base/secret.h"
#include "common/net/endpoint.h"
#include "common/protocol/storage.pb.h"
#include "holder/store/folder.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstPause = 50ms, kLongestPause = 30s, kJoinTimeout = 10s;

Async<> join_through(std::string gateway, Endpoint& endpoint, const NodeConfig& config) {
  wire::Join join;
  join.set_address(config.advertise);
  join.set_run(endpoint.run());
  join.set_part_time(true);
  const ConnectionPtr connection = co_await endpoint.dial(gateway, Role::gateway, std::string());
  co_await connection->call<wire::Joined>(join, Lane::control, kJoinTimeout);
}

}  // namespace

void join_while_resting(const NodeConfig& config) {
  // One that has never run has nothing for the cluster to wait for.
  if (!config.holder.part_time || config.holder.gateways.empty() || !has_store(config.data_dir)) return;
  Duration pause = kFirstPause;
  for (size_t turn = random_id();; ++turn, pause = std::min(2 * pause, kLongestPause)) {
    const std::string& gateway = config.holder.gateways[turn % config.holder.gateways.size()];
    try {
      asio::io_context loop;
      Endpoint endpoint(loop, CredentialFiles::of_cluster(config.keys_dir).load(), {});
      for (const std::string& name : config.revoked) endpoint.revoke(name);
      return run_until_done(loop, join_through(gateway, endpoint, config));
    } catch (const Fault& fault) {
      spdlog::debug("could not join through {}: {}", gateway, fault.what());
    }
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace dlvr
