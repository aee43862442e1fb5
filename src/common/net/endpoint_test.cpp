#include <gmock/gmock.h>
#include <linux/filter.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "common/net/address.h"
#include "common/net/test_network.h"
#include "common/protocol/common.pb.h"
#include "common/protocol/net.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using Note = wire::TimestepKey;
using Question = wire::RegionKey;
using testing::ElementsAre;

Note note(uint32_t number) {
  Note message;
  message.set_timestep(number);
  return message;
}

Attachment noise(size_t bytes) {
  std::string text(bytes, '\0');
  std::ranges::generate(text, std::minstd_rand());
  return Attachment::of(std::move(text));
}

class EndpointTest : public TestNetwork {
 protected:
  // A holder that records notes, and echoes gateways' attachments.
  Endpoint& add_holder(LinkSettings link = {}) {
    Endpoint& holder = add(Identity{"h1", Role::holder, "g1"}, link);
    holder.router().on<Note>(kEveryone, [this](Incoming<Note> in) { notes_.push_back(in.message.timestep()); });
    holder.router().serve<Question, Note>(Role::gateway, [](Incoming<Question> in) -> Async<Parcel<Note>> {
      if (in.message.corner() == 1) throw Fault(FaultKind::conflict, "taken", "it is taken");
      if (in.message.corner() == 2) in.from->close();
      co_return Parcel<Note>{note(7), in.attachment};
    });
    return holder;
  }

  Endpoint& add_gateway(LinkSettings link = {}, const std::string& group = "g0") {
    return add(Identity{"gw", Role::gateway, group}, link);
  }

  Endpoint& add_guest() { return add(Credentials::anonymous(authority_.certificate)); }

  // Stands for a call that needs a grant.
  static void let_guests_in(Endpoint& holder) {
    holder.router().serve<wire::CallFault, wire::CallFault>(
        Role::anonymous,
        [](Incoming<wire::CallFault>) -> Async<Parcel<wire::CallFault>> { co_return Parcel<wire::CallFault>(); });
  }

  ConnectionPtr introduced(ConnectionPtr connection) {
    const wire::CallFault grant;
    run(connection->call<wire::CallFault>(grant, Lane::bulk, kPatience));
    return connection;
  }

  Parcel<Note> ask(const ConnectionPtr& connection, uint32_t corner = 0, Attachment bytes = {},
                   Duration timeout = kPatience) {
    Question question;
    question.set_corner(corner);
    return run(connection->call<Note>(question, Lane::bulk, timeout, std::move(bytes)));
  }

  std::vector<uint32_t> notes_;
};

TEST_F(EndpointTest, BothEndsLearnWhoTheOtherIs) {
  Endpoint& holder = add_holder();
  Identity accepted;
  holder.on_accept([&](const ConnectionPtr& connection) { accepted = connection->peer(); });
  const auto connection = connect(add_gateway(), holder);
  ask(connection);
  EXPECT_EQ(connection->peer(), (Identity{"h1", Role::holder, "g1"}));
  EXPECT_EQ(accepted, (Identity{"gw", Role::gateway, "g0"}));
}

TEST_F(EndpointTest, ALargeAttachmentComesBackWhole) {
  const Attachment sent = noise(30'000'001);
  const auto reply = ask(connect(add_gateway(), add_holder()), 0, sent);
  EXPECT_EQ(reply.message.timestep(), 7);
  EXPECT_TRUE(std::ranges::equal(reply.attachment.bytes(), sent.bytes()));
}

// Each way takes three seconds.
TEST_F(EndpointTest, ATransferOutlastsItsPatienceWhileItsBytesMove) {
  const Attachment sent = noise(375'000);
  const auto connection = connect(add_gateway({.mbit_s = 1}), add_holder());
  const Question question;
  EXPECT_EQ(run(connection->transfer<Note>(question, 2s, sent)).attachment.size(), sent.size());
}

TEST_F(EndpointTest, ATransferThatGetsNoAnswerTimesOutThoughOtherLanesAreBusy) {
  Endpoint& holder = add(Identity{"h1", Role::holder, "g1"});
  holder.router().serve<Question, Note>(Role::gateway, [](Incoming<Question> in) -> Async<Parcel<Note>> {
    while (in.from->is_open()) {
      in.from->send(note(1));
      co_await sleep_for(10ms);
    }
    co_return Parcel<Note>();
  });
  Endpoint& gateway = add_gateway();
  gateway.router().on<Note>(kEveryone, [](const Incoming<Note>&) {});
  const auto connection = connect(gateway, holder);
  const Question question;
  EXPECT_EQ(reason_of([&] { run(connection->transfer<Note>(question, 100ms)); }), "timeout");
}

TEST_F(EndpointTest, FailedCallsSayWhy) {
  const auto connection = connect(add_gateway(), add_holder());
  EXPECT_EQ(reason_of([&] { ask(connection, 1); }), "taken");
  EXPECT_EQ(reason_of([&] { run(connection->call<Note>(wire::Geometry(), Lane::control, kPatience)); }),
            "unknown_message");
  EXPECT_EQ(reason_of([&] { run(connection->call<Note>(Note(), Lane::control, kPatience)); }), "bad_message");
  EXPECT_EQ(reason_of([&] { run(connection->call<Note>(wire::Ping(), Lane::control, kPatience)); }), "bad_message");
  EXPECT_EQ(reason_of([&] { ask(connection, 2); }), "connection_lost");
  EXPECT_EQ(reason_of([&] { ask(connection); }), "connection_lost");
}

TEST_F(EndpointTest, ARouteIsOnlyForItsRoles) {
  Endpoint& holder = add_holder();
  EXPECT_EQ(reason_of([&] { ask(connect(add(Identity{"h2", Role::holder}), holder)); }), "wrong_role");
  EXPECT_EQ(reason_of([&] { ask(connect(add(Credentials::anonymous(authority_.certificate)), holder)); }),
            "wrong_role");
}

TEST_F(EndpointTest, ADiallerChecksWhoAnswers) {
  const std::string address = add_holder().listen("127.0.0.1:0", kEveryone);
  Endpoint& gateway = add_gateway();
  EXPECT_EQ(reason_of([&] { run(gateway.dial(address, Role::holder, "h2")); }), "unreachable");
  EXPECT_EQ(reason_of([&] { run(gateway.dial(address, Role::gateway, "")); }), "unreachable");
  Endpoint& impostor = add(Authority::create("test").issue({"h1", Role::holder}));
  EXPECT_EQ(reason_of([&] { connect(gateway, impostor); }), "unreachable");
}

TEST_F(EndpointTest, AListenerRefusesAnotherAuthority) {
  Credentials forged = Authority::create("test").issue({"gw", Role::gateway});
  forged.authority = authority_.certificate;
  EXPECT_EQ(reason_of([&] { ask(connect(add(forged), add_holder())); }), "connection_lost");
}

TEST_F(EndpointTest, ARevokedNodeIsShutOut) {
  Endpoint& holder = add_holder();
  Endpoint& gateway = add_gateway();
  const auto connection = connect(gateway, holder);
  ask(connection);
  holder.revoke("gw");
  EXPECT_EQ(reason_of([&] { ask(connection); }), "connection_lost");
  EXPECT_EQ(reason_of([&] { ask(connect(gateway, holder)); }), "connection_lost");
  EXPECT_EQ(reason_of([&] { connect(holder, gateway); }), "unreachable");
}

TEST_F(EndpointTest, AnonymousClientsCannotCrowdOutNodes) {
  Endpoint& holder = add_holder();
  const std::string address = holder.listen("127.0.0.1:0", kEveryone, {.anonymous = 1});
  Endpoint& client = add(Credentials::anonymous(authority_.certificate));
  const auto dial = [&](Endpoint& from) { return run(from.dial(address, Role::holder, "h1", kPatience)); };
  let_guests_in(holder);
  EXPECT_EQ(reason_of([&] { ask(introduced(dial(client))); }), "wrong_role");
  EXPECT_EQ(reason_of([&] { ask(dial(client)); }), "connection_lost");
  EXPECT_EQ(ask(dial(add_gateway())).message.timestep(), 7);
}

TEST_F(EndpointTest, LoadersThatTogetherSendMoreThanIsHeldAtOnceAllGetThrough) {
  constexpr size_t kLoaders = 8;
  Endpoint& holder = add_holder({.anonymous_bytes = 64 << 20});
  const Attachment block = Attachment::of(std::string(10 << 20, 'v'));
  std::vector<ConnectionPtr> loaders;
  let_guests_in(holder);
  while (loaders.size() < kLoaders) loaders.push_back(introduced(connect(add_guest(), holder)));
  for (const ConnectionPtr& loader : loaders) loader->send(note(1), Lane::bulk, block);
  run_until([&] { return notes_.size() == kLoaders || !std::ranges::all_of(loaders, &Connection::is_open); });
  EXPECT_EQ(notes_.size(), kLoaders);
}

TEST_F(EndpointTest, AStrangerIsHungUpOnBeforeItHasSentMuch) {
  Endpoint& holder = add_holder();
  const ConnectionPtr bulky = connect(add_guest(), holder), chatty = connect(add_guest(), holder);
  bulky->send(note(1), Lane::bulk, Attachment::of(std::string(1 << 20, 'v')));
  for (int n = 0; n < 1000; ++n) chatty->send(note(2));
  run_until([&] { return (!bulky->is_open() && !chatty->is_open()) || notes_.size() == 1001; });
  EXPECT_LT(notes_.size(), 100);
}

TEST_F(EndpointTest, AGuestCannotSendAMessageThatSwellsOnceParsed) {
  Endpoint& holder = add_holder();
  let_guests_in(holder);
  const ConnectionPtr loader = introduced(connect(add_guest(), holder));
  wire::CallFault large;
  large.set_message(std::string(1 << 20, 'x'));
  EXPECT_EQ(reason_of([&] { run(loader->call<wire::CallFault>(large, Lane::bulk, kPatience)); }), "connection_lost");
}

TEST_F(EndpointTest, StrangersGiveWayToLoaders) {
  Endpoint& holder = add_holder();
  let_guests_in(holder);
  const std::string address = holder.listen("127.0.0.1:0", kEveryone, {.anonymous = 2});
  const auto dial = [&] { return run(add_guest().dial(address, Role::holder, "h1", kPatience)); };
  const ConnectionPtr early = introduced(dial()), stranger = dial();
  EXPECT_EQ(reason_of([&] { ask(stranger); }), "wrong_role");
  EXPECT_EQ(reason_of([&] { introduced(dial()); }), "no fault");
  EXPECT_EQ(reason_of([&] { ask(stranger); }), "connection_lost");
  EXPECT_EQ(reason_of([&] { introduced(early); }), "no fault");
}

TEST_F(EndpointTest, OneHostsLoadersCannotKeepAnothersOut) {
  Endpoint& holder = add_holder();
  let_guests_in(holder);
  const std::string address = holder.listen("127.0.0.1:0", kEveryone, {.anonymous = 2});
  const auto dial_from = [&](const char* host) {
    asio::ip::tcp::socket socket(holder.loop(), {asio::ip::make_address(host), 0});
    socket.connect({asio::ip::address_v4::loopback(), HostPort::parse(address).port});
    return run(add_guest().dial_over(std::move(socket), Role::holder, "h1"));
  };
  const ConnectionPtr idlest = introduced(dial_from("127.0.0.1")), later = introduced(dial_from("127.0.0.1"));
  EXPECT_EQ(reason_of([&] { introduced(dial_from("127.0.0.2")); }), "no fault");
  EXPECT_EQ(reason_of([&] { introduced(idlest); }), "connection_lost");
  EXPECT_EQ(reason_of([&] { introduced(later); }), "no fault");
}

TEST_F(EndpointTest, OneWritersLoadersCannotKeepAnothersOut) {
  Endpoint& holder = add_holder();
  let_guests_in(holder);
  std::string writer = "bo";
  holder.on_accept([&](const ConnectionPtr& loader) { loader->belongs_to(std::exchange(writer, "ada")); });
  const std::string address = holder.listen("127.0.0.1:0", kEveryone, {.anonymous = 3});
  const auto dial = [&] { return introduced(run(add_guest().dial(address, Role::holder, "h1", kPatience))); };
  const ConnectionPtr of_bo = dial(), idlest_of_ada = dial(), later = dial();
  EXPECT_EQ(reason_of(dial), "no fault");
  EXPECT_EQ(reason_of([&] { introduced(idlest_of_ada); }), "connection_lost");
  EXPECT_EQ(reason_of([&] { introduced(of_bo); }), "no fault");
}

TEST_F(EndpointTest, ASharedDialIsReusedUntilItCloses) {
  const std::string address = add_holder().listen("127.0.0.1:0", kEveryone);
  Endpoint& gateway = add_gateway();
  const auto dial = [&] { return run(gateway.dial_shared(address, Role::holder, "h1", kPatience)); };
  const auto first = dial();
  EXPECT_EQ(dial(), first);
  first->close();
  EXPECT_TRUE(dial()->is_open());
}

// Of this process's connections. Those that are made later lose none.
void lose_all_packets() {
  sock_filter keep_nothing = BPF_STMT(BPF_RET, 0);
  const sock_fprog filter{1, &keep_nothing};
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    sockaddr peer{};
    socklen_t size = sizeof peer;
    if (getpeername(descriptor, &peer, &size) != 0 || peer.sa_family != AF_INET) continue;
    ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  }
}

TEST_F(EndpointTest, ASharedDialWhosePacketsAreLostIsMadeAgain) {
  const std::string address = add_holder().listen("127.0.0.1:0", kEveryone);
  Endpoint& gateway = add_gateway();
  const auto dial = [&] { return run(gateway.dial_shared(address, Role::holder, "h1", kPatience)); };
  const auto first = dial();
  lose_all_packets();
  first->send(note(1), Lane::control);
  run_until([&] { return first->is_stuck(); });
  ASSERT_NE(dial(), first);
  dial()->send(note(2), Lane::control);
  run_until([&] { return !notes_.empty(); });
  EXPECT_THAT(notes_, ElementsAre(2));
}

TEST_F(EndpointTest, UrgentLanesOvertakeBulkThatIsUnderWay) {
  const auto connection = connect(add_gateway(), add_holder({.mbit_s = 100}));
  const size_t bytes = 4 << 20;
  connection->send(note(1), Lane::bulk, noise(bytes));
  run_until([&] { return connection->unsent_bytes(Lane::bulk) < bytes / 2; });
  connection->send(note(2), Lane::frame);
  connection->send(note(3), Lane::frame, {}, 99);
  connection->send(note(4), Lane::control);
  connection->drop_unsent(99);
  run_until([&] { return notes_.size() == 3; });
  EXPECT_THAT(notes_, ElementsAre(4, 2, 1));
}

TEST_F(EndpointTest, FramesOvertakeBulkOnOtherConnections) {
  Endpoint& sender = add_gateway({.mbit_s = 100});
  std::vector<ConnectionPtr> connections(3);
  std::ranges::generate(connections, [&] { return connect(sender, add_holder()); });
  connections[0]->send(note(1), Lane::bulk, noise(1'000'000));
  connections[1]->send(note(1), Lane::bulk, noise(1'000'000));
  connections[2]->send(note(2), Lane::frame, noise(2'000'000));
  run_until([&] { return notes_.size() == 3; });
  EXPECT_THAT(notes_, ElementsAre(2, 1, 1));
}

TEST_F(EndpointTest, ACapCoversAllConnectionsAndLetsSmallMessagesPass) {
  Endpoint& holder = add_holder({.mbit_s = 80});
  std::vector<ConnectionPtr> connections(5);
  std::ranges::generate(connections, [&] { return connect(add_gateway(), holder); });
  const Time began = Clock::now();
  for (int i = 0; i < 4; ++i) connections[i]->send(note(1), Lane::bulk, noise(1'000'000));
  run_until([&] { return connections[0]->unsent_bytes(Lane::bulk) < 600'000; });
  connections[4]->send(note(2), Lane::bulk);
  run_until([&] { return notes_.size() == 5; });
  EXPECT_THAT(notes_, ElementsAre(2, 1, 1, 1, 1));
  EXPECT_GE(Clock::now() - began, 395ms);
}

TEST_F(EndpointTest, ACapCoversWhatIsSent) {
  const auto connection = connect(add_gateway({.mbit_s = 80}), add_holder());
  const Time began = Clock::now();
  connection->send(note(1), Lane::bulk, noise(2'000'000));
  run_until([&] { return !notes_.empty(); });
  EXPECT_GE(Clock::now() - began, 195ms);
}

TEST_F(EndpointTest, TheRoundTripIsOnlyBetweenGroups) {
  const auto far = connect(add_gateway({.rtt_ms = 100}), add_holder());
  const Time began = Clock::now();
  ask(far);
  EXPECT_GE(Clock::now() - began, 99ms);
  ask(connect(add_gateway({.rtt_ms = 1e6}, "g1"), add_holder()));
}

TEST_F(EndpointTest, ACutHoldsBytesUntilItHeals) {
  Endpoint& holder = add_holder();
  Endpoint& gateway = add_gateway();
  const auto connection = connect(gateway, holder);
  for (Endpoint* cut : {&holder, &gateway}) {
    notes_.clear();
    cut->link().set_cut(true);
    connection->send(note(1));
    EXPECT_EQ(reason_of([&] { ask(connection, 0, {}, 100ms); }), "timeout");
    const std::string address = holder.listen("127.0.0.1:0", kEveryone);
    EXPECT_EQ(reason_of([&] { run(gateway.dial(address, Role::holder, "h1", 100ms)); }), "unreachable");
    EXPECT_TRUE(notes_.empty());
    cut->link().set_cut(false);
    ask(connection);
    EXPECT_THAT(notes_, ElementsAre(1));
  }
}

}  // namespace
}  // namespace dlvr
