#pragma once

#include <boost/asio/compose.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/buffers_prefix.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <boost/beast/websocket/teardown.hpp>

#include <optional>
#include <utility>

#include "common/http/record_batch.h"

namespace dlvr {

// A stream with or without TLS as one type, so that Beast's code is compiled once for both.
template <typename Socket>
class MaybeTls {
 public:
  using executor_type = typename Socket::executor_type;

  // `context` is null for no TLS.
  MaybeTls(Socket socket, boost::asio::ssl::context* context) : socket_(std::move(socket)) {
    if (context) tls_.emplace(batch_, *context);
  }
  MaybeTls(const MaybeTls&) = delete;

  executor_type get_executor() { return socket_.get_executor(); }
  Socket& next_layer() { return socket_; }
  auto* tls() { return tls_ ? &*tls_ : nullptr; }
  // A write takes up to a megabyte in one turn of the loop, where it usually leaves turns for others.
  void hurry(bool is_hurried) { batch_bytes_ = is_hurried ? kHurriedBatchBytes : kBatchBytes; }
  size_t batch_bytes() const { return batch_bytes_; }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (tls_) return tls_->async_read_some(buffers, std::forward<Handler>(handler));
    socket_.async_read_some(buffers, std::forward<Handler>(handler));
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (!tls_) return socket_.async_write_some(buffers, std::forward<Handler>(handler));
    if (boost::asio::buffer_size(buffers) > kRecordBytes) return write_batch(buffers, std::forward<Handler>(handler));
    tls_->async_write_some(buffers, std::forward<Handler>(handler));
  }

  // Beast calls this after a WebSocket's closing handshake. The socket's owner closes it.
  template <typename Handler>
  friend void async_teardown(boost::beast::role_type, MaybeTls& stream, Handler&& handler) {
    boost::asio::post(stream.get_executor(),
                      boost::beast::bind_front_handler(std::forward<Handler>(handler), boost::system::error_code()));
  }

 private:
  using ErrorCode = boost::system::error_code;

  static constexpr size_t kRecordBytes = 16 << 10, kBatchBytes = 64 << 10, kHurriedBatchBytes = 1 << 20;

  // Asio would write one record in each turn of the loop, and a busy loop's turns are long.
  template <typename Buffers, typename Handler>
  void write_batch(const Buffers& buffers, Handler&& handler) {
    ErrorCode failure;
    const size_t bytes = boost::asio::write(*tls_, boost::beast::buffers_prefix(batch_bytes_, buffers), failure);
    auto steps = [this, records = batch_.take(), failure, bytes, has_begun = false](auto& self, ErrorCode error = {},
                                                                                    size_t /*written*/ = 0) mutable {
      if (std::exchange(has_begun, true)) return self.complete(error ? error : failure, error ? 0 : bytes);
      const auto all = boost::asio::buffer(records);
      const auto at_once = [most = all.size()](ErrorCode so_far, size_t /*written*/) { return so_far ? 0 : most; };
      boost::asio::async_write(socket_, all, at_once, std::move(self));
    };
    auto token = std::forward<Handler>(handler);
    boost::asio::async_compose<decltype(token), void(ErrorCode, size_t)>(std::move(steps), token, socket_);
  }

  Socket socket_;
  size_t batch_bytes_ = kBatchBytes;
  RecordBatch<Socket> batch_{socket_};
  std::optional<boost::beast::ssl_stream<RecordBatch<Socket>&>> tls_;
};

}  // namespace dlvr
