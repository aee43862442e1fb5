#pragma once

#include <boost/asio/compose.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/buffers_prefix.hpp>
#include <boost/beast/websocket/teardown.hpp>

#include "common/net/link.h"

namespace dlvr {

// A TCP socket under its node's Link. Every socket of a node but its status port is one of these. It is an Asio
// stream, so ssl::stream, Beast's HTTP and websocket::stream work on top of it. `Socket` may also be
// beast::tcp_stream, for its timeouts. The link and the socket must outlive the operations.
template <class Socket = asio::ip::tcp::socket>
class ShapedSocket {
 public:
  using executor_type = typename Socket::executor_type;
  using next_layer_type = Socket;
  using lowest_layer_type = Socket;

  ShapedSocket(Socket socket, Link& link) : socket_(std::move(socket)), link_(&link) {}

  executor_type get_executor() { return socket_.get_executor(); }
  Socket& next_layer() { return socket_; }
  const Socket& next_layer() const { return socket_; }
  Socket& lowest_layer() { return socket_; }

  // Each write takes a longer turn on the link, since a real one would go on while the loop does not.
  void hurry(bool is_hurried) { is_hurried_ = is_hurried; }

  // Reads, and then keeps the result back until the link has carried it.
  template <class Buffers, class Token>
  auto async_read_some(const Buffers& buffers, Token&& token) {
    auto steps = [this, buffers, step = 0, result = std::pair<ErrorCode, size_t>()](auto& self, ErrorCode error = {},
                                                                                    size_t bytes = 0) mutable {
      Pacer& pacer = link_->inbound();
      if (++step == 1) {
        return socket_.async_read_some(boost::beast::buffers_prefix(pacer.quantum_bytes(), buffers), std::move(self));
      }
      if (step == 2) {
        result = {error, bytes};
        const bool closed_here = error == asio::error::operation_aborted;
        if (!closed_here && !pacer.try_pass(bytes)) return wait_for(pacer, inbound_, bytes, self);
      }
      self.complete(ErrorCode(result.first), size_t{result.second});
    };
    return asio::async_compose<Token, void(ErrorCode, size_t)>(std::move(steps), token, socket_);
  }

  // Waits until the link has room, and then writes.
  template <class Buffers, class Token>
  auto async_write_some(const Buffers& buffers, Token&& token) {
    auto steps = [this, buffers, step = 0](auto& self, ErrorCode error = {}, size_t written = 0) mutable {
      if (step == 2) {
        prepaid_bytes_ -= written;
        return self.complete(error, written);
      }
      Pacer& pacer = link_->outbound();
      const size_t bytes = std::min(asio::buffer_size(buffers), pacer.quantum_bytes(is_hurried_));
      if (step == 0) {
        step = 1;
        const size_t owed = bytes - std::min(bytes, prepaid_bytes_);
        prepaid_bytes_ += owed;
        if (!pacer.try_pass(owed)) return wait_for(pacer, outbound_, owed, self);
      }
      step = 2;
      socket_.async_write_some(boost::beast::buffers_prefix(bytes, buffers), std::move(self));
    };
    return asio::async_compose<Token, void(ErrorCode, size_t)>(std::move(steps), token, socket_);
  }

  // How Beast ends a WebSocket.
  template <class Handler>
  friend void async_teardown(boost::beast::role_type role, ShapedSocket& socket, Handler&& handler) {
    using boost::beast::websocket::async_teardown;
    async_teardown(role, socket.socket_, std::forward<Handler>(handler));
  }

 private:
  using ErrorCode = boost::system::error_code;

  template <class Operation>
  void wait_for(Pacer& pacer, Pacer::Flow& flow, size_t bytes, Operation& operation) {
    pacer.enqueue(flow, bytes, socket_.get_executor(), std::move(operation));
  }

  Socket socket_;
  Link* link_;
  bool is_hurried_ = false;
  Pacer::Flow inbound_, outbound_;
  size_t prepaid_bytes_ = 0;  // Passed by the link, but not yet taken by the kernel.
};

}  // namespace dlvr
