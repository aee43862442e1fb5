#include "common/net/relay.h"

#include "common/net/detours.h"
#include "common/net/gateway_lines.h"
#include "common/net/source.h"
#include "common/net/test_network.h"
#include "common/protocol/net.pb.h"
#include "common/protocol/storage.pb.h"

namespace dlvr {
namespace {

constexpr size_t kBulkBytes = 3 << 20;

Async<> send_heartbeats(ConnectionPtr gateway) {
  for (; gateway->is_open(); co_await sleep_for(kHeartbeat / 4)) gateway->send(wire::Load());
}

// It answers ReadBlocks with the bytes that it was sent.
struct Holder {
  Holder(Endpoint& endpoint, const std::string& gateway) : endpoint(endpoint), lines(endpoint, {gateway}) {
    endpoint.on_accept([this](const ConnectionPtr& connection) {
      if (connection->peer().role == Role::gateway) return spawn(this->endpoint.loop(), send_heartbeats(connection));
      callers.push_back(connection->peer());
    });
    const auto echo = [](Incoming<wire::ReadBlocks> in) -> Async<Parcel<wire::BlockCopies>> {
      Parcel<wire::BlockCopies> reply;
      reply.attachment = in.attachment;
      co_return reply;
    };
    endpoint.router().serve<wire::ReadBlocks, wire::BlockCopies>(Role::holder, echo);
  }

  Async<> summon(std::string gateway, wire::Summon request) const {
    co_await lines.connection(gateway)->call<wire::Summon>(request, Lane::control, std::chrono::minutes(1));
  }

  Endpoint& endpoint;
  GatewayLines lines;
  Relay relay{endpoint, std::bind_front(&Holder::summon, this)};
  std::vector<Identity> callers;
};

class RelayTest : public TestNetwork {
 protected:
  Holder& join(bool listens) {
    const auto id = static_cast<HolderId>(holders_.size());
    const std::string name = "h" + std::to_string(id);
    Holder& holder = holders_.emplace_back(add(Identity{name, Role::holder, "g1"}), address_);
    fleet_.set_member(id, name, "g1", listens ? holder.endpoint.listen("127.0.0.1:0", kEveryone) : "127.0.0.1:0");
    run_until([&] { return fleet_.is_live(id) && fleet_.find(id)->is_dialable == listens; });
    return holder;
  }

  wire::Source source(HolderId id) {
    wire::Source source;
    source.set_name(fleet_.find(id)->name);
    source.set_address(fleet_.find(id)->address);
    *source.mutable_detour() = detours_.to(id).value_or(wire::Detour());
    return source;
  }

  void expect_echo(Holder& from, HolderId to) {
    std::string bytes(kBulkBytes, '\0');
    for (size_t n = 0; n < bytes.size(); ++n) bytes[n] = static_cast<char>(scramble(n));
    const ConnectionPtr connection = run(dial_source(from.endpoint, source(to), kPatience));
    const auto reply =
        run(connection->transfer<wire::BlockCopies>(wire::ReadBlocks(), kPatience, Attachment::of(bytes)));
    EXPECT_TRUE(std::ranges::equal(reply.attachment.bytes(), std::as_bytes(std::span(bytes))));
    EXPECT_EQ(holders_[to].callers, std::vector{from.endpoint.identity()});
  }

  std::string refusal(Endpoint& from, const wire::Source& to) {
    return reason_of([&] { run(dial_source(from, to, kPatience)); });
  }

  Async<> summon(std::string /*gateway*/, wire::Summon request) const { co_return detours_.summon(request); }

  Endpoint& add_loader() { return add(Credentials::anonymous(gateway_.credentials().authority)); }

  Endpoint& gateway_ = add(Identity{"gw", Role::gateway, "g0"});
  std::string address_ = gateway_.listen("127.0.0.1:0", Role::holder);
  Fleet fleet_{gateway_};
  Detours detours_{gateway_, fleet_, address_};
  Relay relay_{gateway_, std::bind_front(&RelayTest::summon, this)};
  std::deque<Holder> holders_;
};

TEST_F(RelayTest, AHolderThatCanBeDialledIsCalledBack) {
  join(false);
  Holder& open = join(true);
  EXPECT_FALSE(detours_.to(1));
  expect_echo(open, 0);
  EXPECT_EQ(open.relay.relayed_bytes() + relay_.relayed_bytes(), 0);
}

TEST_F(RelayTest, TwoThatTakeNoCallsMeetAtAThirdHolder) {
  join(false);
  Holder &walled = join(false), &open = join(true);
  expect_echo(walled, 0);
  EXPECT_GT(open.relay.relayed_bytes(), 2 * kBulkBytes - kBulkBytes / 10);
  EXPECT_EQ(relay_.relayed_bytes(), 0);
  EXPECT_TRUE(open.callers.empty());
}

TEST_F(RelayTest, TheGatewayRelaysIfNoHolderCan) {
  join(false);
  expect_echo(join(false), 0);
  EXPECT_GT(relay_.relayed_bytes(), 2 * kBulkBytes - kBulkBytes / 10);
}

TEST_F(RelayTest, TheGatewayRelaysIfOnlyItCanCallTheRelay) {
  join(false);
  const Holder& walled = join(false);
  join(true);
  const asio::ip::tcp::acceptor silent(gateway_.loop(), {asio::ip::address_v4::loopback(), 0});
  wire::Source hidden = source(0);
  hidden.mutable_detour()->mutable_relay()->set_address("127.0.0.1:" + std::to_string(silent.local_endpoint().port()));
  EXPECT_EQ(run(dial_source(walled.endpoint, hidden, kPatience))->peer().name, "h0");
  EXPECT_GT(relay_.relayed_bytes(), 0);
}

TEST_F(RelayTest, ALoaderGainsNoRightsOnTheWay) {
  const Holder& walled = join(false);
  const ConnectionPtr connection = run(dial_source(add_loader(), source(0), kPatience));
  EXPECT_EQ(reason_of([&] { run(connection->call<wire::Ping>(wire::Ping(), Lane::control, kPatience)); }),
            "wrong_role");
  EXPECT_EQ(walled.callers, std::vector{Identity()});
}

TEST_F(RelayTest, ATicketLeadsOnlyToItsHolder) {
  const Holder &wanted = join(false), &other = join(false);
  join(true);
  wire::Source forged = source(1), misled = source(1);
  forged.mutable_detour()->mutable_ticket()->back() ^= 1;
  EXPECT_EQ(refusal(add_loader(), forged), "unreachable");
  EXPECT_TRUE(wanted.callers.empty() && other.callers.empty());
  misled.set_name("h0");
  EXPECT_EQ(refusal(add_loader(), misled), "unreachable");
}

TEST_F(RelayTest, ARevokedHolderIsNotRelayedFor) {
  const Holder& walled = join(false);
  Holder& stolen = join(false);
  const wire::Source known = source(0);
  gateway_.revoke_holder("h1");
  EXPECT_EQ(refusal(stolen.endpoint, known), "unreachable");
  EXPECT_TRUE(walled.callers.empty());
}

TEST_F(RelayTest, ARelayedConnectionEndsWithEitherEnd) {
  Holder& walled = join(false);
  const ConnectionPtr connection = run(dial_source(add_loader(), source(0), kPatience));
  run_until([&] { return !walled.callers.empty(); });
  walled.endpoint.set_in_service(false);
  run_until([&] { return !connection->is_open() && !fleet_.is_live(0); });
  EXPECT_EQ(refusal(add_loader(), source(0)), "unreachable");
}

}  // namespace
}  // namespace dlvr
