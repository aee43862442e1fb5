#pragma once

#include <boost/asio/steady_timer.hpp>

#include <memory>

#include "api/context.h"
#include "http/maybe_tls.h"
#include "net/shaped_socket.h"

namespace dlvr {

// One client's connection. It must be owned by a shared_ptr, and outlive its socket's operations.
class Caller : public std::enable_shared_from_this<Caller> {
 public:
  using Stream = MaybeTls<ShapedSocket<>>;

  // `tls` is null for plain HTTP. Throws if there are too many connections even to refuse this one.
  Caller(ApiContext& api, asio::ip::tcp::socket socket, asio::ssl::context* tls);

  Stream& stream() { return stream_; }
  asio::ip::tcp::socket& socket() { return stream_.next_layer().next_layer(); }
  void close();

  // Replaces the last such call. Duration::max() is never.
  void close_after(Duration timeout);

  bool has_hung_up();

  // Counts the connection against `user` from now on. Throws past the user's limit.
  void belongs_to(const std::string& user);

  // These two go around the writing of each answer.
  void begin_send(size_t bytes);
  void end_send();
  Duration time_to_send(size_t bytes);
  Duration time_to_drain();
  Duration time_to_mend();

 private:
  double bytes_per_s();

  ApiContext& api_;
  Stream stream_;
  asio::steady_timer watchdog_;
  Tally gateway_share_, user_share_;
  std::optional<std::string> user_;
  SendMeter sends_;
  size_t sending_bytes_ = 0;
  Time sending_since_;
};

}  // namespace dlvr
