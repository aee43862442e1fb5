#include "common/net/fleet.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <map>
#include <set>
#include <unordered_map>

#include "common/base/fault.h"
#include "common/base/secret.h"
#include "common/net/concurrency.h"
#include "common/net/silence.h"
#include "common/net/tcp.h"
#include "common/net/time_slice.h"
#include "common/protocol/net.pb.h"
#include "common/protocol/region_wire.h"
#include "common/volume/region_map.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kQuietAfter = 700ms;
constexpr Duration kFailedAfter = 2s, kMostExcused = 8s;
// TCP backs off for minutes in a long outage, so a fresh connection finds a healed path sooner.
constexpr Duration kRedialAfter = 20s;
constexpr Duration kDialTimeout = 5s, kPingTimeout = 5s;
// While other first dials are still ending, one that has not may only be waiting for its turn on this gateway.
constexpr Duration kDialsSettleAfter = 500ms, kHandshakeTakes = 2ms;
// Handshakes share the processor, so thousands at once would all run out of time. A dial gives up its place once it is
// probably waiting for its peer: soon if TCP has had no answer, and much later if it has.
constexpr size_t kMostBusyDials = 256;
constexpr Duration kConnectIsBusy = 1s, kHandshakeIsBusy = 10s;
// How long a holder's call waits for the gateway's dial.
constexpr Duration kDialPatience = 1s;
// How long a refused dial waits for the holder's call.
constexpr Duration kCallPatience = 1s;
constexpr Duration kMembershipPatience = 20s, kKnockAgainAfter = 60s;
constexpr HolderId kJudgedAtOnce = 32;
constexpr Duration kThreadStalledAfter = 120ms;

// The first few come quickly, since the machine may be busy starting.
Duration ping_pause(int pings) { return pings < 3 ? 1s : 10s; }

struct Member : FleetMember {
  bool was_dialled = false, was_met = false, was_refused = false;
  int dials = 0;  // Under way, or waiting for their time. An offer adds one.
  Signal dial_ended;
  bool is_known = false;  // The taker of news has seen its load and its round trip.
  Time heard;             // The connection's last_heard(), at the last tick.
  Duration silence{};     // By the ListeningClock.
  Duration excused{};     // Of that, while the gateway's link was congested.

  bool is_new() const { return !was_met && is_being_dialled(); }
};
using MemberPtr = std::shared_ptr<Member>;

void tell(const std::vector<Fleet::Observer>& observers, const FleetMember& member) {
  for (const auto& observer : observers) observer(member);
}

}  // namespace

Duration redial_pause(size_t absent) { return std::clamp<Duration>(static_cast<int>(absent) * 10ms, 100ms, 5s); }

Fault name_in_use(const FleetMember& other) {
  return {FaultKind::conflict, "name_in_use",
          fmt::format("another holder runs as {} at {}: stop it, or give this one keys of its own", other.name,
                      other.connection ? other.connection->peer_host() : other.address)};
}

struct Fleet::State {
  void set_liveness(Member& member, Liveness liveness) const {
    if (member.liveness == liveness) return;
    if (liveness == Liveness::failed) spdlog::info("holder {} is down", member.name);
    if (member.liveness == Liveness::failed) spdlog::info("holder {} is back", member.name);
    member.liveness = liveness;
    member.since = Clock::now();
    tell(liveness_observers, member);
  }

  Async<> dial_after(Duration pause, MemberPtr member) {
    ++member->dials;
    co_await sleep_for(pause);
    if (member->connection) {
      --member->dials;
      co_return;
    }
    to_dial.push_back(member);
    start_dials();
  }

  Async<Parcel<wire::Offer>> consider(Incoming<wire::Offer> offer) {
    const Identity& peer = offer.from->peer();
    if (!by_name.contains(peer.name)) co_await awaited[peer.name].wait(Clock::now() + kMembershipPatience);
    if (!by_name.contains(peer.name)) throw Fault(FaultKind::unavailable, "not_joined", "it has not joined yet");
    const MemberPtr member = by_name.at(peer.name);
    require_group(*member, *offer.from);
    if (member->connection) co_await test_connection(member, offer.message.run());
    if (!member->connection && offer.from->is_open()) {
      const bool was_failed = member->liveness == Liveness::failed;
      member->silence = {};
      member->was_refused = false;
      set_liveness(*member, Liveness::quiet);
      if (member->is_dialable) {
        // Its next dial may be far off, or stuck on a packet that was lost.
        if (was_failed && member->dials <= 1) spawn(endpoint.loop(), dial_after({}, member));
        co_await member->dial_ended.wait(Clock::now() + kDialPatience);
      }
      if (member->connection) co_await test_connection(member, offer.message.run());
    }
    if (!member->connection && offer.from->is_open()) take(member, offer.from);
    Parcel<wire::Offer> reply;
    reply.message.set_address(gateways.own_address());
    co_return reply;
  }

  // Ends the member's connection if it is dead. Throws if it leads to another process than `run`.
  Async<> test_connection(MemberPtr member, uint64_t run) {
    const ConnectionPtr connection = member->connection;
    const Time began = Clock::now();
    wire::Ping ping;
    ping.set_run(endpoint.run());
    std::optional<Parcel<wire::Ping>> reply;
    try {
      if (member->liveness != Liveness::failed)
        reply = co_await connection->call<wire::Ping>(ping, Lane::control, kFailedAfter);
    } catch (const Fault& fault) {
      spdlog::debug("{}", fault.what());
    }
    if (reply && reply->message.run() != run) throw name_in_use(*member);
    if (!connection->is_open() || connection->last_heard() < began) detach(member, connection);
  }

  static void require_group(const Member& member, Connection& connection) {
    if (connection.peer().group == member.group) return;
    throw Fault(FaultKind::conflict, "other_group", member.name + " has keys of another group than its record");
  }

  void take(const MemberPtr& member, const ConnectionPtr& connection) {
    if (std::exchange(member->is_dialable, false)) spdlog::info("holder {} is reached by its own call", member->name);
    endpoint.exempt(*connection);
    connection->send(wire::OfferTaken());
    attach(member, connection);
    spawn(endpoint.loop(), knock(member, connection));
  }

  // The holder's call may only have been quicker, or its firewall may be opened.
  Async<> knock(MemberPtr member, ConnectionPtr connection) {
    const wire::Errand nothing;
    co_await sleep_for(static_cast<int>(random_id() % members.size()) * 5ms);
    for (Duration pause = 1s; connection->is_open() && !member->is_dialable;
         pause = std::min(4 * pause, kKnockAgainAfter)) {
      try {
        co_await endpoint.run_errand(member->address, Role::holder, member->name, nothing);
        co_return note_dialable(*member);
      } catch (const std::runtime_error& error) {
        spdlog::debug("cannot dial {}: {}", member->name, error.what());
      }
      co_await sleep_for(pause);
    }
  }

  void note_dialable(Member& member) const {
    if (!std::exchange(member.is_dialable, true)) tell(liveness_observers, member);
  }

  Async<Parcel<wire::Leaving>> note_leaving(Incoming<wire::Leaving> notice) {
    if (const auto member = by_connection.find(notice.from.get()); member != by_connection.end()) {
      member->second->is_leaving = true;
      tell(liveness_observers, *member->second);
    }
    co_return Parcel<wire::Leaving>();
  }

  void start_dials() {
    busy_dials.erase(busy_dials.begin(), busy_dials.lower_bound({Clock::now(), 0}));
    const TimeSlice slice;  // The next tick, or the next dial that ends, carries on.
    for (; !to_dial.empty() && busy_dials.size() < kMostBusyDials && !slice.is_spent(); to_dial.pop_front()) {
      const MemberPtr& member = to_dial.front();
      if (member->connection) {
        --member->dials;
      } else {
        spawn(endpoint.loop(), dial(member, *busy_dials.emplace(Clock::now() + kConnectIsBusy, member->id).first));
      }
    }
  }

  Async<> dial(MemberPtr member, std::pair<Time, HolderId> place) {
    co_await asio::post(endpoint.loop(), asio::use_awaitable);  // Or it might end inside start_dials().
    const Time began = Clock::now();
    member->was_dialled = true;
    try {
      asio::ip::tcp::socket socket(endpoint.loop());
      co_await connect_tcp(socket, member->address, kDialTimeout);
      busy_dials.erase(place);
      busy_dials.insert(place = {Clock::now() + kHandshakeIsBusy, member->id});
      if (member->is_new()) first_handshakes.insert(member->id);
      const ConnectionPtr connection = co_await endpoint.dial_over(std::move(socket), Role::holder, member->name);
      if (connection->peer().group != member->group) connection->close();
      require_group(*member, *connection);
      note_dialable(*member);
      member->connection ? connection->close() : attach(member, connection);
    } catch (const std::runtime_error& error) {
      spdlog::debug("cannot dial {}: {}", member->name, error.what());
    }
    busy_dials.erase(place);
    first_handshakes.erase(member->id);
    member->was_refused = !member->connection && Clock::now() < began + kDialTimeout;
    if (member->connection || began >= member->since) member->dial_ended.notify_all();
    if (--member->dials == 0 && !member->connection) dial_again(member);
    start_dials();
  }

  void dial_again(const MemberPtr& member) {
    spawn(endpoint.loop(), dial_after(redial_pause(members.size() - by_connection.size()), member));
  }

  void attach(const MemberPtr& member, const ConnectionPtr& connection) {
    if (member->is_new()) dials_settled = {};
    member->was_met = true;
    member->is_leaving = false;
    member->connection = connection;
    member->silence = {};
    regions->expect_everything(member->id);
    connection->read_with(reader_for(*member));
    by_connection[connection.get()] = member.get();
    connection->on_close([this, member, connection] { detach(member, connection); });
    connection->send(known_regions(regions->digests(member->id)));
    if (!gateways.gateways().empty()) connection->send(gateways);
    spawn(endpoint.loop(), measure_round_trips(member, connection));
    tell(connect_observers, *member);
  }

  void detach(const MemberPtr& member, const ConnectionPtr& connection) {
    if (member->connection != connection) return;
    member->connection = nullptr;
    set_liveness(*member, Liveness::failed);
    by_connection.erase(connection.get());
    connection->close();
    tell(disconnect_observers, *member);
    if (member->dials == 0) dial_again(member);
  }

  // Queues only ever add to a round trip, so the estimate falls at once and rises slowly.
  static Async<> measure_round_trips(MemberPtr member, ConnectionPtr connection) {
    wire::Ping ping;
    for (int pings = 0; connection->is_open(); ++pings) {
      ping.set_grant_clock_s(grant_clock_s());
      const Time sent = Clock::now();
      try {
        co_await connection->call<wire::Ping>(ping, Lane::control, kPingTimeout);
        const Duration measured = Clock::now() - sent;
        Duration& estimate = member->round_trip;
        estimate = estimate == Duration() ? measured : std::min(measured, estimate + estimate / 8);
      } catch (const Fault& fault) {
        spdlog::debug("{}", fault.what());
      }
      co_await sleep_for(ping_pause(pings));
    }
  }

  Async<> watch() {
    ListeningClock listening(Clock::now());
    for (;;) {
      co_await sleep_for(ListeningClock::kTick);
      start_dials();
      // Most of those who call meanwhile are about to be dialled, and would cost a second handshake.
      if (!to_dial.empty() && !first_handshakes.empty()) {
        endpoint.hold_callers(kDialsSettleAfter);
        dials_settled = -kDialsSettleAfter;
      }
      if (Clock::now() - endpoint.last_listened() > kThreadStalledAfter) continue;
      Time heard_anyone;
      for (const auto& [id, member] : members) {
        if (member->connection) heard_anyone = std::max(heard_anyone, member->connection->last_heard());
      }
      const Duration listened = listening.tick(Clock::now(), heard_anyone);
      dials_settled += ListeningClock::kTick;
      const bool congested = std::exchange(was_congested, false);
      TimeSlice slice;
      for (const auto& [id, member] : members) {
        if (id % kJudgedAtOnce == 0) co_await slice.yield_if_spent();
        if (member->connection) judge(*member, listened, congested);
        if (member->is_being_dialled() && member->was_dialled) judge_dial(*member);
      }
    }
  }

  void judge_dial(Member& member) const {
    member.silence += ListeningClock::kTick;
    const Duration settling =
        kDialsSettleAfter + kHandshakeTakes * static_cast<int>(members.size() - by_connection.size());
    const Duration patience = member.was_refused ? kCallPatience : kFailedAfter;
    if (member.silence >= patience && dials_settled >= settling) set_liveness(member, Liveness::failed);
  }

  void judge(Member& member, Duration listened, bool congested) const {
    const Time heard = member.connection->last_heard();
    member.silence = std::exchange(member.heard, heard) == heard ? member.silence + listened : Duration();
    if (member.silence >= kRedialAfter) return member.connection->close();
    using enum Liveness;
    if (member.silence == Duration()) member.excused = {};
    if (congested && member.liveness != failed && member.silence > Duration())
      member.excused = std::min(member.excused + listened, kMostExcused);
    set_liveness(member, member.silence >= kFailedAfter + member.excused ? failed
                         : member.silence >= kQuietAfter                 ? quiet
                                                                         : live);
  }

  // There are tens of thousands of these messages a second, so the threads that read them take them apart too.
  Connection::Reader reader_for(Member& member) {
    using Step = std::function<void()>;
    return
        [this, &member, bricks = BrickLists(), reads = ReadCosts()](Protobuf& message) mutable -> std::optional<Step> {
          HolderNews news;
          if (auto* load = dynamic_cast<wire::Load*>(&message)) {
            news = from_heartbeat(*load);
            if (load->reads_size() > 0) reads = news.load.reads;
          } else if (auto* report = dynamic_cast<wire::Report*>(&message)) {
            news = from_wire(std::move(*report));
          } else if (auto* change = dynamic_cast<wire::Bricks*>(&message)) {
            bricks.apply(*change);
            return Step();
          } else if (auto* announcement = dynamic_cast<wire::Regions*>(&message)) {
            return [this, id = member.id, added = from_wire(announcement->added()),
                    removed = from_wire(announcement->removed()),
                    known = announcement->known_buckets()] { regions->announce(id, added, removed, known); };
          } else {
            return std::nullopt;
          }
          news.load.reads = reads;
          news.bricks = bricks.bricks();
          news.read = Clock::now();
          return [this, &member, news = std::move(news)]() mutable { hear(member, news); };
        };
  }

  void hear(Member& member, HolderNews& news) const {
    member.load.set_speed(news.load.speed);
    member.load.set_usual_speed(news.load.usual_speed);
    member.load.set_link_bytes_per_s(news.load.link_bytes_per_s);
    member.is_known = member.round_trip > Duration();
    set_liveness(member, Liveness::live);
    if (news_taker) news_taker(member, news);
  }

  Endpoint& endpoint;
  std::map<HolderId, MemberPtr> members;
  std::vector<Member*> by_id;
  std::unordered_map<std::string, MemberPtr> by_name;
  std::unordered_map<const Connection*, Member*> by_connection;
  std::vector<Observer> connect_observers, disconnect_observers, liveness_observers;
  std::function<void(const FleetMember&, HolderNews&)> news_taker;
  std::shared_ptr<RegionMap> regions = std::make_shared<RegionMap>();
  std::unordered_map<std::string, Signal> awaited;  // Holders that have called before they were members.
  wire::Gateways gateways;
  std::deque<MemberPtr> to_dial;
  std::set<HolderId> first_handshakes;
  std::set<std::pair<Time, HolderId>> busy_dials;  // Each until then.
  Duration dials_settled{};                        // For how long the gateway has run since a first dial succeeded.
  bool has_met_all = false;
  bool was_congested = false;  // Since the members were last judged.
};

Fleet::Fleet(Endpoint& endpoint) : state_(std::make_unique<State>(endpoint)) {
  // These reach the router only from a holder that is joining, and then mean nothing.
  endpoint.router().on<wire::Load>(Role::holder, [](const Incoming<wire::Load>&) {});
  endpoint.router().on<wire::Report>(Role::holder, [](const Incoming<wire::Report>&) {});
  endpoint.router().on<wire::Bricks>(Role::holder, [](const Incoming<wire::Bricks>&) {});
  endpoint.router().on<wire::Regions>(Role::holder, [](const Incoming<wire::Regions>&) {});
  endpoint.router().serve<wire::Offer, wire::Offer>(Role::holder, std::bind_front(&State::consider, state_.get()));
  endpoint.router().serve<wire::Leaving, wire::Leaving>(
      Role::holder, std::bind_front(&State::note_leaving, state_.get()), Lane::frame);
  spawn(endpoint.loop(), state_->watch());
}

Fleet::~Fleet() = default;

void Fleet::doubt_port(HolderId id) {
  const MemberPtr& member = state_->members.at(id);
  if (std::exchange(member->is_dialable, false))
    spawn(state_->endpoint.loop(), state_->knock(member, member->connection));
}

void Fleet::set_member(HolderId id, const std::string& name, const std::string& group, const std::string& address) {
  MemberPtr& member = state_->members[id];
  const bool is_new = !member;
  if (is_new) member = std::make_shared<Member>();
  const bool has_moved = member->address != address && member->is_dialable;
  if (member->connection && (has_moved || member->name != name || member->group != group)) member->connection->close();
  if (member->name != name) state_->by_name[name] = member;
  member->name = name;
  member->group = group;
  member->address = address;
  if (!is_new) return;
  member->id = id;
  state_->by_id.resize(std::max<size_t>(state_->by_id.size(), id + 1));
  state_->by_id[id] = member.get();
  member->since = Clock::now();
  ++member->dials;
  if (state_->to_dial.empty()) asio::post(state_->endpoint.loop(), [this] { state_->start_dials(); });
  state_->to_dial.push_back(member);
  tell(state_->liveness_observers, *member);
  if (auto waiting = state_->awaited.extract(name)) waiting.mapped().notify_all();
}

void Fleet::set_gateways(wire::Gateways gateways) {
  if (gateways.SerializeAsString() == state_->gateways.SerializeAsString()) return;
  state_->gateways = std::move(gateways);
  spawn_each(state_->endpoint.loop(), members(), [this](const FleetMember* member) -> Async<> {
    if (member->connection) member->connection->send(state_->gateways);
    co_return;
  });
}

bool Fleet::has_met_all() {
  const auto is_met = [](const auto& entry) {
    const Member& member = *entry.second;
    return member.liveness == Liveness::failed || member.is_known;
  };
  return state_->has_met_all = state_->has_met_all || std::ranges::all_of(state_->members, is_met);
}

const FleetMember* Fleet::find(HolderId id) const { return id < state_->by_id.size() ? state_->by_id[id] : nullptr; }

const FleetMember* Fleet::find(const Connection& connection) const {
  const auto found = state_->by_connection.find(&connection);
  return found == state_->by_connection.end() ? nullptr : found->second;
}

std::vector<const FleetMember*> Fleet::members() const {
  std::vector<const FleetMember*> members;
  members.reserve(state_->members.size());
  for (const auto& [id, member] : state_->members) members.push_back(member.get());
  return members;
}

const std::shared_ptr<RegionMap>& Fleet::regions() const { return state_->regions; }

void Fleet::note_congestion() { state_->was_congested = true; }

bool Fleet::is_live(HolderId id) const {
  const FleetMember* member = find(id);
  return member && member->liveness == Liveness::live;
}

ConnectionPtr Fleet::connection(HolderId id) const {
  const FleetMember* member = find(id);
  if (member && member->connection && member->liveness != Liveness::failed) return member->connection;
  throw Fault(FaultKind::unavailable, "holder_down",
              fmt::format("holder {} is down", member ? member->name : std::to_string(id)));
}

void Fleet::on_connect(Observer observer) { state_->connect_observers.push_back(std::move(observer)); }
void Fleet::on_disconnect(Observer observer) { state_->disconnect_observers.push_back(std::move(observer)); }
void Fleet::on_liveness(Observer observer) { state_->liveness_observers.push_back(std::move(observer)); }
void Fleet::on_news(std::function<void(const FleetMember&, HolderNews&)> taker) {
  state_->news_taker = std::move(taker);
}

}  // namespace dlvr
