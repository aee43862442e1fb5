#pragma once

#include <boost/asio/ip/tcp.hpp>

#include <functional>
#include <memory>
#include <set>
#include <stop_token>
#include <string>

#include "common/net/credentials.h"
#include "common/net/grant_clocks.h"
#include "common/net/link.h"
#include "common/net/router.h"
#include "common/protocol/reach.pb.h"

namespace dlvr {

class BulkGate;

// Past these, a new connection is closed at once. Anonymous ones count apart, so that they cannot crowd out nodes.
struct ConnectionLimits {
  size_t total = 4096;
  size_t anonymous = 1024;
  size_t handshakes = 1024;  // Past this, the oldest unfinished one is closed instead.
};

// What an endpoint needs of its Relay.
class Errands {
 public:
  // Gives a socket on which the detour's holder waits for a TLS client. Throws a Fault.
  virtual Async<asio::ip::tcp::socket> meet(wire::Detour detour) = 0;
  virtual Async<> serve(Role peer, wire::Errand errand, asio::ip::tcp::socket socket) = 0;

 protected:
  ~Errands() = default;
};

// One party's end of the cluster's network: a node's, or a client's. Its loop must not run after it is destroyed.
class Endpoint {
 public:
  Endpoint(asio::io_context& loop, const Credentials& credentials, LinkSettings link = {});
  ~Endpoint();

  asio::io_context& loop();
  const Credentials& credentials() const;
  const Identity& identity() const;
  // Another in each process.
  uint64_t run() const;
  Router& router();
  Link& link();
  BulkGate& bulk_gate();
  // How fast a holder can send, as measured on the frame lane. 0 while that is unknown.
  double uplink_bytes_per_s() const;
  // What has come on frames' lanes since the last call, whether or not its messages are whole.
  uint64_t take_frame_bytes_heard();
  // A gateway reads its connections on several threads. This is when the last of them to do so got
  // round to its sockets.
  Time last_listened() const;
  // Calls `then`, on the loop, once all that has reached this node by now has been handled. It is given that time.
  // Calls keep their order. Only for a gateway.
  void when_all_is_read(std::function<void(Time)> then);
  size_t connection_count() const;
  const GrantClocks& grant_clocks() const;

  // Accepts peers of these roles. Gives the address that it listens on, which tells the port if 0 was asked for.
  std::string listen(const std::string& address, Roles allowed, ConnectionLimits limits = {});

  bool listens() const;
  // New callers wait unanswered for this long from now, at no cost. A later call replaces an earlier one.
  void hold_callers(Duration time);
  // Like listen(), for one socket that has come by another way.
  Async<> accept(asio::ip::tcp::socket socket, Roles allowed);
  // Takes an accepted connection out of the limits, so that however many holders a gateway has, more can join.
  void exempt(const Connection& connection);

  // Adds an observer of accepted connections. It runs before the connection's first message is handled.
  void on_accept(std::function<void(const ConnectionPtr&)> observer);
  // Tells those observers of a connection that was dialled.
  void count_as_accepted(const ConnectionPtr& connection);

  // Out of service, it has no connections and accepts none, so that its peers take it for down. It can still dial.
  void set_in_service(bool in_service);
  bool is_in_service() const;

  // Connects to the node with this role and name (any name, if it is empty). Throws an unavailable Fault,
  // "unreachable".
  Async<ConnectionPtr> dial(std::string address, Role role, std::string name,
                            Duration timeout = std::chrono::seconds(5));

  // The same, over a socket of this loop that is connected already. Its handshake has 20 s, unless it is given up.
  Async<ConnectionPtr> dial_over(asio::ip::tcp::socket socket, Role role, std::string name,
                                 std::stop_token give_up = {});

  // Like dial(), but reuses an open connection that an earlier call made, and closes it after a minute unused. It also
  // tries the detour, unless the address answers at once.
  Async<ConnectionPtr> dial_shared(std::string address, Role role, std::string name,
                                   Duration timeout = std::chrono::seconds(5), const wire::Detour* detour = nullptr);

  // See errand.h. Throws a Fault or a system_error.
  Async<asio::ip::tcp::socket> run_errand(std::string address, Role role, std::string name, wire::Errand errand);
  void set_errands(Errands& errands);

  // Shuts out the node with this name, and closes its connections.
  void revoke(const std::string& name);
  bool is_revoked(const std::string& name) const;
  // The same, but a node of another role may have the name.
  void revoke_holder(const std::string& name);
  // The same for just these holders, until the next call.
  void keep_out(std::set<std::string> holders);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace dlvr
