#include "net/fleet.h"

#include <spdlog/spdlog.h>

#include <map>
#include <unordered_map>

#include "base/fault.h"
#include "net/silence.h"
#include "protocol/net.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kQuietAfter = 700ms;
constexpr Duration kFailedAfter = 2s;
// TCP backs off for minutes in a long outage, so a fresh connection finds a healed path sooner.
constexpr Duration kRedialAfter = 20s;
constexpr Duration kPingTimeout = 5s;

Duration redial_pause(Duration down_for) { return down_for < 2min ? 100ms : 2000ms; }

// The first few come quickly, since the machine may be busy starting.
Duration ping_pause(int pings) { return pings < 3 ? 1s : 10s; }

struct Member : FleetMember {
  bool removed = false;
  Time heard;          // The connection's last_heard(), at the last tick.
  Duration silence{};  // By the ListeningClock.
};
using MemberPtr = std::shared_ptr<Member>;

void tell(const std::vector<Fleet::Observer>& observers, const FleetMember& member) {
  for (const auto& observer : observers) observer(member);
}

}  // namespace

struct Fleet::State {
  void set_liveness(Member& member, Liveness liveness) const {
    if (member.liveness == liveness) return;
    if (liveness == Liveness::failed) spdlog::info("holder {} is down", member.name);
    if (member.liveness == Liveness::failed) spdlog::info("holder {} is back", member.name);
    member.liveness = liveness;
    member.since = Clock::now();
    tell(liveness_observers, member);
  }

  Async<> connect(MemberPtr member, Duration pause) {
    const Time began = Clock::now();
    for (;; pause = redial_pause(Clock::now() - began)) {
      co_await sleep_for(pause);
      if (member->removed) co_return;
      try {
        const ConnectionPtr connection = co_await endpoint.dial(member->address, Role::holder, member->name);
        co_return member->removed ? connection->close() : attach(member, connection);
      } catch (const Fault& fault) {
        spdlog::debug("{}", fault.what());
        set_liveness(*member, Liveness::failed);
      }
    }
  }

  void attach(const MemberPtr& member, const ConnectionPtr& connection) {
    member->connection = connection;
    member->silence = {};
    by_connection[connection.get()] = member.get();
    connection->on_close([this, member] {
      detach(*member);
      spawn(endpoint.loop(), connect(member, redial_pause({})));
    });
    spawn(endpoint.loop(), measure_round_trips(member, connection));
    tell(connect_observers, *member);
  }

  void detach(Member& member) {
    const ConnectionPtr connection = std::exchange(member.connection, nullptr);
    set_liveness(member, Liveness::failed);
    if (!connection) return;
    by_connection.erase(connection.get());
    connection->close();
    tell(disconnect_observers, member);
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
      std::vector<MemberPtr> connected;  // A copy, since observers may remove members.
      Time heard_anyone;
      for (const auto& [id, member] : members) {
        if (!member->connection) continue;
        connected.push_back(member);
        heard_anyone = std::max(heard_anyone, member->connection->last_heard());
      }
      const Duration listened = listening.tick(Clock::now(), heard_anyone);
      for (const MemberPtr& member : connected) judge(*member, listened);
    }
  }

  void judge(Member& member, Duration listened) const {
    if (!member.connection) return;
    const Time heard = member.connection->last_heard();
    member.silence = std::exchange(member.heard, heard) == heard ? member.silence + listened : Duration();
    if (member.silence >= kRedialAfter) return member.connection->close();
    using enum Liveness;
    set_liveness(member, member.silence >= kFailedAfter ? failed : member.silence >= kQuietAfter ? quiet : live);
  }

  void hear_heartbeat(Incoming<wire::Load> load) {
    const auto found = by_connection.find(load.from.get());
    if (found == by_connection.end()) return;
    const MemberPtr member = members.at(found->second->id);
    member->load = std::move(load.message);
    member->load_time = Clock::now();
    set_liveness(*member, Liveness::live);
    tell(load_observers, *member);
  }

  Endpoint& endpoint;
  std::map<HolderId, MemberPtr> members;
  std::unordered_map<const Connection*, Member*> by_connection;
  std::vector<Observer> connect_observers, disconnect_observers, liveness_observers, load_observers;
  std::vector<RegionsObserver> regions_observers;
};

Fleet::Fleet(Endpoint& endpoint) : state_(std::make_unique<State>(endpoint)) {
  endpoint.router().on<wire::Load>(Role::holder,
                                   [this](Incoming<wire::Load> load) { state_->hear_heartbeat(std::move(load)); });
  endpoint.router().on<wire::Regions>(Role::holder, [this](Incoming<wire::Regions> regions) {
    const FleetMember* member = find(*regions.from);
    if (!member) return;
    for (const auto& observer : state_->regions_observers) observer(*member, regions.message);
  });
  spawn(endpoint.loop(), state_->watch());
}

Fleet::~Fleet() = default;

void Fleet::set_member(HolderId id, const std::string& name, const std::string& group, const std::string& address) {
  MemberPtr& member = state_->members[id];
  if (!member) {
    member = std::make_shared<Member>();
    member->id = id;
    member->since = Clock::now();
    spawn(state_->endpoint.loop(), state_->connect(member, {}));
  }
  if (member->connection && (member->address != address || member->name != name)) member->connection->close();
  member->name = name;
  member->group = group;
  member->address = address;
}

void Fleet::remove(HolderId id) {
  const auto found = state_->members.find(id);
  if (found == state_->members.end()) return;
  const MemberPtr member = found->second;
  member->removed = true;
  state_->detach(*member);
  state_->members.erase(id);
}

const FleetMember* Fleet::find(HolderId id) const {
  const auto found = state_->members.find(id);
  return found == state_->members.end() ? nullptr : found->second.get();
}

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

void Fleet::note_load(HolderId id, const wire::Load& load) {
  const auto found = state_->members.find(id);
  if (found == state_->members.end()) return;
  found->second->load = load;
  found->second->load_time = Clock::now();
}

void Fleet::on_connect(Observer observer) { state_->connect_observers.push_back(std::move(observer)); }
void Fleet::on_disconnect(Observer observer) { state_->disconnect_observers.push_back(std::move(observer)); }
void Fleet::on_liveness(Observer observer) { state_->liveness_observers.push_back(std::move(observer)); }
void Fleet::on_load(Observer observer) { state_->load_observers.push_back(std::move(observer)); }
void Fleet::on_regions(RegionsObserver observer) { state_->regions_observers.push_back(std::move(observer)); }

}  // namespace dlvr
