#pragma once

#include <boost/asio/steady_timer.hpp>

#include <memory>

#include "common/http/maybe_tls.h"
#include "common/net/shaped_socket.h"
#include "gateway/api/context.h"

namespace dlvr {

// One client's connection. It must be owned by a shared_ptr, and outlive its socket's operations.
class Caller final : public ClientLink, public std::enable_shared_from_this<Caller> {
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
  size_t unacknowledged_bytes() const;

  // Counts the connection against `user` from now on. Throws past the user's limit.
  void belongs_to(const std::string& user);

  // What a client says of its link, in two headers. It holds for this call. Throws if either is malformed.
  void state_link(std::string_view mbit, std::string_view round_trip_ms);
  // Only a bare POST may be taken to have a wide link.
  void presume_narrow() { is_stream_ = true; }
  // When the kernel got the last bytes that have come. A busy gateway reads them later.
  Time last_received() const;
  // It had to cross the link too.
  void note_request(size_t bytes) { request_bytes_ = bytes; }

  // Before each frame is written. end_send() times the write, for a connection that has no better measure.
  void begin_send(size_t bytes);
  void end_send();
  // Gives false if it took no longer than TCP's slow start, from `path` on, and so tells little. A delay
  // can be the gateway's own link's only if the kernel saw it too.
  bool note_transfer(size_t bytes, Duration took, const TcpPath& path, bool kernel_agrees = true);
  // A probe times the way up as well, and the client's work on each ping, so it only ever shows a link to be wider.
  void note_probe(size_t bytes, Duration took);
  // Until a probe or a frame shows otherwise, the link counts as the slowest on which frames are promised.
  void presume_slowest();
  // A probe has got past slow start.
  void note_timed() { has_timed_link_ = true; }
  // A probe or a frame has shown only the gateway's own stalls.
  void note_spoilt_sample() { has_spoilt_sample_ = true; }
  StallMeter& stalls() { return api_.stalls; }
  bool has_timed_frame() const { return has_timed_frame_; }
  void note_round_trip(Duration round_trip);
  void note_busy(Duration time) { drained_ = std::max(drained_, Clock::now()) + time; }
  void note_drained() { drained_ = {}; }
  // Forgets what it knows of the link, and gives true, if it may be much wider than it is taken to be.
  bool forget_if_doubtful();

  const TcpPath& path() const;
  Duration round_trip() const { return std::max(path().round_trip, whole_round_trip_.value_or(Duration())); }

  Duration time_on_link(size_t bytes) const { return from_seconds(bytes / bytes_per_s()); }
  Duration time_to_send(size_t bytes) const override;
  Duration least_time_to_send(size_t bytes) const override;
  Duration known_time_to_send(size_t bytes) const override;
  Duration time_to_ask() const override { return time_on_link(request_bytes_); }
  Duration time_to_drain() const override;
  Duration least_time_to_drain() const override { return at_best(time_to_drain()); }
  // What so much time on the link comes to, if the link is as wide as it may be.
  Duration at_best(Duration on_link) const;
  double shared_bytes_per_s() const override {
    return api_.sends.bytes_per_s_for(address_, bytes_per_s(), Clock::now());
  }

 private:
  double bytes_per_s() const;
  double most_bytes_per_s() const;
  void let_kernel_hold(int unsent_bytes);
  void believe(size_t bytes, Duration took);
  Duration time_at(double rate, size_t bytes) const;

  ApiContext& api_;
  Stream stream_;
  asio::steady_timer watchdog_;
  Tally gateway_share_, user_share_;
  AnonymousConnections::Slot anonymous_slot_;
  std::optional<std::string> user_;

  const int descriptor_;
  const asio::ip::address address_;
  mutable TcpPath path_;  // As it was at `path_read_`.
  mutable Time path_read_;
  SendMeter meter_;
  std::optional<double> stated_bytes_per_s_;
  std::optional<Duration> whole_round_trip_;  // Through any tunnel or proxy.
  bool is_warm_ = false;                      // Slow start has begun to open the window.
  bool is_stream_ = false, has_timed_link_ = false, has_timed_frame_ = false;
  bool has_spoilt_sample_ = false;
  int kernel_holds_ = 0;
  Duration lost_before_send_{};
  double best_bytes_per_s_ = 0;
  size_t request_bytes_ = 0, sending_bytes_ = 0;
  double written_before_ = 0;
  TcpPath sending_path_;
  Time sending_since_, drained_;
};

// The client's clock has run since `received`. A request that has missed its limit by now is better drawn than not, so
// its time begins anew.
Time arrival_of(int limit_ms, Time received, Time read);

}  // namespace dlvr
