#include "common/net/tls_connection.h"

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/write.hpp>
#include <spdlog/spdlog.h>

#include "common/net/send_state.h"
#include "common/net/stoppable_calls.h"
#include "common/protocol/net.pb.h"
#include "common/protocol/parsed_size.h"

namespace dlvr {
namespace {

using boost::system::error_code;

// Past this, the peer has stopped reading, and the connection is closed.
constexpr size_t kMaxUnsentBytes = size_t{2} << 30;
constexpr size_t kMaxServedCalls = 4096;
constexpr size_t kMostSwellingBytes = 256 << 20;  // Of one message, when it is parsed.

// A write on an IoThread costs two hops, so a fast one takes several records.
constexpr size_t kMostRecordsPerWrite = 8;
constexpr Duration kPromptWrite = std::chrono::milliseconds(1);
constexpr size_t kMostChunkHeaderBytes = 64;

// So little passes any link at once, and to meter it would take four calls to the system.
constexpr size_t kLeastMeteredBytes = 8 << 10;

constexpr Duration kLookAtUnsent = std::chrono::seconds(1);
constexpr uint32_t kStuckAfterMs = 2000;

// An IoThread reads only so far ahead of the loop.
constexpr size_t kMostBytesAhead = 1 << 20;

// A stranger must not be able to fill the log.
spdlog::level::level_enum level_for(const Identity& peer) {
  return peer.role == Role::anonymous ? spdlog::level::debug : spdlog::level::warn;
}

void parse_body(const Packet& packet, Protobuf& message) {
  require_modest(*message.GetDescriptor(), packet.body.bytes(), kMostSwellingBytes);
  if (packet.header.type != message_type(*message.GetDescriptor()) ||
      !message.ParseFromArray(packet.body.bytes().data(), packet.body.size())) {
    throw Fault(FaultKind::bad_input, "bad_message", "a malformed " + message.GetTypeName() + " arrived");
  }
}

std::unique_ptr<Protobuf> parse_for(const Router::Route& route, bool has_handler, const Packet& packet) {
  if (!has_handler) {
    throw Fault(FaultKind::bad_input, "bad_message",
                "calls and one-way messages mixed up: " + route.prototype->GetTypeName());
  }
  std::unique_ptr<Protobuf> message(route.prototype->New());
  parse_body(packet, *message);
  return message;
}

uint64_t frame_bytes_fed(const Deframer& deframer) {
  return deframer.bytes_fed(Lane::urgent) + deframer.bytes_fed(Lane::frame);
}

uint64_t bulk_bytes_fed(const Deframer& deframer) {
  return deframer.bytes_fed(Lane::bulk) + deframer.bytes_fed(Lane::background);
}

Packet to_packet(const Fault& fault, uint32_t call) {
  wire::CallFault message;
  message.set_kind(static_cast<int>(fault.kind));
  message.set_reason(fault.reason);
  message.set_message(fault.what());
  return Packet::of(PacketKind::fault, call, message, {});
}

Fault to_fault(const Packet& packet) {
  using enum FaultKind;
  wire::CallFault message;
  parse_body(packet, message);
  FaultKind kind = unavailable;
  for (const FaultKind known : {bad_input, unauthenticated, forbidden, not_found, conflict, too_large, over_limit}) {
    if (message.kind() == static_cast<int>(known)) kind = known;
  }
  return {kind, message.reason(), message.message()};
}

}  // namespace

TlsConnection::TlsConnection(std::shared_ptr<TlsStream> stream, Identity peer, std::string peer_host, Shared& shared,
                             bool delayed, IoThread* io_thread)
    : peer_(std::move(peer)),
      peer_host_(std::move(peer_host)),
      shared_(shared),
      delayed_(delayed),
      io_thread_(io_thread),
      stream_(std::move(stream)),
      deframer_({.begin = [this](const PacketHeader& header) { reserve(header); },
                 .end = [this](Lane lane, Packet packet) { take_packet(lane, std::move(packet)); }}) {}

template <class Step>
void TlsConnection::on_io_thread(Step step) {
  if (!io_thread_) return step();
  io_thread_->inbox.post([self = shared_from_this(), step = std::move(step)]() mutable { step(); });
}

template <class Step>
void TlsConnection::on_loop(Step step) {
  if (!io_thread_) return step();
  io_thread_->outbox.post([self = shared_from_this(), step = std::move(step)]() mutable { step(); });
}

template <class Step>
void TlsConnection::after_link(Step step) {
  if (!open_) return;
  if (!delayed_) return step();
  shared_.link.delay([self = shared_from_this(), step = std::move(step)]() mutable {
    if (self->open_) step();
  });
}

bool TlsConnection::is_stuck() const {
  return SendState::of(stream_->lowest_layer().native_handle()).unanswered_ms >= kStuckAfterMs;
}

void TlsConnection::close() {
  if (!std::exchange(open_, false)) return;
  on_io_thread([this] { stream_->lowest_layer().close(); });
  framer_ = {};
  scavenger_.reset();
  reserved_.clear();
  for (const auto& [id, call] : waiting_calls_) call->wake.cancel();
  for (auto& [id, call] : served_calls_) call.request_stop();
  for (auto& observer : std::exchange(close_observers_, {})) on_close(std::move(observer));
}

void TlsConnection::on_close(std::function<void()> observer) {
  if (open_) return close_observers_.push_back(std::move(observer));
  asio::post(shared_.loop, [self = shared_from_this(), observer = std::move(observer)] { observer(); });
}

void TlsConnection::abandon(const Fault& fault) {
  spdlog::log(level_for(peer_), "closing the connection to {} at {}: {}", peer_.name, peer_host_, fault.what());
  close();
}

void TlsConnection::send(const Protobuf& message, Lane lane, Attachment attachment, SendTag tag) {
  try {
    Packet packet = Packet::of(PacketKind::one_way, 0, message, std::move(attachment));
    packet.tag = tag;
    transmit(lane, std::move(packet));
  } catch (const Fault& fault) {
    abandon(fault);
  }
}

void TlsConnection::drop_unsent(SendTag tag) {
  if (tag != 0) framer_.drop_if([tag](const Packet& packet) { return packet.tag == tag; });
}

Async<Attachment> TlsConnection::exchange(const Protobuf& request, Protobuf& reply, Lane lane, Duration timeout,
                                          bool is_transfer, Attachment attachment, std::stop_token stop) {
  const auto self = shared_from_this();
  const uint32_t id = ++last_call_;
  const auto call = std::make_shared<WaitingCall>(asio::steady_timer(shared_.loop));
  const auto is_request = [id](const Packet& packet) {
    return packet.header.kind == PacketKind::call && packet.header.call == id;
  };
  transmit(lane, Packet::of(PacketKind::call, id, request, std::move(attachment)));
  waiting_calls_[id] = call;
  const std::stop_callback wake(stop, [&call] { call->wake.cancel(); });
  for (Time moved = Clock::now(); open_ && !call->answer && !stop.stop_requested() && Clock::now() < moved + timeout;) {
    const bool was_unsent = is_transfer && framer_.holds(lane, is_request);
    call->wake.expires_at(was_unsent ? std::min(moved + timeout, Clock::now() + kLookAtUnsent) : moved + timeout);
    error_code woken;
    co_await call->wake.async_wait(asio::redirect_error(asio::use_awaitable, woken));
    if (is_transfer) moved = std::max(moved, bulk_heard_.load());
    if (was_unsent || (is_transfer && framer_.holds(lane, is_request))) moved = std::max(moved, bulk_sent_);
  }
  waiting_calls_.erase(id);
  if (!call->answer) {
    if (!open_) throw Fault(FaultKind::unavailable, "connection_lost", "the connection to " + peer_.name + " was lost");
    framer_.drop_if(is_request);
    wire::CancelCall cancel;
    cancel.set_call(id);
    if (is_transfer) send(cancel, lane, {}, 0);
    require_not_stopped(stop);
    throw Fault(FaultKind::unavailable, "timeout", peer_.name + " did not answer in time");
  }
  if (call->answer->header.kind == PacketKind::fault) throw to_fault(*call->answer);
  parse_body(*call->answer, reply);
  co_return std::move(call->answer->attachment);
}

void TlsConnection::transmit(Lane lane, Packet packet) {
  after_link([this, lane, packet = std::move(packet)]() mutable {
    framer_.push(lane, std::move(packet));
    if (framer_.unsent_bytes(lane) > (peer_.role == Role::anonymous ? Guest::kMostUnsentBytes : kMaxUnsentBytes)) {
      return abandon(Fault(FaultKind::over_limit, "not_reading", "it does not read what is sent to it"));
    }
    if (pause_ && lane < Lane::background) pause_->cancel();
    if (std::exchange(writing_, true)) return;
    asio::post(shared_.loop, [self = shared_from_this()] { self->write_next(); });
  });
}

void TlsConnection::write_next() {
  pause_.reset();
  if (shared_.uplink && open_) watch_socket();
  const size_t unsent = unsent_bytes(Lane::control) + unsent_frame_bytes() + unsent_bulk_bytes();
  writing_ = unsent > 0;
  if (!writing_) return;
  std::vector<std::byte> bytes(std::min(unsent + kMostChunkHeaderBytes, records_per_write_ * kRecordBytes));
  size_t filled = 0;
  for (size_t more = kRecordBytes; more == kRecordBytes && filled < bytes.size(); filled += more)
    more = fill_record(std::span(bytes).subspan(filled, std::min(kRecordBytes, bytes.size() - filled)));
  if (filled == 0) return write_later();
  bytes.resize(filled);
  unmetered_bytes_ += filled;
  on_io_thread([this, bytes = std::move(bytes)]() mutable { write(std::move(bytes)); });
}

size_t TlsConnection::fill_record(std::span<std::byte> record) {
  const bool has_frames = unsent_frame_bytes() > 0;
  const size_t unsent_bulk = unsent_bulk_bytes(), unsent_background = unsent_bytes(Lane::background);
  const bool only_bulk = !has_frames && unsent_bytes(Lane::control) == 0 && unsent_bulk > 0;
  const Time now = Clock::now();
  const bool only_background = only_bulk && unsent_background == unsent_bulk;
  if (only_background && scavenger_ && !scavenger_->lets_pass(now)) return 0;
  if (only_bulk && !shared_.bulk_gate.lets_pass(now, only_background)) return 0;
  const size_t bytes = framer_.fill(record);
  if (unsent_bulk_bytes() < unsent_bulk) bulk_sent_ = now;
  if (scavenger_) scavenger_->note_sent(unsent_background - unsent_bytes(Lane::background), now);
  if (has_frames) shared_.bulk_gate.note_frame_record(unsent_frame_bytes() > 0, now);
  return bytes;
}

// After a failed write, `writing_` stays set, and the reader closes the connection once it has drained it.
void TlsConnection::write(std::vector<std::byte> bytes) {
  const auto buffer = asio::buffer(bytes);
  const auto written = [this, self = shared_from_this(), began = Clock::now()](size_t size) {
    // Lanes cannot overtake within a write, so writes grow only while the link takes them at once.
    const bool may_grow = io_thread_ && size >= kRecordBytes && Clock::now() < began + kPromptWrite;
    const auto go_on = [this, may_grow] {
      records_per_write_ = may_grow ? std::min(2 * records_per_write_, kMostRecordsPerWrite) : 1;
      write_next();
    };
    if (io_thread_ && size >= kRecordBytes) io_thread_->note_full_record();
    on_loop(go_on);
  };
  asio::async_write(*stream_, buffer, [written, bytes = std::move(bytes)](error_code error, size_t size) {
    if (!error) written(size);
  });
}

void TlsConnection::watch_socket() {
  const bool scavenges = unsent_bytes(Lane::background) >= Scavenger::kFewestBytes;
  if (!scavenges) scavenger_.reset();
  if (unsent_frame_bytes() < kLeastMeteredBytes && !spell_.began && unsent_bulk_bytes() == 0)
    return void(unmetered_bytes_ = 0);
  const SendState state = SendState::of(stream_->lowest_layer().native_handle());
  meter_uplink(state);
  if (scavenges && !scavenger_) scavenger_.emplace(shared_.scavengers, state, Clock::now());
  if (scavenges) scavenger_->observe(state, Clock::now());
}

void TlsConnection::meter_uplink(const SendState& state) {
  const int64_t sent_bytes = std::exchange(unmetered_bytes_, state.unsent_bytes) - state.unsent_bytes;
  const bool held_by_peer = std::exchange(held_by_peer_us_, state.held_by_peer_us) != state.held_by_peer_us;
  shared_.uplink->note(spell_, sent_bytes, unsent_frame_bytes() > 0, held_by_peer, Clock::now());
}

void TlsConnection::write_later() {
  const Time now = Clock::now();
  const bool holds_back = unsent_bytes(Lane::bulk) == 0 && scavenger_ && !scavenger_->lets_pass(now);
  pause_.emplace(shared_.loop, holds_back ? scavenger_->next_look(now) : now + BulkGate::kLookAgain);
  pause_->async_wait([self = shared_from_this()](error_code) { self->write_next(); });
}

void TlsConnection::start_reading() {
  on_io_thread([this] { read_next(); });
}

void TlsConnection::read_with(Reader reader) {
  on_io_thread([this, reader = std::move(reader)] { reader_ = reader; });
}

void TlsConnection::read_next() {
  stream_->async_read_some(asio::buffer(read_buffer_),
                           [this, self = shared_from_this()](error_code error, size_t bytes) {
                             if (error) return on_loop([this] { after_link([this] { close(); }); });
                             last_heard_ = Clock::now();
                             try {
                               const uint64_t bulk_bytes = bulk_bytes_fed(deframer_);
                               const uint64_t frame_bytes = frame_bytes_fed(deframer_);
                               deframer_.feed(std::span(read_buffer_).first(bytes));
                               shared_.frame_bytes_heard += frame_bytes_fed(deframer_) - frame_bytes;
                               if (bulk_bytes_fed(deframer_) > bulk_bytes) note_bulk();
                             } catch (const Fault& fault) {
                               return on_loop([this, fault] { abandon(fault); });
                             }
                             bytes_ahead_ += bytes;
                             if (io_thread_ && bytes >= kRecordBytes) io_thread_->note_full_record();
                             if (io_thread_ && bytes_ahead_ < kMostBytesAhead) return read_next();
                             bytes_ahead_ = 0;
                             const auto go_on = [this] {
                               if (open_) reserved_.when_granted([this] { start_reading(); });
                             };
                             on_loop(go_on);
                           });
}

void TlsConnection::note_bulk() {
  bulk_heard_ = Clock::now();
  const PacketHeader& arriving = deframer_.arriving(Lane::bulk);
  if (arriving.kind != PacketKind::reply) return;
  bulk_reply_ = arriving.call;
  reply_heard_ = Clock::now();
}

// One-way messages are the many and large ones, so they are parsed here.
void TlsConnection::take_packet(Lane lane, Packet packet) {
  const bool is_one_way = packet.header.kind == PacketKind::one_way;
  const Router::Route* route = nullptr;
  std::shared_ptr<Protobuf> message;
  try {
    if (is_one_way) {
      if (io_thread_) io_thread_->note_message();
      route = &shared_.router.find(packet.header.type, peer_.role);
      message = parse_for(*route, route->notify != nullptr, packet);
      packet.body = {};
      if (auto step = reader_ ? reader_(*message) : std::nullopt) {
        if (*step) on_loop([this, step = std::move(*step)]() mutable { after_link(std::move(step)); });
        return;
      }
    }
  } catch (const Fault& fault) {
    log_dropped(fault);
    message = nullptr;
  }
  auto arrive = [this, lane, route, message = std::move(message), packet = std::move(packet)]() mutable {
    if (packet.header.kind != PacketKind::one_way) return dispatch(lane, std::move(packet));
    reserved_.remove(Guest::bytes_held_for(packet.header));
    try {
      if (message) route->notify(shared_from_this(), *message, std::move(packet.attachment));
    } catch (const std::exception& error) {
      log_dropped(error);
    }
  };
  on_loop([this, arrive = std::move(arrive)]() mutable { after_link(std::move(arrive)); });
}

void TlsConnection::log_dropped(const std::exception& error) const {
  spdlog::log(level_for(peer_), "dropped a message from {}: {}", peer_.name, error.what());
}

void TlsConnection::reserve(const PacketHeader& header) {
  if (peer_.role != Role::anonymous) return;
  guest_.admit(header);
  if (open_) reserved_.add(Guest::bytes_held_for(header));
}

void TlsConnection::dispatch(Lane lane, Packet packet) {
  if (packet.header.kind == PacketKind::call) {
    const auto served = served_calls_.emplace(packet.header.call, std::stop_source());
    return spawn(shared_.loop, answer(shared_from_this(), lane, std::move(packet), served));
  }
  reserved_.remove(Guest::bytes_held_for(packet.header));
  if (const auto call = waiting_calls_.find(packet.header.call); call != waiting_calls_.end()) {
    call->second->answer = std::move(packet);
    call->second->wake.cancel();
  }
}

void TlsConnection::cancel_served(uint32_t call) {
  if (const auto served = served_calls_.find(call); served != served_calls_.end()) served->second.request_stop();
}

Async<> TlsConnection::answer(std::shared_ptr<TlsConnection> self, Lane lane, Packet call,
                              ServedCalls::iterator served) {
  const PacketHeader header = call.header;
  Packet reply;
  try {
    if (self->served_calls_.size() > kMaxServedCalls)
      throw Fault(FaultKind::over_limit, "too_many_calls", "too many calls at once");
    const Router::Route& route = self->shared_.router.find(header.type, self->peer_.role);
    lane = std::max(lane, route.reply_lane);
    const auto request = parse_for(route, route.answer != nullptr, call);
    call.body = {};
    Router::Answer result =
        co_await route.answer(self, *request, std::move(call.attachment), served->second.get_token());
    reply = Packet::of(PacketKind::reply, header.call, *result.message, std::move(result.attachment));
    self->guest_.note_success();
  } catch (const Fault& fault) {
    reply = to_packet(fault, header.call);
  } catch (const std::exception& error) {
    spdlog::error("a call from {} failed: {}", self->peer_.name, error.what());
    reply = to_packet(Fault(FaultKind::unavailable, "internal_error", error.what()), header.call);
  }
  self->served_calls_.erase(served);
  self->reserved_.remove(Guest::bytes_held_for(header));
  self->transmit(lane, std::move(reply));
}

}  // namespace dlvr
