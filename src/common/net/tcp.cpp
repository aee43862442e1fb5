#include "common/net/tcp.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/redirect_error.hpp>
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include "common/base/fault.h"
#include "common/net/address.h"
#include "common/net/resolve.h"

namespace dlvr {
namespace {

using asio::ip::tcp;

Async<> accept_all(tcp::acceptor acceptor, std::function<Async<>(tcp::socket)> serve, std::function<bool()> is_busy) {
  for (;;) {
    boost::system::error_code error;
    tcp::socket socket = co_await acceptor.async_accept(asio::redirect_error(asio::use_awaitable, error));
    while (is_busy && is_busy()) co_await sleep_for(std::chrono::milliseconds(20));
    if (error) {
      spdlog::warn("cannot accept a connection: {}", error.message());
      co_await sleep_for(std::chrono::milliseconds(100));
    } else {
      spawn(acceptor.get_executor(), hang_up_on_bug(serve(std::move(socket)), [] {}));
    }
  }
}

}  // namespace

Async<> hang_up_on_bug(Async<> work, std::function<void()> hang_up) {
  try {
    co_await std::move(work);
  } catch (const Fault&) {
    throw;
  } catch (const boost::system::system_error&) {
    throw;
  } catch (const std::exception& error) {
    spdlog::error("hanging up on a bug: {}", error.what());
    hang_up();
  }
}

std::string listen_tcp(asio::io_context& loop, const std::string& address, std::function<Async<>(tcp::socket)> serve,
                       std::function<bool()> is_busy) {
  HostPort where = HostPort::parse(address);
  try {
    tcp::acceptor acceptor(
        loop, *tcp::resolver(loop).resolve(where.host, std::to_string(where.port), tcp::resolver::passive));
    where.port = acceptor.local_endpoint().port();
    spawn(loop, accept_all(std::move(acceptor), std::move(serve), std::move(is_busy)));
    return where.to_string();
  } catch (const boost::system::system_error& error) {
    throw Fault(FaultKind::unavailable, "cannot_listen", "cannot listen on " + address + ": " + error.code().message());
  }
}

bool has_hung_up(tcp::socket& socket) {
  pollfd asked{.fd = socket.native_handle(), .events = POLLRDHUP};
  return poll(&asked, 1, 0) > 0;
}

CloseLater::CloseLater(tcp::socket& socket, Duration timeout)
    : timer_(std::make_shared<asio::steady_timer>(socket.get_executor(), timeout)) {
  timer_->async_wait([&socket, timer = std::weak_ptr(timer_)](boost::system::error_code /*error*/) {
    if (!timer.expired()) socket.close();
  });
}

Async<> connect_tcp(tcp::socket& socket, std::string address, Duration timeout) {
  const HostPort where = HostPort::parse(address);
  if (where.port == 0) throw boost::system::system_error(asio::error::connection_refused);  // It listens nowhere.
  const std::vector<tcp::endpoint> endpoints = co_await resolve_host(where);
  const CloseLater in_time(socket, timeout);
  boost::system::error_code error;
  co_await asio::async_connect(socket, endpoints, asio::redirect_error(asio::use_awaitable, error));
  if (error)
    throw boost::system::system_error(error == asio::error::operation_aborted ? asio::error::timed_out : error);
}

void prefer_bbr(tcp::socket& socket) {
  constexpr std::string_view kName = "bbr";
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CONGESTION, kName.data(), kName.size());
}

}  // namespace dlvr
