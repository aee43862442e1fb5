#include "net/tcp.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/redirect_error.hpp>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include "base/fault.h"
#include "net/address.h"

namespace dlvr {
namespace {

using asio::ip::tcp;

Async<> accept_all(tcp::acceptor acceptor, std::function<Async<>(tcp::socket)> serve) {
  for (;;) {
    boost::system::error_code error;
    tcp::socket socket = co_await acceptor.async_accept(asio::redirect_error(asio::use_awaitable, error));
    if (error) {
      spdlog::warn("cannot accept a connection: {}", error.message());
      co_await sleep_for(std::chrono::milliseconds(100));
    } else {
      spawn(acceptor.get_executor(), serve(std::move(socket)));
    }
  }
}

}  // namespace

std::string listen_tcp(asio::io_context& loop, const std::string& address, std::function<Async<>(tcp::socket)> serve) {
  HostPort where = HostPort::parse(address);
  try {
    tcp::acceptor acceptor(
        loop, *tcp::resolver(loop).resolve(where.host, std::to_string(where.port), tcp::resolver::passive));
    where.port = acceptor.local_endpoint().port();
    spawn(loop, accept_all(std::move(acceptor), std::move(serve)));
    return where.to_string();
  } catch (const boost::system::system_error& error) {
    throw Fault(FaultKind::unavailable, "cannot_listen", "cannot listen on " + address + ": " + error.code().message());
  }
}

Async<> connect_tcp(tcp::socket& socket, std::string address) {
  const HostPort where = HostPort::parse(address);
  boost::system::error_code not_an_ip;
  const tcp::endpoint endpoint(asio::ip::make_address(where.host, not_an_ip), where.port);
  // The resolver has one thread, on which a slow name would hold up plain IP addresses too.
  if (!not_an_ip) co_return co_await socket.async_connect(endpoint, asio::use_awaitable);
  tcp::resolver resolver(socket.get_executor());
  const auto endpoints = co_await resolver.async_resolve(where.host, std::to_string(where.port), asio::use_awaitable);
  co_await asio::async_connect(socket, endpoints, asio::use_awaitable);
}

void prefer_bbr(tcp::socket& socket) {
  constexpr std::string_view kName = "bbr";
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CONGESTION, kName.data(), kName.size());
}

}  // namespace dlvr
