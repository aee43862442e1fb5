#include "gateway/api/stream_writer.h"

#include <spdlog/spdlog.h>

#include <charconv>

namespace dlvr {
namespace {

using namespace std::chrono_literals;
namespace websocket = boost::beast::websocket;

constexpr size_t kLeastTimedFrameBytes = 64 << 10;
constexpr Duration kDoubtPeriod = 5s;

// A request's PNG is taken to have a byte for each pixel. If that would take over a quarter of its limit, the link is
// probed again, since a busy client makes a probe err low. If over half, the request waits for that.
constexpr Duration kLongestProbeWait = 70ms, kProbeAgainPeriod = 500ms;
// From further away, no new probe would end within the wait.
constexpr Duration kLongestQuickRoundTrip = 10ms;
constexpr size_t kQuickRoundBytes = 32 << 10;

// A first pong that is so much later than the round trip is from a client that was not reading.
constexpr Duration kNotReading = 300ms;
// A frame that seems slower than this more likely waited for a client that was busy, so the link is probed again.
constexpr double kLeastLikelyBytesPerS = 0.8 * kSlowestBytesPerS;
// On a link that seems slower than this, a request may be refused. So many probes may try to show that it is not.
constexpr double kDoubtfulBytesPerS = 3 * kSlowestBytesPerS;
constexpr int kMostRepeats = 3;
constexpr size_t kMostTransfers = 8;
constexpr uint64_t kFirstPing = 2;

constexpr uint8_t kBinary = 0x82, kPing = 0x89;

// Of a whole message from a server, as in RFC 6455.
std::string frame_header(uint8_t kind, uint64_t bytes) {
  const int length_bytes = bytes < 126 ? 0 : bytes <= 0xFFFF ? 2 : 8;
  std::string header{static_cast<char>(kind), static_cast<char>(length_bytes == 0   ? bytes
                                                                : length_bytes == 2 ? 126
                                                                                    : 127)};
  for (int n = length_bytes - 1; n >= 0; --n) header += static_cast<char>(bytes >> 8 * n);
  return header;
}

std::string_view pings(size_t bytes) {
  constexpr size_t kFrameBytes = 127;
  static const std::string all = [] {
    std::string frames;
    while (frames.size() < PingProbe::kMostRoundBytes)
      frames.append(frame_header(kPing, kFrameBytes - 2)).append(kFrameBytes - 2, ' ');
    return frames;
  }();
  return std::string_view(all).substr(0, bytes - bytes % kFrameBytes);
}

}  // namespace

StreamWriter::StreamWriter(Caller& caller, WebSocket& socket, std::function<void()> on_probe_wanted)
    : caller_(caller), socket_(socket), on_probe_wanted_(std::move(on_probe_wanted)) {
  caller_.presume_narrow();
  socket_.control_callback([this](websocket::frame_type kind, boost::beast::string_view payload) {
    if (kind == websocket::frame_type::pong) take_pong(payload);
  });
}

Async<> StreamWriter::write_timed(std::string frames, size_t bytes, bool is_probe) {
  if (transfers_.size() == kMostTransfers) transfers_.pop_front();
  pings_ += 2;
  has_frame_after_pings_ = false;
  const Time began = Clock::now();
  const Duration queue = caller_.time_to_drain();
  transfers_.push_back(
      {pings_, bytes, is_probe, queue > 0s, began, began + queue, caller_.path(), caller_.stalls().lost()});
  is_probe ? caller_.note_busy(probe_->next_time()) : caller_.begin_send(bytes);
  const std::string first = std::to_string(pings_);
  frames.insert(0, frame_header(kPing, first.size()) + first + (is_probe ? "" : frame_header(kBinary, bytes)));
  socket_.next_layer().pad_next_write(std::move(frames));
  const websocket::ping_data last(std::to_string(pings_ + 1));
  co_await socket_.async_ping(last, asio::use_awaitable);
  if (!transfers_.empty()) transfers_.back().written = Clock::now();
}

Async<> StreamWriter::send(std::string bytes, bool binary) {
  const size_t size = bytes.size();
  if (binary && size >= kLeastTimedFrameBytes) co_return co_await write_timed(std::move(bytes), size, false);
  has_frame_after_pings_ |= binary;
  caller_.begin_send(size);
  socket_.binary(binary);
  co_await socket_.async_write(asio::buffer(bytes), asio::use_awaitable);
}

void StreamWriter::note_request() {
  for (Transfer& transfer : transfers_) transfer.is_behind_request = true;
}

Async<> StreamWriter::probe() {
  const size_t bytes = probe_->next_bytes();
  return write_timed(std::string(pings(bytes)), bytes, true);
}

void StreamWriter::doubt() {
  const Time now = Clock::now();
  if (now < doubted_ + kDoubtPeriod || probe_) return;
  doubted_ = now;
  if (caller_.forget_if_doubtful()) probe_.emplace();
}

bool StreamWriter::owes_probe() const {
  return !probe_ && repeats_ < kMostRepeats && !caller_.has_timed_frame() &&
         caller_.time_on_link(static_cast<size_t>(kDoubtfulBytesPerS)) > 1s;
}

void StreamWriter::probe_again() {
  ++repeats_;
  probe_.emplace();
}

Async<> StreamWriter::await_probe(const FrameRequest& request, Time arrived) {
  const size_t bytes = static_cast<size_t>(request.view.width) * request.view.height;
  const auto needs_over = [&](Duration time) {
    return !caller_.has_timed_frame() && caller_.least_time_to_send(bytes) > caller_.round_trip() + time;
  };
  const Duration limit = request.limit_ms * 1ms;
  while (!caller_.stalls().is_starved() && needs_over(limit / 4) && Clock::now() < arrived + kLongestProbeWait) {
    if (!probe_) {
      if (caller_.round_trip() > kLongestQuickRoundTrip || arrived < probed_again_ + kProbeAgainPeriod) break;
      probed_again_ = arrived;
      probe_.emplace(kQuickRoundBytes);
      on_probe_wanted_();
    }
    if (!needs_over((limit + kGraceMs * 1ms / 2) / 2)) break;
    co_await sleep_for(2ms);
  }
}

void StreamWriter::take_pong(std::string_view payload) {
  uint64_t number = 0;
  std::from_chars(payload.data(), payload.data() + payload.size(), number);
  // A client may answer only the last of several pings.
  while (!transfers_.empty() && transfers_.front().number + 1 < number) transfers_.pop_front();
  if (transfers_.empty() || number < transfers_.front().number) return;
  const Time now = Clock::now();
  Transfer& transfer = transfers_.front();
  if (number == transfer.number) {
    transfer.first_pong = now;
    return;
  }
  if (transfer.is_probe) {
    finish_round(transfer, now);
  } else {
    finish_frame(transfer, now);
  }
  transfers_.pop_front();
  if (transfers_.empty() && !has_frame_after_pings_) caller_.note_drained();
  on_probe_wanted_();
}

// A forecast that errs late must not pass for a shorter round trip.
bool StreamWriter::left_early(const Transfer& transfer, Time first_pong) const {
  return transfer.is_queued && first_pong - transfer.sent < caller_.round_trip();
}

bool StreamWriter::is_spoilt(const Transfer& transfer, Time now) {
  if (!caller_.stalls().spoils(transfer.lost_before, now - transfer.begun)) return false;
  caller_.note_spoilt_sample();
  return true;
}

void StreamWriter::finish_frame(const Transfer& transfer, Time now) {
  // Both pongs may have lain unread, so it shows only that the link carries at least so much.
  if (is_spoilt(transfer, now)) return caller_.note_probe(transfer.bytes - kBurstBytes, now - transfer.begun);
  if (transfer.is_queued && !transfer.first_pong) return;
  const Time first_pong = transfer.first_pong.value_or(transfer.sent);
  const Duration round_trip = first_pong - transfer.sent, took = now - first_pong;
  if (round_trip > caller_.round_trip() + kNotReading) return;
  if (round_trip > 0s && !left_early(transfer, first_pong)) caller_.note_round_trip(round_trip);
  const size_t bytes = transfer.bytes - kBurstBytes;
  // The kernel sees a narrow link unless a tunnel comes first. Only the pong sees a client that has stopped reading.
  const bool kernel_agrees = transfer.written.value_or(now) - transfer.begun > took / 2;
  if (transfer.is_behind_request && !kernel_agrees) return caller_.note_probe(bytes, took);
  if (!kernel_agrees && bytes < kLeastLikelyBytesPerS * to_seconds(took)) {
    caller_.presume_slowest();
    if (!probe_) probe_.emplace();
    return;
  }
  const bool told = caller_.note_transfer(bytes, took, transfer.path, kernel_agrees);
  spdlog::debug("a stream took {} bytes in {:.0f} ms, after a round trip of {:.0f}{}", bytes, 1000 * to_seconds(took),
                1000 * to_seconds(round_trip), told ? "" : ", in slow start");
  if (told) probe_.reset();
}

void StreamWriter::finish_round(const Transfer& transfer, Time now) {
  const Time first_pong = transfer.first_pong.value_or(now);
  const Duration round_trip = first_pong - transfer.sent;
  const bool may_have_waited = transfer.number == kFirstPing || transfer.is_behind_request;
  if (!probe_ || (may_have_waited && round_trip > caller_.round_trip() + kNotReading)) return;
  is_probe_spoilt_ |= is_spoilt(transfer, now);
  const bool is_early = left_early(transfer, first_pong);
  if (!is_early) caller_.note_round_trip(round_trip);
  const Time sent = is_early ? first_pong - caller_.round_trip() : transfer.sent;
  const auto sample = probe_->record({transfer.bytes, transfer.path, sent, first_pong, now});
  if (sample) caller_.note_probe(sample->bytes, sample->took);
  spdlog::debug("a stream took {} bytes of pings in {:.0f} ms{}, and would take a megabyte in {:.0f}", transfer.bytes,
                1000 * to_seconds(now - sent), probe_->is_in_slow_start() ? " of slow start" : "",
                1000 * to_seconds(caller_.time_to_send(1'000'000)));
  // Its pongs would take the time that frames need, and show nothing.
  if (!probe_->is_over() && !(is_probe_spoilt_ && caller_.stalls().is_starved())) return;
  if (!std::exchange(is_probe_spoilt_, false) && !probe_->is_in_slow_start()) caller_.note_timed();
  probe_.reset();
}

}  // namespace dlvr
