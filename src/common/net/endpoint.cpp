#include "common/net/endpoint.h"

#include <boost/asio/dispatch.hpp>
#include <boost/asio/redirect_error.hpp>
#include <spdlog/spdlog.h>

#include <list>
#include <map>
#include <set>

#include "common/net/tcp.h"
#include "common/net/tls_connection.h"
#include "common/protocol/net.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

constexpr Duration kHandshakeTimeout = 20s;
constexpr Duration kSharedIdle = 60s;
constexpr Duration kAnonymousIdle = 5min;
constexpr Duration kSweepPeriod = 20s;

bool is_idle(const TlsConnection& connection, Duration limit) {
  return !connection.has_calls() && Clock::now() - connection.last_heard() > limit;
}

// One try at connecting. It runs by itself, so that those who wait for it can leave on time whatever it is stuck on.
struct Dial {
  explicit Dial(asio::io_context& loop) : ended(loop) {}

  IoThread* io_thread = nullptr;
  std::shared_ptr<TlsStream> stream;
  asio::steady_timer ended;  // Expires at the timeout, or sooner once there is an outcome.
  std::shared_ptr<TlsConnection> connection;
  std::string failure = "it did not answer in time";
  bool reading = false;
  Time last_used = Clock::now();

  bool is_over() const { return ended.expiry() <= Clock::now(); }
};

Async<ConnectionPtr> outcome(std::shared_ptr<Dial> dial, std::string description) {
  if (!dial->is_over()) {
    boost::system::error_code woken;
    co_await dial->ended.async_wait(asio::redirect_error(asio::use_awaitable, woken));
  }
  if (dial->connection) {
    // Only now, so that the caller has the connection before its first message is handled.
    if (!std::exchange(dial->reading, true)) dial->connection->start_reading();
    co_return dial->connection;
  }
  asio::dispatch(dial->stream->get_executor(), [stream = dial->stream] { stream->lowest_layer().close(); });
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

  bool is_shut_out(const Identity& peer) const {
    return revoked.contains(peer.name) || (peer.role == Role::holder && revoked_holders.contains(peer.name));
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
    const size_t dialled = io_thread ? 1 : 0;
    anonymous_connections += anonymous;
    dialled_connections += dialled;
    connection->on_close([this, anonymous, dialled, place = connections.insert(connections.end(), connection)] {
      connections.erase(place);
      anonymous_connections -= anonymous;
      dialled_connections -= dialled;
    });
    if (!std::exchange(sweeping, true)) spawn(loop, sweep());
    return connection;
  }

  Async<> accept(tcp::socket socket, Roles allowed, ConnectionLimits limits) {
    if (!in_service || connections.size() - dialled_connections >= limits.total) co_return;
    tune_socket(socket, shared.link.settings());
    const auto stream = wrap(std::move(socket));
    co_await shake_hands(stream, limits.handshakes);
    try {
      Identity peer = verified_peer(*stream);
      if (!in_service || !allowed.contains(peer.role)) co_return;
      if (peer.role == Role::anonymous && anonymous_connections >= limits.anonymous && !drop_stranger()) co_return;
      const auto connection = adopt(stream, std::move(peer), false, nullptr);
      connection->start_reading();
      for (const auto& observer : accept_observers) observer(connection);
    } catch (const Fault& refusal) {
      spdlog::debug("refused a connection: {}", refusal.what());  // A stranger must not be able to fill the log.
    }
  }

  // The oldest gives way, so that those who have no grant cannot keep loaders out.
  bool drop_stranger() {
    const auto is_stranger = [](const auto& connection) { return connection->is_open() && connection->is_stranger(); };
    const auto oldest = std::ranges::find_if(connections, is_stranger);
    if (oldest == connections.end()) return false;
    (*oldest)->close();
    return true;
  }

  // At the limit the oldest handshake gives way, so that idle sockets cannot keep real peers out.
  Async<> shake_hands(std::shared_ptr<TlsStream> stream, size_t limit) {
    const auto timeout = std::make_shared<asio::steady_timer>(loop, kHandshakeTimeout);
    const uint64_t number = ++last_handshake;
    timeout->async_wait([this, number](auto error) {
      if (!error) drop_handshake(number);
    });
    if (handshakes.size() >= limit) drop_handshake(handshakes.begin()->first);
    handshakes[number] = stream;
    boost::system::error_code error;
    co_await stream->async_handshake(TlsStream::server, asio::redirect_error(asio::use_awaitable, error));
    handshakes.erase(number);
    if (error) throw boost::system::system_error(error);
  }

  void drop_handshake(uint64_t number) {
    if (const auto entry = handshakes.extract(number)) entry.mapped()->lowest_layer().close();
  }

  std::shared_ptr<Dial> begin_dial(std::string address, Identity expected, Duration timeout) {
    auto dial = std::make_shared<Dial>(loop);
    dial->io_thread = io_threads ? &io_threads->next() : nullptr;
    dial->stream = wrap(tcp::socket(io_threads ? dial->io_thread->loop() : loop));
    dial->ended.expires_after(timeout);
    spawn(loop, run_dial(dial, std::move(address), std::move(expected)));
    return dial;
  }

  // On the stream's own thread.
  static Async<Identity> connect(std::shared_ptr<TlsStream> stream, std::string address, LinkSettings link) {
    co_await connect_tcp(stream->lowest_layer(), address);
    tune_socket(stream->lowest_layer(), link);
    co_await stream->async_handshake(TlsStream::client, asio::use_awaitable);
    co_return verified_peer(*stream);
  }

  Async<> run_dial(std::shared_ptr<Dial> dial, std::string address, Identity expected) {
    try {
      auto connecting = connect(dial->stream, address, shared.link.settings());
      Identity peer = co_await asio::co_spawn(dial->stream->get_executor(), std::move(connecting), asio::use_awaitable);
      if (peer.role != expected.role || (!expected.name.empty() && peer.name != expected.name)) {
        throw Fault(FaultKind::forbidden, "wrong_peer", fmt::format("{} {} answered", to_string(peer.role), peer.name));
      }
      // Only the dialling end injects the round trip, which spares holders the timers.
      const double rtt_s = peer.group == identity.group ? 0 : shared.link.settings().rtt_ms / 1000;
      if (rtt_s > 0) co_await sleep_for(from_seconds(2 * rtt_s));  // TCP's handshake, and TLS's.
      if (!dial->is_over()) dial->connection = adopt(dial->stream, std::move(peer), rtt_s > 0, dial->io_thread);
    } catch (const std::runtime_error& error) {
      dial->failure = error.what();
    }
    dial->ended.expires_at(Time());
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
  IoThreads* io_threads = nullptr;  // For the connections that a gateway dials.
  std::set<std::string> revoked, revoked_holders;
  GrantClocks grant_clocks;
  std::vector<std::function<void(const ConnectionPtr&)>> accept_observers;
  std::list<std::shared_ptr<TlsConnection>> connections;
  size_t anonymous_connections = 0;
  size_t dialled_connections = 0;  // A gateway's. However many holders it has, more can still join through it.
  std::map<uint64_t, std::shared_ptr<TlsStream>> handshakes;  // Oldest first.
  uint64_t last_handshake = 0;
  std::map<std::tuple<std::string, Role, std::string>, std::shared_ptr<Dial>> shared_dials;
  bool sweeping = false, in_service = true;
};

Endpoint::Endpoint(asio::io_context& loop, const Credentials& credentials, LinkSettings link)
    : state_(std::make_unique<State>(loop, credentials, link)) {
  router().serve<wire::Ping, wire::Ping>({Role::holder, Role::gateway, Role::admin},
                                         [this](Incoming<wire::Ping> ping) -> Async<Parcel<wire::Ping>> {
                                           const Identity& peer = ping.from->peer();
                                           const int64_t clock_s = ping.message.grant_clock_s();
                                           if (peer.role == Role::gateway && clock_s != 0)
                                             state_->grant_clocks.note(peer.name, clock_s);
                                           co_return Parcel<wire::Ping>();
                                         });
}

Endpoint::~Endpoint() {
  if (state_->io_threads) state_->io_threads->stop();
  for (const auto& connection : state_->connections) connection->close();
}

asio::io_context& Endpoint::loop() { return state_->loop; }
const Credentials& Endpoint::credentials() const { return state_->credentials; }
const Identity& Endpoint::identity() const { return state_->identity; }
Router& Endpoint::router() { return state_->shared.router; }
Link& Endpoint::link() { return state_->shared.link; }
BulkGate& Endpoint::bulk_gate() { return state_->shared.bulk_gate; }
double Endpoint::uplink_bytes_per_s() const { return state_->shared.uplink ? state_->shared.uplink->bytes_per_s() : 0; }
uint64_t Endpoint::take_frame_bytes_heard() { return state_->shared.frame_bytes_heard.exchange(0); }
Time Endpoint::last_listened() const { return state_->io_threads ? state_->io_threads->last_ran() : Clock::now(); }
size_t Endpoint::connection_count() const { return state_->connections.size(); }

std::string Endpoint::listen(const std::string& address, Roles allowed, ConnectionLimits limits) {
  return listen_tcp(loop(), address, [this, allowed, limits](tcp::socket socket) {
    return state_->accept(std::move(socket), allowed, limits);
  });
}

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

Async<ConnectionPtr> Endpoint::dial_shared(std::string address, Role role, std::string name, Duration timeout) {
  auto& dial = state_->shared_dials[{address, role, name}];
  if (!dial || (dial->connection ? !dial->connection->is_open() : dial->is_over())) {
    dial = state_->begin_dial(address, {name, role}, timeout);
  }
  dial->last_used = Clock::now();
  return outcome(dial, name + " at " + address);
}

void Endpoint::revoke(const std::string& name) {
  if (state_->revoked.insert(name).second) state_->hang_up_on_revoked();
}

void Endpoint::revoke_holder(const std::string& name) {
  if (state_->revoked_holders.insert(name).second) state_->hang_up_on_revoked();
}

const GrantClocks& Endpoint::grant_clocks() const { return state_->grant_clocks; }

bool Endpoint::is_revoked(const std::string& name) const { return state_->revoked.contains(name); }

}  // namespace dlvr
