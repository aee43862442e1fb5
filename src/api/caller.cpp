#include "api/caller.h"

#include <netinet/tcp.h>
#include <poll.h>

#include "net/tcp.h"

namespace dlvr {
namespace {

// Keeps the kernel from taking a whole frame at once. So a write lasts as long as the sending does, and what has not
// left yet can still make way for a newer frame.
constexpr int kUnsentKernelBytes = 32 << 10;

// What 1% of lost packets add to all but the unluckiest frames.
constexpr int kRoundTripsToMend = 3;

// Taken for a connection with no recent sends to judge by. The kernel's figure leaves out the client's own window,
// which starts small, and that CUBIC starts again from this after a pause.
constexpr size_t kFirstWindowBytes = 14'600;

TcpPath path_of(asio::ip::tcp::socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return {std::chrono::microseconds(info.tcpi_rtt),
          std::max<size_t>(1, size_t{info.tcpi_snd_cwnd} * info.tcpi_snd_mss)};
}

}  // namespace

Caller::Caller(ApiContext& api, asio::ip::tcp::socket accepted, asio::ssl::context* tls)
    : api_(api),
      stream_(ShapedSocket<>(std::move(accepted), api.node.link()), tls),
      watchdog_(api.node.loop()),
      gateway_share_(api.connections) {
  if (api.connections > kMaxConnections + kMaxRefusedConnections) {
    throw boost::system::system_error(asio::error::no_descriptors);
  }
  user_share_ = api.quotas.open_stranger(socket().remote_endpoint().address().to_string());
  socket().set_option(asio::ip::tcp::no_delay(true));
  prefer_bbr(socket());
  setsockopt(socket().native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kUnsentKernelBytes, sizeof(int));
}

void Caller::close() { socket().close(); }

void Caller::close_after(Duration timeout) {
  watchdog_.expires_after(timeout);
  watchdog_.async_wait([weak = weak_from_this()](boost::system::error_code error) {
    const auto self = weak.lock();
    if (!error && self && self->watchdog_.expiry() <= Clock::now()) self->close();
  });
}

bool Caller::has_hung_up() {
  pollfd watched{socket().native_handle(), POLLRDHUP, 0};
  return poll(&watched, 1, 0) > 0;
}

void Caller::belongs_to(const std::string& user) {
  if (user_ == user) return;
  user_share_ = api_.quotas.open_connection(user);
  user_ = user;
}

void Caller::begin_send(size_t bytes) {
  sending_bytes_ = bytes;
  sending_since_ = Clock::now();
}

void Caller::end_send() {
  const Time now = Clock::now();
  for (SendMeter* meter : {&sends_, &api_.sends}) meter->record(sending_bytes_, now - sending_since_, now);
  sending_bytes_ = 0;
}

// Other clients can only raise the guess for a new one. If slow ones lowered it, new clients would be refused, and no
// further sample would put that right.
double Caller::bytes_per_s() {
  const double guess = std::max(api_.sends.usual_bytes_per_s().value_or(0), presumed_bytes_per_s(path_of(socket())));
  return sends_.cautious_bytes_per_s(Clock::now()).value_or(guess);
}

Duration Caller::time_to_drain() {
  if (sending_bytes_ == 0) return {};
  const Time drained = sending_since_ + from_seconds(static_cast<double>(sending_bytes_) / bytes_per_s());
  return std::max(drained - Clock::now(), Duration());
}

Duration Caller::time_to_send(size_t bytes) {
  TcpPath path = path_of(socket());
  if (!sends_.cautious_bytes_per_s(Clock::now())) path.window_bytes = kFirstWindowBytes;
  return time_to_drain() + delivery_time(bytes, bytes_per_s(), path);
}

Duration Caller::time_to_mend() { return kRoundTripsToMend * path_of(socket()).round_trip; }

}  // namespace dlvr
