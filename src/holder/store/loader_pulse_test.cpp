#include "holder/store/loader_pulse.h"

#include "common/net/test_network.h"
#include "common/protocol/ingest.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

using LoaderPulseTest = TestNetwork;

TEST_F(LoaderPulseTest, AWaitingLoaderHearsOfAHolderOnlyWhileItTakesBlocks) {
  constexpr Duration kPeriod = 10ms;
  Endpoint& holder = add(Identity{"h1", Role::holder, "g1"});
  LoaderPulse pulse(holder, kPeriod);
  Endpoint& loader = add(Credentials::anonymous(authority_.certificate));
  int pulses = 0;
  loader.router().on<wire::TakingBlocks>(Role::holder, [&](const auto&) { ++pulses; });
  connect(loader, holder);
  run(sleep_for(20 * kPeriod));
  EXPECT_LE(pulses, 1);  // For the connection itself.
  run_until([&] {
    pulse.note_stored();
    return pulses > 5;
  });
}

TEST_F(LoaderPulseTest, AHolderThatWaitsForItsProcessorIsNotSilent) {
  Endpoint& holder = add(Identity{"h1", Role::holder, "g1"});
  LoaderPulse pulse(holder, 10ms);
  Endpoint& loader = add(Credentials::anonymous(authority_.certificate));
  int pulses = 0;
  loader.router().on<wire::TakingBlocks>(Role::holder, [&](const auto&) { ++pulses; });
  connect(loader, holder);
  pulse.counting([&] { run_until([&] { return pulses > 5; }); })();
  EXPECT_GT(pulses, 5);
}

}  // namespace
}  // namespace dlvr
