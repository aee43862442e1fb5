#include "common/net/endpoint.h"

#include <boost/asio/dispatch.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <spdlog/spdlog.h>

#include <list>
#include <map>
#include <set>

#include "common/base/secret.h"
#include "common/net/errand.h"
#include "common/net/tcp.h"
#include "common/net/tls_connection.h"
#include "common/protocol/net.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

constexpr Duration kHandshakeTimeout = 20s;
// Further callers wait, or they would push out the handshakes that are under way.
constexpr size_t kMostUnanswered = 32;
// A holder that its gateway cannot dial may still be near, behind the same firewall.
constexpr Duration kHeadStart = 50ms;
// A firewall may drop a dial in silence. It gets half of its time, within these bounds.
constexpr Duration kEarliestLastResort = 400ms, kLatestLastResort = 2500ms;
constexpr Duration kRelayPingPause = 1s, kRelayPatience = 3s;
constexpr Duration kSharedIdle = 60s;
constexpr Duration kAnonymousIdle = 5min;
constexpr Duration kSweepPeriod = 20s;

bool is_idle(const TlsConnection& connection, Duration limit) {
  return !connection.has_calls() && Clock::now() - connection.last_heard() > limit;
}

void close_from_afar(const std::shared_ptr<TlsStream>& stream) {
  asio::dispatch(stream->get_executor(), [stream] { stream->lowest_layer().close(); });
}

template <class T>
Async<T> on_thread_of(TlsStream& stream, Async<T> work) {
  return asio::co_spawn(stream.get_executor(), std::move(work), asio::use_awaitable);
}

// These run on the stream's own thread.
Async<Identity> introduce(std::shared_ptr<TlsStream> stream, std::string address, Identity expected,
                          LinkSettings link) {
  if (!stream->lowest_layer().is_open()) co_await connect_tcp(stream->lowest_layer(), address, kHandshakeTimeout);
  const CloseLater in_time(stream->lowest_layer(), kHandshakeTimeout);
  tune_socket(stream->lowest_layer(), link);
  co_await stream->async_handshake(TlsStream::client, asio::use_awaitable);
  Identity peer = verified_peer(*stream);
  if (peer.role != expected.role || (!expected.name.empty() && peer.name != expected.name)) {
    throw Fault(FaultKind::forbidden, "wrong_peer", fmt::format("{} {} answered", to_string(peer.role), peer.name));
  }
  co_return peer;
}

Async<std::optional<wire::Errand>> answer(std::shared_ptr<TlsStream> stream, std::atomic<size_t>& unanswered) {
  --unanswered;
  co_await stream->async_handshake(TlsStream::server, asio::use_awaitable);
  co_return co_await hear_errand(*stream);
}

// That a gateway can dial a relay, or the caller, does not show that others can. But all reach the gateway.
wire::Detour through_its_gateway(wire::Detour detour) {
  detour.mutable_relay()->set_name(detour.gateway());
  detour.mutable_relay()->set_address(detour.gateway_address());
  detour.set_is_last_resort(true);
  return detour;
}

// One try at connecting. It runs by itself, so that those who wait for it can leave on time whatever it is stuck on.
struct Dial {
  Dial(asio::io_context& loop, Identity expected, Duration timeout)
      : expected(std::move(expected)), ended(loop, timeout) {}

  const Identity expected;
  IoThread* io_thread = nullptr;
  std::vector<std::shared_ptr<TlsStream>> streams;  // Those that have not become the connection.
  int ways_left = 1;
  asio::steady_timer ended;  // Expires at the timeout, or sooner once there is an outcome.
  std::shared_ptr<TlsConnection> connection;
  std::string failure = "it did not answer in time";
  bool reading = false;
  bool is_silent = false;  // Its connection takes no new callers.
  Time last_used = Clock::now();

  bool is_over() const { return ended.expiry() <= Clock::now(); }
  void fail_one_way(const std::runtime_error& error) {
    failure = error.what();
    if (--ways_left == 0) ended.expires_at(Time());
  }
};

Async<ConnectionPtr> outcome(std::shared_ptr<Dial> dial, std::string description) {
  if (!dial->is_over()) {
    boost::system::error_code woken;
    co_await dial->ended.async_wait(asio::redirect_error(asio::use_awaitable, woken));
  }
  for (const auto& stream : std::exchange(dial->streams, {})) close_from_afar(stream);
  if (dial->connection) {
    // After the caller's own step, so that it has the connection, and has given it a reader, before anything is read.
    if (!std::exchange(dial->reading, true))
      asio::post(dial->ended.get_executor(), [connection = dial->connection] { connection->start_reading(); });
    co_return dial->connection;
  }
  throw Fault(FaultKind::unavailable, "unreachable", fmt::format("cannot reach {}: {}", description, dial->failure));
}

}  // namespace

struct Endpoint::State {
  State(asio::io_context& loop, const Credentials& credentials, LinkSettings link)
      : loop(loop),
        credentials(credentials),
        identity(credentials.identity()),
        tls(make_tls_context(credentials)),
        shared{.loop = loop, .link = Link(loop, link)} {
    if (identity.role == Role::holder) shared.uplink.emplace();
    if (identity.role == Role::gateway) io_threads = &asio::use_service<IoThreads>(loop);
  }

  std::shared_ptr<TlsStream> wrap(tcp::socket socket) {
    return std::make_shared<TlsStream>(ShapedSocket(std::move(socket), shared.link), tls);
  }

  IoThread* next_thread() const { return io_threads ? &io_threads->next() : nullptr; }
  asio::io_context& loop_of(IoThread* thread) const { return thread ? thread->loop() : loop; }

  bool is_shut_out(const Identity& peer) const {
    return revoked.contains(peer.name) ||
           (peer.role == Role::holder && (revoked_holders.contains(peer.name) || kept_out.contains(peer.name)));
  }

  void hang_up_on_revoked() {
    for (const auto& connection : connections) {
      if (is_shut_out(connection->peer())) connection->close();
    }
  }

  std::shared_ptr<TlsConnection> adopt(std::shared_ptr<TlsStream> stream, Identity peer, bool delayed,
                                       IoThread* io_thread) {
    if (is_shut_out(peer)) throw Fault(FaultKind::forbidden, "revoked", peer.name + " is revoked");
    if (identity.role == Role::gateway || peer.role == Role::gateway) prefer_bbr(stream->lowest_layer());
    std::string host = stream->lowest_layer().remote_endpoint().address().to_string();
    const size_t anonymous = peer.role == Role::anonymous ? 1 : 0;
    auto connection = std::make_shared<TlsConnection>(std::move(stream), std::move(peer), std::move(host), shared,
                                                      delayed, io_thread);
    anonymous_connections += anonymous;
    connection->on_close([this, anonymous, place = connections.insert(connections.end(), connection)] {
      exempt.erase(place->get());
      connections.erase(place);
      anonymous_connections -= anonymous;
    });
    if (!std::exchange(sweeping, true)) spawn(loop, sweep());
    return connection;
  }

  Async<> accept(tcp::socket socket, Roles allowed, ConnectionLimits limits) {
    if (!in_service || connections.size() - exempt.size() >= limits.total || has_hung_up(socket)) co_return;
    tune_socket(socket, shared.link.settings());
    IoThread* const io_thread = next_thread();
    const auto stream = wrap(move_to(loop_of(io_thread), socket));
    try {
      const std::optional<wire::Errand> errand = co_await shake_hands(stream, limits.handshakes);
      Identity peer = verified_peer(*stream);
      if (!in_service || is_shut_out(peer)) co_return;
      if (errand) {
        if (errands) co_await errands->serve(peer.role, *errand, move_to(loop, stream->lowest_layer()));
        co_return;
      }
      if (!allowed.contains(peer.role) || (peer.role == Role::anonymous && io_thread)) co_return;
      if (peer.role == Role::anonymous && anonymous_connections >= limits.anonymous && !drop_stranger() &&
          !drop_past_share(stream->lowest_layer().remote_endpoint().address().to_string()))
        co_return;
      const auto connection = adopt(stream, std::move(peer), false, io_thread);
      connection->start_reading();
      for (const auto& observer : accept_observers) observer(connection);
    } catch (const Fault& refusal) {
      spdlog::debug("refused a connection: {}", refusal.what());  // A stranger must not be able to fill the log.
    }
  }

  // Oldest first: the open connections without a certificate that have the commonest key, of those that have one.
  std::vector<TlsConnection*> largest_crowd(const std::function<std::string(const TlsConnection&)>& key_of) const {
    std::map<std::string, std::vector<TlsConnection*>> crowds;
    for (const auto& connection : connections) {
      if (connection->is_open() && connection->peer().role == Role::anonymous)
        crowds[key_of(*connection)].push_back(connection.get());
    }
    crowds[""].clear();
    return std::ranges::max_element(crowds, {}, [](const auto& crowd) { return crowd.second.size(); })->second;
  }

  // Those who have no grant cannot keep loaders out, nor push out another host's before it has shown its own.
  bool drop_stranger() const {
    const auto strangers =
        largest_crowd([](const auto& guest) { return guest.is_stranger() ? guest.peer_host() : ""; });
    if (!strangers.empty()) strangers.front()->close();
    return !strangers.empty();
  }

  // The idlest goes: of another host that has most of the loaders' connections, or else of the writer with the most.
  bool drop_past_share(const std::string& caller) const {
    auto greedy =
        largest_crowd([&](const auto& guest) { return guest.peer_host() == caller ? "" : guest.peer_host(); });
    if (2 * greedy.size() <= anonymous_connections) greedy = largest_crowd(&TlsConnection::writer);
    if (!greedy.empty()) std::ranges::min(greedy, {}, &TlsConnection::last_heard)->close();
    return !greedy.empty();
  }

  // At the limit the oldest handshake gives way, so that idle sockets cannot keep real peers out.
  Async<std::optional<wire::Errand>> shake_hands(std::shared_ptr<TlsStream> stream, size_t limit) {
    asio::steady_timer timeout(loop, kHandshakeTimeout);
    const uint64_t number = ++last_handshake;
    timeout.async_wait([this, number](auto error) {
      if (!error) drop_handshake(number);
    });
    if (handshakes.size() >= limit) drop_handshake(handshakes.begin()->first);
    handshakes[number] = stream;
    ++unanswered;
    try {
      std::optional<wire::Errand> errand = co_await on_thread_of(*stream, answer(stream, unanswered));
      if (handshakes.erase(number) == 0) throw Fault(FaultKind::unavailable, "timeout", "its handshake took too long");
      co_return errand;
    } catch (const std::runtime_error&) {
      handshakes.erase(number);
      throw;
    }
  }

  void drop_handshake(uint64_t number) {
    if (const auto entry = handshakes.extract(number)) close_from_afar(entry.mapped());
  }

  std::shared_ptr<Dial> begin_dial(std::string address, Identity expected, Duration timeout,
                                   const wire::Detour* detour = nullptr) {
    auto dial = std::make_shared<Dial>(loop, std::move(expected), timeout);
    dial->io_thread = next_thread();
    const auto add_way = [&](wire::Detour way) {
      ++dial->ways_left;
      spawn(loop, run_detour(dial, std::move(way)));
    };
    if (detour) add_way(*detour);
    if (detour && !detour->is_last_resort()) add_way(through_its_gateway(*detour));
    spawn(loop, run_dial(dial, tcp::socket(loop_of(dial->io_thread)), std::move(address)));
    return dial;
  }

  // A socket that is not open is connected to `address` first.
  Async<> run_dial(std::shared_ptr<Dial> dial, tcp::socket socket, std::string address) {
    if (dial->is_over()) co_return;
    const auto stream = dial->streams.emplace_back(wrap(std::move(socket)));
    try {
      auto introducing = introduce(stream, address, dial->expected, shared.link.settings());
      Identity peer = co_await on_thread_of(*stream, std::move(introducing));
      // Only the dialling end injects the round trip, which spares holders the timers.
      const double rtt_s = peer.group == identity.group ? 0 : shared.link.settings().rtt_ms / 1000;
      if (rtt_s > 0) co_await sleep_for(from_seconds(2 * rtt_s));  // TCP's handshake, and TLS's.
      if (dial->is_over()) co_return;
      dial->connection = adopt(stream, std::move(peer), rtt_s > 0, dial->io_thread);
      if (dial->io_thread) exempt.insert(dial->connection.get());
      std::erase(dial->streams, stream);
      dial->ended.expires_at(Time());
    } catch (const std::runtime_error& error) {
      dial->fail_one_way(error);
    }
  }

  Async<> run_detour(std::shared_ptr<Dial> dial, wire::Detour detour) {
    const Duration half = (dial->ended.expiry() - Clock::now()) / 2;
    const Time due = Clock::now() +
                     (detour.is_last_resort() ? std::clamp(half, kEarliestLastResort, kLatestLastResort) : kHeadStart);
    do co_await sleep_for(kHeadStart);
    while (Clock::now() < due && dial->ways_left > 1 && !dial->is_over());
    if (dial->is_over()) co_return;
    try {
      tcp::socket socket = co_await follow(std::move(detour));
      co_await run_dial(dial, std::move(socket), std::string());
    } catch (const std::runtime_error& error) {
      co_return dial->fail_one_way(error);
    }
    if (dial->connection) co_await watch_detour(dial);
  }

  // TCP vouches only for the leg to a relay, whose kernel answers even while it is stalled or its other leg is dead.
  // The link may only be full, so calls that are under way keep their own time.
  static Async<> watch_detour(std::shared_ptr<Dial> dial) {
    TlsConnection& connection = *dial->connection;
    const wire::Ping ping;
    for (; connection.is_open(); co_await sleep_for(kRelayPingPause)) {
      const Time asked = Clock::now();
      if (connection.has_calls()) {
        dial->last_used = asked;
      } else if (dial->is_silent || asked - dial->last_used > kSharedIdle) {
        co_return connection.close();
      }
      try {
        if (!dial->is_silent) co_await connection.call<wire::Ping>(ping, Lane::control, kRelayPatience);
      } catch (const Fault&) {
        dial->is_silent = connection.last_heard() < asked;
      }
    }
  }

  // A node that can be dialled needs no relay.
  Async<tcp::socket> follow(wire::Detour detour) {
    try {
      if (errands && !detour.is_last_resort()) co_return co_await errands->meet(detour);
    } catch (const Fault& fault) {
      spdlog::debug("taking the relay {}: {}", detour.relay().name(), fault.what());
    }
    const Identity relay{detour.relay().name(),
                         detour.relay().name() == detour.gateway() ? Role::gateway : Role::holder};
    wire::Errand errand;
    *errand.mutable_reach() = detour;
    tcp::socket socket = co_await run_errand(detour.relay().address(), relay, errand);
    char is_there = 0;
    {
      const CloseLater in_time(socket, kHandshakeTimeout);
      co_await asio::async_read(socket, asio::buffer(&is_there, 1), asio::use_awaitable);
    }
    co_return socket;
  }

  Async<tcp::socket> run_errand(std::string address, Identity expected, wire::Errand errand) {
    const auto stream = wrap(tcp::socket(loop_of(next_thread())));
    ask_for_errand(*stream);
    auto introducing = introduce(stream, address, expected, shared.link.settings());
    const Identity peer = co_await on_thread_of(*stream, std::move(introducing));
    if (is_shut_out(peer)) throw Fault(FaultKind::forbidden, "revoked", peer.name + " is revoked");
    co_await on_thread_of(*stream, say_errand(*stream, errand));
    co_return move_to(loop, stream->lowest_layer());
  }

  Async<> sweep() {
    for (;;) {
      co_await sleep_for(kSweepPeriod);
      std::erase_if(shared_dials, [](const auto& entry) {
        const Dial& dial = *entry.second;
        if (!dial.connection) return dial.is_over();
        if (Clock::now() - dial.last_used > kSharedIdle && is_idle(*dial.connection, kSharedIdle))
          dial.connection->close();
        return !dial.connection->is_open();
      });
      for (const auto& connection : connections) {
        if (connection->peer().role == Role::anonymous && is_idle(*connection, kAnonymousIdle)) connection->close();
      }
    }
  }

  asio::io_context& loop;
  Credentials credentials;
  Identity identity;
  asio::ssl::context tls;
  TlsConnection::Shared shared;
  const uint64_t run = random_id();
  IoThreads* io_threads = nullptr;  // Only a gateway has them.
  Errands* errands = nullptr;
  std::set<std::string> revoked, revoked_holders, kept_out;
  GrantClocks grant_clocks;
  std::vector<std::function<void(const ConnectionPtr&)>> accept_observers;
  std::list<std::shared_ptr<TlsConnection>> connections;
  size_t anonymous_connections = 0;
  std::set<const Connection*> exempt;
  std::map<uint64_t, std::shared_ptr<TlsStream>> handshakes;  // Oldest first.
  std::atomic<size_t> unanswered = 0;                         // Of those, how many their threads have not got round to.
  uint64_t last_handshake = 0;
  Time callers_held_until;
  std::map<std::tuple<std::string, Role, std::string>, std::shared_ptr<Dial>> shared_dials;
  bool sweeping = false, in_service = true, listens = false;
};

Endpoint::Endpoint(asio::io_context& loop, const Credentials& credentials, LinkSettings link)
    : state_(std::make_unique<State>(loop, credentials, link)) {
  router().on<wire::CancelCall>({Role::holder, Role::gateway, Role::admin, Role::anonymous},
                                [](const Incoming<wire::CancelCall>& cancel) {
                                  static_cast<TlsConnection&>(*cancel.from).cancel_served(cancel.message.call());
                                });
  router().serve<wire::Ping, wire::Ping>({Role::holder, Role::gateway, Role::admin},
                                         [this](Incoming<wire::Ping> ping) -> Async<Parcel<wire::Ping>> {
                                           const Identity& peer = ping.from->peer();
                                           const int64_t clock_s = ping.message.grant_clock_s();
                                           if (peer.role == Role::gateway && clock_s != 0)
                                             state_->grant_clocks.note(peer.name, clock_s);
                                           Parcel<wire::Ping> reply;
                                           if (ping.message.run() != 0) reply.message.set_run(state_->run);
                                           co_return reply;
                                         });
}

Endpoint::~Endpoint() {
  if (state_->io_threads) state_->io_threads->stop();
  for (const auto& connection : state_->connections) connection->close();
}

asio::io_context& Endpoint::loop() { return state_->loop; }
const Credentials& Endpoint::credentials() const { return state_->credentials; }
const Identity& Endpoint::identity() const { return state_->identity; }
uint64_t Endpoint::run() const { return state_->run; }
Router& Endpoint::router() { return state_->shared.router; }
Link& Endpoint::link() { return state_->shared.link; }
BulkGate& Endpoint::bulk_gate() { return state_->shared.bulk_gate; }
double Endpoint::uplink_bytes_per_s() const { return state_->shared.uplink ? state_->shared.uplink->bytes_per_s() : 0; }
uint64_t Endpoint::take_frame_bytes_heard() { return state_->shared.frame_bytes_heard.exchange(0); }
Time Endpoint::last_listened() const { return state_->io_threads ? state_->io_threads->last_ran() : Clock::now(); }

// An injected round trip delays messages after they have been read, as though they had come so much later.
void Endpoint::when_all_is_read(std::function<void(Time)> then) {
  Link& link = state_->shared.link;
  const Duration delay = from_seconds(link.settings().rtt_ms / 2000);
  auto tell = [then = std::move(then), until = Clock::now() + delay] { then(until); };
  state_->io_threads->when_drained([&link, delay, tell] { delay > Duration() ? link.delay(tell) : tell(); });
}

size_t Endpoint::connection_count() const { return state_->connections.size(); }

std::string Endpoint::listen(const std::string& address, Roles allowed, ConnectionLimits limits) {
  const auto accept = [this, allowed, limits](tcp::socket socket) {
    return state_->accept(std::move(socket), allowed, limits);
  };
  const auto is_busy = [this] {
    return Clock::now() < state_->callers_held_until || state_->unanswered >= kMostUnanswered;
  };
  state_->listens = true;
  return listen_tcp(loop(), address, accept, is_busy);
}

bool Endpoint::listens() const { return state_->listens; }
void Endpoint::hold_callers(Duration time) { state_->callers_held_until = Clock::now() + time; }

Async<> Endpoint::accept(tcp::socket socket, Roles allowed) { return state_->accept(std::move(socket), allowed, {}); }

void Endpoint::exempt(const Connection& connection) {
  if (connection.is_open()) state_->exempt.insert(&connection);
}

void Endpoint::count_as_accepted(const ConnectionPtr& connection) {
  for (const auto& observer : state_->accept_observers) observer(connection);
}

bool Endpoint::is_in_service() const { return state_->in_service; }

void Endpoint::on_accept(std::function<void(const ConnectionPtr&)> observer) {
  state_->accept_observers.push_back(std::move(observer));
}

void Endpoint::set_in_service(bool in_service) {
  state_->in_service = in_service;
  if (in_service) return;
  for (const auto& connection : state_->connections) connection->close();
}

Async<ConnectionPtr> Endpoint::dial(std::string address, Role role, std::string name, Duration timeout) {
  return outcome(state_->begin_dial(address, {name, role}, timeout), name + " at " + address);
}

Async<ConnectionPtr> Endpoint::dial_over(tcp::socket socket, Role role, std::string name, std::stop_token give_up) {
  const Identity expected{name, role};
  const auto dial = std::make_shared<Dial>(loop(), expected, kHandshakeTimeout);
  dial->io_thread = state_->next_thread();
  spawn(loop(), state_->run_dial(dial, move_to(state_->loop_of(dial->io_thread), socket), {}));
  const std::stop_callback end_it(give_up, [&dial] { dial->ended.expires_at(Time()); });
  const std::string description = name.empty() ? "it" : name;
  co_return co_await outcome(dial, description);
}

Async<ConnectionPtr> Endpoint::dial_shared(std::string address, Role role, std::string name, Duration timeout,
                                           const wire::Detour* detour) {
  auto& dial = state_->shared_dials[{address, role, name}];
  // As after a change of address, which TCP would take a quarter of an hour to give up on.
  if (dial && dial->connection && dial->connection->is_open() && dial->connection->is_stuck())
    dial->connection->close();
  if (!dial || dial->is_silent || (dial->connection ? !dial->connection->is_open() : dial->is_over())) {
    dial = state_->begin_dial(address, {name, role}, timeout, detour);
  }
  dial->last_used = Clock::now();
  return outcome(dial, name + " at " + address);
}

Async<tcp::socket> Endpoint::run_errand(std::string address, Role role, std::string name, wire::Errand errand) {
  return state_->run_errand(std::move(address), {std::move(name), role}, std::move(errand));
}

void Endpoint::set_errands(Errands& errands) { state_->errands = &errands; }

void Endpoint::revoke(const std::string& name) {
  if (state_->revoked.insert(name).second) state_->hang_up_on_revoked();
}

void Endpoint::revoke_holder(const std::string& name) {
  if (state_->revoked_holders.insert(name).second) state_->hang_up_on_revoked();
}

void Endpoint::keep_out(std::set<std::string> holders) {
  state_->kept_out = std::move(holders);
  if (!state_->kept_out.empty()) state_->hang_up_on_revoked();
}

const GrantClocks& Endpoint::grant_clocks() const { return state_->grant_clocks; }

bool Endpoint::is_revoked(const std::string& name) const { return state_->revoked.contains(name); }

}  // namespace dlvr
