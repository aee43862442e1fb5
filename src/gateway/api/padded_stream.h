#pragma once

#include <boost/asio/write.hpp>
#include <boost/beast/core/buffers_cat.hpp>
#include <boost/beast/websocket/teardown.hpp>

#include <memory>
#include <string>
#include <utility>

namespace dlvr {

// Lies under a WebSocket, and puts ready-made frames before its next write. Beast would take a write for each of them,
// and a turn of the loop for every 64 kB of a large one.
template <typename Next>
class PaddedStream {
 public:
  using executor_type = typename Next::executor_type;

  explicit PaddedStream(std::shared_ptr<Next> next) : next_(std::move(next)) {}

  executor_type get_executor() { return next_->get_executor(); }
  Next& next_layer() { return *next_; }

  // Call it only between messages.
  void pad_next_write(std::string frames) { padding_ = std::move(frames); }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    next_->async_read_some(buffers, std::forward<Handler>(handler));
  }

  // Writes all of it, so that padding never lands inside a control frame.
  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    const auto padding = std::make_shared<const std::string>(std::exchange(padding_, {}));
    const auto in_batches = [most = next_->batch_bytes()](boost::system::error_code error, size_t /*written*/) {
      return error ? 0 : most;
    };
    boost::asio::async_write(*next_, boost::beast::buffers_cat(boost::asio::buffer(*padding), buffers), in_batches,
                             [handler = std::forward<Handler>(handler), padding, next = next_](
                                 boost::system::error_code error, size_t bytes) mutable {
                               std::move(handler)(error, bytes - std::min(bytes, padding->size()));
                             });
  }

  template <typename Handler>
  friend void async_teardown(boost::beast::role_type role, PaddedStream& stream, Handler&& handler) {
    async_teardown(role, *stream.next_, std::forward<Handler>(handler));
  }

 private:
  std::shared_ptr<Next> next_;  // A write keeps it alive, since nothing waits for Beast's idle ping.
  std::string padding_;
};

}  // namespace dlvr
