#include "common/net/fleet.h"

#include <gmock/gmock.h>

#include <map>

#include "common/net/gateway_lines.h"
#include "common/net/io_threads.h"
#include "common/net/silence.h"
#include "common/net/test_network.h"
#include "common/protocol/region_wire.h"
#include "common/volume/region_map.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using enum Liveness;
using testing::ElementsAre;

constexpr const char* kNoPort = "127.0.0.1:0";

Async<> send_heartbeats(ConnectionPtr gateway) {
  wire::Load load;
  load.set_speed(5);
  for (; gateway->is_open(); co_await sleep_for(kHeartbeat / 4)) gateway->send(load);
}

class FleetTest : public TestNetwork {
 protected:
  Endpoint& join(HolderId id) {
    const std::string name = "h" + std::to_string(id);
    Endpoint& holder = add(Identity{name, Role::holder, "g1"});
    holder.on_accept([this](const ConnectionPtr& gateway) { spawn(loop_, send_heartbeats(gateway)); });
    holder.router().on<wire::KnownRegions>(Role::gateway, [this](const Incoming<wire::KnownRegions>& known) {
      known.from->send(answer_to(known.message, {region_}));
    });
    fleet_.set_member(id, name, "g1", holder.listen("127.0.0.1:0", Role::gateway));
    run_until([&] { return fleet_.find(id)->load.speed() == 5 && fleet_.find(id)->round_trip > 0ms; });
    return holder;
  }

  // It calls the gateway, as well as answering it.
  Endpoint& add_caller(const Identity& identity) {
    Endpoint& holder = add(identity);
    holder.on_accept([this](const ConnectionPtr& gateway) { spawn(loop_, send_heartbeats(gateway)); });
    lines_.emplace_back(holder, std::vector{gateway_.listen("127.0.0.1:0", Role::holder)});
    return holder;
  }

  void record_changes() {
    fleet_.on_liveness([this](const FleetMember& member) { changes_[member.id].push_back(member.liveness); });
  }

  Endpoint& gateway_ = add(Identity{"gw", Role::gateway, "g0"});
  Fleet fleet_{gateway_};
  std::list<GatewayLines> lines_;
  RegionKey region_;  // What every holder has.
  std::map<HolderId, std::vector<Liveness>> changes_;
};

TEST_F(FleetTest, ABrokenConnectionIsDialledAgain) {
  std::vector<std::string> events;
  fleet_.on_connect([&](const FleetMember&) { events.emplace_back("connect"); });
  fleet_.on_disconnect([&](const FleetMember&) { events.emplace_back("disconnect"); });
  join(1);
  record_changes();
  fleet_.connection(1)->close();
  run_until([&] { return changes_[1].size() == 2 && events.size() == 3; });
  EXPECT_THAT(changes_[1], ElementsAre(failed, live));
  EXPECT_THAT(events, ElementsAre("connect", "disconnect", "connect"));
}

TEST_F(FleetTest, AHolderThatIsBackHasOnlyTheRegionsThatItListsAgain) {
  join(1);
  RegionMap& regions = *fleet_.regions();
  const RegionKey former = std::exchange(region_, {.corner = 8});
  EXPECT_THAT(regions.holders(former), ElementsAre(1));
  fleet_.on_connect([&](const FleetMember&) {
    EXPECT_THAT(regions.holders(former), ElementsAre());
    EXPECT_THAT(regions.holders(region_), ElementsAre());
  });
  record_changes();
  fleet_.connection(1)->close();
  // Its regions answer the gateway's digests, so they may follow its first heartbeat.
  run_until([&] { return changes_[1].size() == 2 && !regions.holders(region_).empty(); });
  EXPECT_THAT(regions.holders(former), ElementsAre());
  EXPECT_THAT(regions.holders(region_), ElementsAre(1));
}

TEST_F(FleetTest, ASilentHolderIsAvoidedAndThenBlamed) {
  Endpoint& cut = join(1);
  join(2);
  record_changes();
  cut.link().set_cut(true);
  run_until([&] { return fleet_.find(1)->liveness == failed; });
  EXPECT_EQ(reason_of([&] { fleet_.connection(1); }), "holder_down");
  cut.link().set_cut(false);
  run_until([&] { return fleet_.is_live(1); });
  EXPECT_THAT(changes_[1], ElementsAre(quiet, failed, live));
  EXPECT_THAT(changes_[2], ElementsAre());
}

TEST_F(FleetTest, ASilentHolderIsNotBlamedWhileTheGatewaysLinkIsCongested) {
  Endpoint& cut = join(1);
  join(2);
  record_changes();
  cut.link().set_cut(true);
  for (const Time end = Clock::now() + 3s; Clock::now() < end; run(sleep_for(5ms))) fleet_.note_congestion();
  EXPECT_NE(fleet_.find(1)->liveness, failed);
  run_until([&] { return fleet_.find(1)->liveness == failed; });
  EXPECT_THAT(changes_[1], ElementsAre(quiet, failed));
}

TEST_F(FleetTest, AGatewayThatIsCutOffBlamesNobody) {
  join(1);
  join(2);
  record_changes();
  gateway_.link().set_cut(true);
  run(sleep_for(2500ms));
  gateway_.link().set_cut(false);
  run(sleep_for(300ms));
  EXPECT_TRUE(changes_.empty());
}

TEST_F(FleetTest, AStalledThreadOfTheGatewayIsNotBlamedOnItsHolders) {
  for (HolderId id = 1; id <= 5; ++id) join(id);
  record_changes();
  std::atomic<bool> resumed = false;
  asio::post(asio::use_service<IoThreads>(loop_).next().loop(), [&] {
    std::this_thread::sleep_for(2500ms);
    resumed = true;
  });
  run_until([&] { return resumed.load(); });
  run(sleep_for(300ms));
  EXPECT_TRUE(changes_.empty());
}

TEST_F(FleetTest, AHolderThatCallsIsDialledAtOnceAndKeepsThatConnection) {
  Endpoint& switched_off = add(Identity{"h1", Role::holder, "g1"});
  switched_off.link().set_cut(true);
  const Time first_dial_ends = Clock::now() + 5s;
  fleet_.set_member(1, "h1", "g1", switched_off.listen("127.0.0.1:0", Role::gateway));
  run_until([&] { return fleet_.find(1)->liveness == failed; });
  record_changes();

  Endpoint& returned = add_caller({"h1", Role::holder, "g1"});
  int connections = 0;
  returned.on_accept([&](const ConnectionPtr&) { ++connections; });
  fleet_.set_member(1, "h1", "g1", returned.listen("127.0.0.1:0", Role::gateway));
  run_until([&] { return fleet_.is_live(1); });
  EXPECT_LT(Clock::now(), first_dial_ends);

  run(sleep_for(first_dial_ends + 500ms - Clock::now()));
  EXPECT_THAT(changes_[1], ElementsAre(quiet, live));
  EXPECT_EQ(connections, 1);
  EXPECT_TRUE(fleet_.find(1)->is_dialable);
}

TEST_F(FleetTest, AHolderThatTakesNoCallsIsMetByItsOwnAndNeverBlamed) {
  record_changes();
  add_caller({"h1", Role::holder, "g1"});
  EXPECT_NE(lines_.back().problem(), "");
  fleet_.set_member(1, "h1", "g1", kNoPort);
  run_until([&] { return fleet_.has_met_all(); });
  EXPECT_THAT(changes_[1], ElementsAre(quiet, live));
  EXPECT_FALSE(fleet_.find(1)->is_dialable);
  EXPECT_EQ(lines_.back().problem(), "");

  const ConnectionPtr first = fleet_.connection(1);
  first->close();
  run_until([&] { return fleet_.is_live(1) && fleet_.connection(1) != first; });
}

TEST_F(FleetTest, AHolderThatOpensAPortKeepsItsConnection) {
  Endpoint& holder = add_caller({"h1", Role::holder, "g1"});
  fleet_.set_member(1, "h1", "g1", kNoPort);
  run_until([&] { return fleet_.is_live(1); });
  const ConnectionPtr first = fleet_.connection(1);
  fleet_.set_member(1, "h1", "g1", holder.listen("127.0.0.1:0", Role::gateway));
  run_until([&] { return fleet_.find(1)->is_dialable; });
  EXPECT_EQ(fleet_.connection(1), first);
}

TEST_F(FleetTest, AHolderCallsTheGatewaysThatItIsToldOf) {
  Endpoint& added = add(Identity{"gw2", Role::gateway, "g0"});
  Fleet its_fleet(added);
  add_caller({"h1", Role::holder, "g1"});
  for (Fleet* fleet : {&fleet_, &its_fleet}) fleet->set_member(1, "h1", "g1", kNoPort);
  run_until([&] { return fleet_.is_live(1); });
  wire::Gateways gateways;
  gateways.add_gateways()->set_address(added.listen("127.0.0.1:0", Role::holder));
  fleet_.set_gateways(gateways);
  run_until([&] { return its_fleet.is_live(1); });
}

TEST_F(FleetTest, ASecondCallerOfOneNameWaitsUntilTheFirstHasGone) {
  Endpoint& first = add_caller({"h1", Role::holder, "g1"});
  fleet_.set_member(1, "h1", "g1", kNoPort);
  run_until([&] { return fleet_.is_live(1); });
  const ConnectionPtr connection = fleet_.connection(1);
  add_caller({"h1", Role::holder, "g1"});
  run_until([&] { return lines_.back().problem().find("another holder runs as h1") != std::string::npos; });
  EXPECT_EQ(fleet_.connection(1), connection);
  first.link().set_cut(true);
  run_until([&] { return lines_.back().problem().empty(); });
  EXPECT_FALSE(connection->is_open());
}

TEST_F(FleetTest, ACallerThatIsRevokedOrOfAnotherGroupIsNotTaken) {
  gateway_.revoke_holder("h1");
  add_caller({"h1", Role::holder, "g1"});
  add_caller({"h2", Role::holder, "g2"});
  for (const HolderId id : {1, 2}) fleet_.set_member(id, "h" + std::to_string(id), "g1", kNoPort);
  fleet_.on_connect([](const FleetMember& member) { ADD_FAILURE() << member.name; });
  run_until([&] { return lines_.back().problem().find("another group") != std::string::npos; });
  run_until([&] { return lines_.front().problem().find("127.0.0.1") != std::string::npos && fleet_.has_met_all(); });
}

TEST_F(FleetTest, AHolderThatIsOutOfServiceDoesNotCall) {
  Endpoint& holder = add_caller({"h1", Role::holder, "g1"});
  holder.set_in_service(false);
  fleet_.set_member(1, "h1", "g1", kNoPort);
  run_until([&] { return fleet_.find(1)->liveness == failed; });
  EXPECT_EQ(gateway_.connection_count(), 0);
  holder.set_in_service(true);
  run_until([&] { return fleet_.is_live(1); });
}

TEST_F(FleetTest, AHolderWithKeysOfAnotherGroupIsDown) {
  record_changes();
  Endpoint& moved = add(Identity{"h1", Role::holder, "g2"});
  fleet_.set_member(1, "h1", "g1", moved.listen("127.0.0.1:0", Role::gateway));
  run_until([&] { return changes_[1].size() > 1; });
  EXPECT_THAT(changes_[1], ElementsAre(quiet, failed));
}

TEST_F(FleetTest, MoreHoldersThanAreDialledAtOnceAreAllMet) {
  Endpoint& holder = join(0);
  const std::string address = holder.listen("127.0.0.1:0", Role::gateway);
  for (HolderId id = 1; id <= 300; ++id) fleet_.set_member(id, "h0", "g1", address);
  run_until([&] { return fleet_.has_met_all(); });
  for (const FleetMember* member : fleet_.members()) EXPECT_NE(member->liveness, failed);
}

TEST_F(FleetTest, AllAreMetOnlyOnceEachHasAnsweredOrFailed) {
  record_changes();
  Endpoint& stalled = add(Identity{"h2", Role::holder, "g1"});
  stalled.link().set_cut(true);
  fleet_.set_member(2, "h2", "g1", stalled.listen("127.0.0.1:0", Role::gateway));
  EXPECT_TRUE(fleet_.find(2)->is_being_dialled());
  EXPECT_FALSE(fleet_.has_met_all());
  join(1);
  run_until([&] { return fleet_.has_met_all(); });
  EXPECT_THAT(changes_[1], ElementsAre(quiet, live));
  EXPECT_THAT(changes_[2], ElementsAre(quiet, failed));
  fleet_.set_member(3, "h3", "g1", "127.0.0.1:1");
  EXPECT_TRUE(fleet_.has_met_all());
}

TEST(Redialling, AFewHoldersAreFoundAsSoonAsOne) {
  EXPECT_EQ(redial_pause(10), redial_pause(1));
  for (size_t absent = 1; absent <= 500; ++absent) EXPECT_LE(absent / to_seconds(redial_pause(absent)), 101);
}

TEST(ListeningClock, APauseOfTheGatewayCountsAsOneTick) {
  ListeningClock clock(Time{});
  EXPECT_EQ(clock.tick(Time(30s), Time(30s)), ListeningClock::kTick);
}

TEST(ListeningClock, ALongDeafnessCountsAtLast) {
  ListeningClock clock(Time{});
  Duration counted{};
  for (Time now{}; now < Time(15s); now += ListeningClock::kTick) counted += clock.tick(now, Time());
  EXPECT_NEAR(to_seconds(counted), 5, 0.2);
}

}  // namespace
}  // namespace dlvr
