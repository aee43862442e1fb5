#pragma once

#include <boost/asio/buffer.hpp>
#include <boost/asio/error.hpp>

#include <utility>
#include <vector>

namespace dlvr {

// Lies under TLS. Asynchronous calls go through to the socket. Synchronous writes are only gathered, so that their
// records can reach the socket together.
template <typename Socket>
class RecordBatch {
 public:
  using executor_type = typename Socket::executor_type;
  using lowest_layer_type = Socket;

  explicit RecordBatch(Socket& socket) : socket_(socket) {}

  executor_type get_executor() { return socket_.get_executor(); }
  Socket& lowest_layer() { return socket_; }

  std::vector<char> take() { return std::exchange(records_, {}); }

  template <typename Buffers>
  size_t write_some(const Buffers& buffers, boost::system::error_code& error) {
    error = {};
    const size_t before = records_.size();
    records_.resize(before + boost::asio::buffer_size(buffers));
    return boost::asio::buffer_copy(boost::asio::buffer(records_) + before, buffers);
  }

  // A write needs an answer only if the peer begins another handshake.
  template <typename Buffers>
  size_t read_some(const Buffers& /*buffers*/, boost::system::error_code& error) {
    error = boost::asio::error::operation_not_supported;
    return 0;
  }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    socket_.async_read_some(buffers, std::forward<Handler>(handler));
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    socket_.async_write_some(buffers, std::forward<Handler>(handler));
  }

 private:
  Socket& socket_;
  std::vector<char> records_;
};

}  // namespace dlvr
