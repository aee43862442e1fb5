#include "gateway/api/caller.h"

#include <fmt/core.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <charconv>
#include <limits>

#include "common/http/link_headers.h"
#include "common/net/tcp.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Keeps the kernel from taking a whole frame at once. So a write lasts as long as the sending does, and what has not
// left yet can still make way for a newer frame.
// But a gateway that stalls would then leave the link idle.
constexpr int kUnsentKernelBytes = 32 << 10, kWholeFrame = std::numeric_limits<int>::max();

// Taken for a link that has not been measured: that of a bare POST, and, for admission alone, that of a stream
// which is too far away for its first probes to tell.
constexpr double kBareBytesPerS = 100e6 / 8, kDistantBytesPerS = 20e6 / 8;
constexpr Duration kLongestNearRoundTrip = 10ms;

// A peer that is as near as this may be a tunnel, which takes in so much before the client has any of it.
constexpr Duration kLongestLocalRoundTrip = 1ms;
constexpr size_t kTunnelBytes = 128 << 10, kSmallestSampleBytes = 64 << 10;

// The kernel's window leaves out the client's own, which starts as small as this.
constexpr size_t kFirstWindowBytes = 14'600;
constexpr Duration kPathLife = 20ms;

std::optional<double> stated_number(std::string_view header, std::string_view text, double least, double most) {
  if (text.empty()) return std::nullopt;
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error == std::errc() && end == text.data() + text.size() && number >= least && number <= most) return number;
  throw Fault(FaultKind::bad_input, "bad_link", fmt::format("{} must be a number from {} to {}", header, least, most));
}

tcp_info info_of(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

Time arrival_of(int limit_ms, Time received, Time read) {
  return read - received < limit_ms * 1ms ? std::min(received, read) : read;
}

Caller::Caller(ApiContext& api, asio::ip::tcp::socket accepted, asio::ssl::context* tls)
    : api_(api),
      stream_(ShapedSocket<>(std::move(accepted), api.node.link()), tls),
      watchdog_(api.node.loop()),
      gateway_share_(api.connections),
      descriptor_(socket().native_handle()),
      address_(socket().remote_endpoint().address()) {
  const auto give_way = [this] {
    close();
    gateway_share_ = {};
  };
  anonymous_slot_ = api.anonymous.admit(address_.to_string(), api.connections > kMaxConnections, give_way);
  if (api.connections > kMaxConnections + kMaxRefusedConnections) {
    throw boost::system::system_error(asio::error::no_descriptors);
  }
  socket().set_option(asio::ip::tcp::no_delay(true));
  prefer_bbr(socket());
  let_kernel_hold(kUnsentKernelBytes);
}

void Caller::let_kernel_hold(int unsent_bytes) {
  stream_.hurry(unsent_bytes == kWholeFrame);
  stream_.next_layer().hurry(unsent_bytes == kWholeFrame);
  if (std::exchange(kernel_holds_, unsent_bytes) != unsent_bytes)
    setsockopt(socket().native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &unsent_bytes, sizeof unsent_bytes);
}

void Caller::close() {
  socket().close();
  path_read_ = Time::max() - kPathLife;
}

void Caller::close_after(Duration timeout) {
  watchdog_.expires_after(timeout);
  watchdog_.async_wait([weak = weak_from_this()](boost::system::error_code error) {
    const auto self = weak.lock();
    if (!error && self && self->watchdog_.expiry() <= Clock::now()) self->close();
  });
}

bool Caller::has_hung_up() {
  pollfd watched{socket().native_handle(), POLLRDHUP, 0};
  return !socket().is_open() || poll(&watched, 1, 0) > 0;
}

void Caller::belongs_to(const std::string& user) {
  if (user_ == user) return;
  user_share_ = api_.quotas.open_connection(user);
  user_ = user;
  anonymous_slot_ = nullptr;
}

// The round trip is the least so far, since a narrow link's queue lengthens the others.
const TcpPath& Caller::path() const {
  if (const Time now = Clock::now(); now > path_read_ + kPathLife) {
    const tcp_info info = info_of(descriptor_);
    const Duration round_trip = std::chrono::microseconds(info.tcpi_rtt);
    path_.round_trip = path_read_ == Time() ? round_trip : std::min(round_trip, path_.round_trip);
    const bool is_warm = stated_bytes_per_s_ || is_warm_;
    path_.window_bytes = std::max(is_warm ? size_t{info.tcpi_snd_cwnd} * info.tcpi_snd_mss : 0, kFirstWindowBytes);
    path_read_ = now;
  }
  return path_;
}

// It errs late, by up to one of the kernel's ticks.
Time Caller::last_received() const {
  constexpr Duration kLongestKernelTick = 10ms;
  const Duration age = info_of(descriptor_).tcpi_last_data_recv * 1ms;
  return Clock::now() - std::max(age - kLongestKernelTick, Duration());
}

void Caller::state_link(std::string_view mbit, std::string_view round_trip_ms) {
  const auto rate = stated_number(kLinkMbitHeader, mbit, 0.01, 1e6);
  const auto round_trip = stated_number(kLinkRoundTripHeader, round_trip_ms, 0, 60'000);
  stated_bytes_per_s_ = rate ? std::optional(*rate * 125e3) : std::nullopt;
  whole_round_trip_ = round_trip ? std::optional(from_seconds(*round_trip / 1000)) : std::nullopt;
}

void Caller::note_round_trip(Duration round_trip) {
  const Duration last = whole_round_trip_.value_or(round_trip);
  whole_round_trip_ = std::min(round_trip, last + last / 8);
}

void Caller::begin_send(size_t bytes) {
  if (bytes >= kSmallestSampleBytes) {
    lost_before_send_ = api_.stalls.lost();
    let_kernel_hold(api_.stalls.has_lately_stalled() ? kWholeFrame : kUnsentKernelBytes);
  }
  sending_bytes_ = bytes;
  sending_since_ = Clock::now();
  sending_path_ = path();
  written_before_ = api_.sends.written();
  note_busy(time_on_link(bytes));
}

size_t Caller::unacknowledged_bytes() const {
  int bytes = 0;
  ioctl(descriptor_, SIOCOUTQ, &bytes);
  return bytes;
}

void Caller::end_send() {
  const size_t on_the_way = unacknowledged_bytes() + (path().round_trip < kLongestLocalRoundTrip ? kTunnelBytes : 0);
  const Duration took = Clock::now() - sending_since_;
  if (sending_bytes_ >= on_the_way + kSmallestSampleBytes && !api_.stalls.spoils(lost_before_send_, took))
    note_transfer(sending_bytes_ - on_the_way, took, sending_path_);
  let_kernel_hold(kUnsentKernelBytes);
  // A client asks again only once it has its answer.
  note_drained();
}

bool Caller::note_transfer(size_t bytes, Duration took, const TcpPath& path, bool kernel_agrees) {
  const Time now = Clock::now();
  const Duration slow_start = slow_start_time(bytes, path);
  if (std::exchange(sending_bytes_, 0) > 0 && (stated_bytes_per_s_ || meter_.bytes_per_s(now))) {
    const Duration expected = std::max(from_seconds(bytes / bytes_per_s()), slow_start);
    if (kernel_agrees || took <= expected) api_.sends.record(address_, bytes, written_before_, took, expected, now);
  }
  const bool told = took > slow_start;
  is_warm_ = true;
  if (told || to_seconds(took) * bytes_per_s() <= bytes) believe(bytes, took);
  has_timed_link_ |= told;
  has_timed_frame_ |= told;
  return told;
}

void Caller::note_probe(size_t bytes, Duration took) {
  is_warm_ = true;
  if (to_seconds(took) * bytes_per_s() <= bytes) believe(bytes, took);
}

void Caller::presume_slowest() {
  has_timed_frame_ = false;
  believe(kSmallestSampleBytes, from_seconds(kSmallestSampleBytes / kSlowestBytesPerS));
}

void Caller::believe(size_t bytes, Duration took) {
  if (!has_timed_frame_) meter_ = {};  // Those were only lower bounds.
  meter_.record(bytes, took, Clock::now());
  best_bytes_per_s_ = std::max(best_bytes_per_s_, bytes_per_s());
}

double Caller::bytes_per_s() const {
  const std::optional<double> measured = meter_.bytes_per_s(Clock::now());
  if (stated_bytes_per_s_ && !(is_stream_ && measured)) return *stated_bytes_per_s_;
  if (measured) return *measured;
  return is_stream_ ? kSlowestBytesPerS : kBareBytesPerS;
}

bool Caller::forget_if_doubtful() {
  const double rate = bytes_per_s();
  if (rate >= kBareBytesPerS || (has_timed_frame_ && best_bytes_per_s_ < 2 * rate)) return false;
  if (has_timed_frame_) meter_ = {};
  has_timed_link_ = has_timed_frame_ = false;
  best_bytes_per_s_ = 0;
  return true;
}

Duration Caller::time_to_drain() const { return std::max(drained_ - Clock::now(), Duration()); }

Duration Caller::time_to_send(size_t bytes) const { return time_at(bytes_per_s(), bytes); }

double Caller::most_bytes_per_s() const {
  if (!is_stream_ || has_timed_link_) return bytes_per_s();
  const double in_slow_start = path().round_trip > kLongestNearRoundTrip ? kDistantBytesPerS : 0;
  return std::max(bytes_per_s(), has_spoilt_sample_ || api_.stalls.is_starved() ? kDistantBytesPerS : in_slow_start);
}

Duration Caller::least_time_to_send(size_t bytes) const { return time_at(most_bytes_per_s(), bytes); }

Duration Caller::at_best(Duration on_link) const {
  return from_seconds(to_seconds(on_link) * bytes_per_s() / most_bytes_per_s());
}

// Pings may have measured only how fast the client answers them.
Duration Caller::known_time_to_send(size_t bytes) const {
  return path().round_trip + (stated_bytes_per_s_ || has_timed_frame_ ? time_on_link(bytes) : 0s);
}

Duration Caller::time_at(double rate, size_t bytes) const {
  return round_trip() + from_seconds(request_bytes_ / rate) +
         std::max(from_seconds(bytes / rate), slow_start_time(bytes, path()));
}

}  // namespace dlvr
