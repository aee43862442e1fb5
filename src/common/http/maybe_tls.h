#pragma once

#include <boost/asio/ssl.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <boost/beast/websocket/teardown.hpp>

#include <optional>
#include <utility>

namespace dlvr {

// A stream with or without TLS as one type, so that Beast's code is compiled once for both.
template <typename Socket>
class MaybeTls {
 public:
  using executor_type = typename Socket::executor_type;

  // `context` is null for no TLS.
  MaybeTls(Socket socket, boost::asio::ssl::context* context) : socket_(std::move(socket)) {
    if (context) tls_.emplace(socket_, *context);
  }
  MaybeTls(const MaybeTls&) = delete;

  executor_type get_executor() { return socket_.get_executor(); }
  Socket& next_layer() { return socket_; }
  auto* tls() { return tls_ ? &*tls_ : nullptr; }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (tls_) return tls_->async_read_some(buffers, std::forward<Handler>(handler));
    socket_.async_read_some(buffers, std::forward<Handler>(handler));
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (tls_) return tls_->async_write_some(buffers, std::forward<Handler>(handler));
    socket_.async_write_some(buffers, std::forward<Handler>(handler));
  }

  // Beast calls this after a WebSocket's closing handshake. The socket's owner closes it.
  template <typename Handler>
  friend void async_teardown(boost::beast::role_type, MaybeTls& stream, Handler&& handler) {
    boost::asio::post(stream.get_executor(),
                      boost::beast::bind_front_handler(std::forward<Handler>(handler), boost::system::error_code()));
  }

 private:
  Socket socket_;
  std::optional<boost::beast::ssl_stream<Socket&>> tls_;
};

}  // namespace dlvr
