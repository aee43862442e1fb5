#include "holder/store/loader_heartbeat.h"

#include "common/net/test_network.h"
#include "common/protocol/ingest.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

using LoaderHeartbeatTest = TestNetwork;

TEST_F(LoaderHeartbeatTest, AWaitingLoaderHearsOfAHolderOnlyWhileItTakesBlocks) {
  constexpr Duration kPeriod = 10ms;
  Endpoint& holder = add(Identity{"h1", Role::holder, "g1"});
  LoaderHeartbeat heartbeat(holder, kPeriod);
  Endpoint& loader = add(Credentials::anonymous(authority_.certificate));
  int heartbeats = 0;
  loader.router().on<wire::TakingBlocks>(Role::holder, [&](const auto&) { ++heartbeats; });
  connect(loader, holder);
  run(sleep_for(20 * kPeriod));
  EXPECT_LE(heartbeats, 1);  // For the connection itself.
  run_until([&] {
    heartbeat.note_progress();
    return heartbeats > 5;
  });
}

TEST_F(LoaderHeartbeatTest, AHolderThatWaitsForItsProcessorIsNotSilent) {
  Endpoint& holder = add(Identity{"h1", Role::holder, "g1"});
  LoaderHeartbeat heartbeat(holder, 10ms);
  Endpoint& loader = add(Credentials::anonymous(authority_.certificate));
  int heartbeats = 0;
  loader.router().on<wire::TakingBlocks>(Role::holder, [&](const auto&) { ++heartbeats; });
  connect(loader, holder);
  heartbeat.counting([&] { run_until([&] { return heartbeats > 5; }); })();
  EXPECT_GT(heartbeats, 5);
}

}  // namespace
}  // namespace dlvr
