#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>

#include <functional>
#include <memory>
#include <string>

#include "common/net/async.h"

namespace dlvr {

// For work on one connection. An exception that would make spawn() stop the process is logged, and ends only that.
Async<> hang_up_on_bug(Async<> work, std::function<void()> hang_up);

// Spawns `serve` for each connection, for as long as the loop runs. Gives the address that it listens on, which tells
// the port if 0 was asked for. Throws a Fault if it cannot listen there. Callers wait in the kernel's queue while
// `is_busy`.
std::string listen_tcp(asio::io_context& loop, const std::string& address,
                       std::function<Async<>(asio::ip::tcp::socket)> serve, std::function<bool()> is_busy = {});

// Whether the peer has closed its end, whatever it has sent before.
bool has_hung_up(asio::ip::tcp::socket& socket);

// Closes the socket after `timeout`, unless it has been destroyed by then. For the socket's own thread.
class CloseLater {
 public:
  CloseLater(asio::ip::tcp::socket& socket, Duration timeout);

 private:
  std::shared_ptr<asio::steady_timer> timer_;
};

// Throws a system_error. The timeout begins once the name is resolved.
Async<> connect_tcp(asio::ip::tcp::socket& socket, std::string address, Duration timeout = std::chrono::minutes(2));

// For connections that carry frames. CUBIC starts slowly again after each pause, and all but stops at 1% loss. Copies
// between holders keep the system's choice, since BBR would fill a slow link's queue and drop frames' packets. It is
// only a wish: without the module tcp_bbr nothing changes.
void prefer_bbr(asio::ip::tcp::socket& socket);

}  // namespace dlvr
