#include "net/tls_connection.h"

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/write.hpp>
#include <spdlog/spdlog.h>

#include "protocol/net.pb.h"

namespace dlvr {
namespace {

using boost::system::error_code;

// Past this, the peer has stopped reading, and the connection is closed.
constexpr size_t kMaxUnsentBytes = size_t{2} << 30;
constexpr size_t kMaxServedCalls = 4096;

void parse_body(const Packet& packet, Protobuf& message) {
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
                             bool delayed)
    : stream_(std::move(stream)),
      peer_(std::move(peer)),
      peer_host_(std::move(peer_host)),
      shared_(shared),
      delayed_(delayed),
      deframer_({.begin = [this](const PacketHeader& header) { reserve(header); },
                 .end =
                     [this](Lane lane, Packet packet) {
                       after_link(
                           [this, lane, packet = std::move(packet)]() mutable { dispatch(lane, std::move(packet)); });
                     }}) {}

template <class Step>
void TlsConnection::after_link(Step step) {
  if (!open_) return;
  if (!delayed_) return step();
  shared_.link.delay([self = shared_from_this(), step = std::move(step)]() mutable {
    if (self->open_) step();
  });
}

void TlsConnection::close() {
  if (!std::exchange(open_, false)) return;
  stream_->lowest_layer().close();
  framer_ = {};
  reserved_.clear();
  for (const auto& [id, call] : waiting_calls_) call->wake.cancel();
  for (auto& observer : std::exchange(close_observers_, {})) on_close(std::move(observer));
}

void TlsConnection::on_close(std::function<void()> observer) {
  if (open_) return close_observers_.push_back(std::move(observer));
  asio::post(stream_->get_executor(), [self = shared_from_this(), observer = std::move(observer)] { observer(); });
}

void TlsConnection::abandon(const Fault& fault) {
  spdlog::warn("closing the connection to {} at {}: {}", peer_.name, peer_host_, fault.what());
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
                                          Attachment attachment) {
  const auto self = shared_from_this();
  const uint32_t id = ++last_call_;
  const auto call = std::make_shared<WaitingCall>(asio::steady_timer(stream_->get_executor(), timeout));
  transmit(lane, Packet::of(PacketKind::call, id, request, std::move(attachment)));
  if (open_) {
    waiting_calls_[id] = call;
    error_code woken;
    co_await call->wake.async_wait(asio::redirect_error(asio::use_awaitable, woken));
    waiting_calls_.erase(id);
  }
  if (!call->answer) {
    if (!open_) throw Fault(FaultKind::unavailable, "connection_lost", "the connection to " + peer_.name + " was lost");
    framer_.drop_if(
        [id](const Packet& packet) { return packet.header.kind == PacketKind::call && packet.header.call == id; });
    throw Fault(FaultKind::unavailable, "timeout", peer_.name + " did not answer in time");
  }
  if (call->answer->header.kind == PacketKind::fault) throw to_fault(*call->answer);
  parse_body(*call->answer, reply);
  co_return std::move(call->answer->attachment);
}

void TlsConnection::transmit(Lane lane, Packet packet) {
  after_link([this, lane, packet = std::move(packet)]() mutable {
    framer_.push(lane, std::move(packet));
    if (framer_.unsent_bytes(lane) > (peer_.role == Role::anonymous ? kMaxMessageBytes : kMaxUnsentBytes)) {
      return abandon(Fault(FaultKind::over_limit, "not_reading", "it does not read what is sent to it"));
    }
    if (std::exchange(writing_, true)) return;
    asio::post(stream_->get_executor(), [self = shared_from_this()] { self->write_next(); });
  });
}

void TlsConnection::write_next() {
  const bool has_frames = unsent_bytes(Lane::frame) > 0;
  const bool only_bulk = !has_frames && unsent_bytes(Lane::control) == 0 && unsent_bytes(Lane::bulk) > 0;
  if (only_bulk && !shared_.bulk_gate.lets_pass(Clock::now())) return write_later();
  const size_t bytes = framer_.fill(write_buffer_);
  if (has_frames) shared_.bulk_gate.note_frame_record(unsent_bytes(Lane::frame) > 0, Clock::now());
  writing_ = bytes > 0;
  if (!writing_) return;
  // After a failed write, `writing_` stays set, and the reader closes the connection once it has drained it.
  asio::async_write(*stream_, asio::buffer(write_buffer_.data(), bytes),
                    [self = shared_from_this()](error_code error, size_t /*written*/) {
                      if (!error) self->write_next();
                    });
}

void TlsConnection::write_later() {
  const auto timer = std::make_shared<asio::steady_timer>(stream_->get_executor(), BulkGate::kLookAgain);
  timer->async_wait([timer, self = shared_from_this()](error_code) { self->write_next(); });
}

void TlsConnection::start_reading() {
  stream_->async_read_some(asio::buffer(read_buffer_),
                           [this, self = shared_from_this()](error_code error, size_t bytes) {
                             if (error) return after_link([this] { close(); });
                             last_heard_ = Clock::now();
                             try {
                               deframer_.feed(std::span(read_buffer_).first(bytes));
                             } catch (const Fault& fault) {
                               abandon(fault);
                             }
                             if (open_) reserved_.when_granted([this] { start_reading(); });
                           });
}

void TlsConnection::reserve(const PacketHeader& header) {
  if (peer_.role == Role::anonymous && open_) reserved_.add(header.payload_bytes());
}

void TlsConnection::dispatch(Lane lane, Packet packet) {
  if (packet.header.kind == PacketKind::call) {
    return spawn(stream_->get_executor(), answer(shared_from_this(), lane, std::move(packet)));
  }
  reserved_.remove(packet.header.payload_bytes());
  if (packet.header.kind == PacketKind::one_way) return notify(std::move(packet));
  if (const auto call = waiting_calls_.find(packet.header.call); call != waiting_calls_.end()) {
    call->second->answer = std::move(packet);
    call->second->wake.cancel();
  }
}

void TlsConnection::notify(Packet packet) {
  try {
    const Router::Route& route = shared_.router.find(packet.header.type, peer_.role);
    const auto message = parse_for(route, route.notify != nullptr, packet);
    route.notify(shared_from_this(), *message, std::move(packet.attachment));
  } catch (const std::exception& error) {
    // A stranger must not be able to fill the log.
    spdlog::log(peer_.role == Role::anonymous ? spdlog::level::debug : spdlog::level::warn,
                "dropped a message from {}: {}", peer_.name, error.what());
  }
}

Async<> TlsConnection::answer(std::shared_ptr<TlsConnection> self, Lane lane, Packet call) {
  const PacketHeader header = call.header;
  Packet reply;
  try {
    if (++self->served_calls_ > kMaxServedCalls)
      throw Fault(FaultKind::over_limit, "too_many_calls", "too many calls at once");
    const Router::Route& route = self->shared_.router.find(header.type, self->peer_.role);
    const auto request = parse_for(route, route.answer != nullptr, call);
    call.body = {};
    Router::Answer result = co_await route.answer(self, *request, std::move(call.attachment));
    reply = Packet::of(PacketKind::reply, header.call, *result.message, std::move(result.attachment));
  } catch (const Fault& fault) {
    reply = to_packet(fault, header.call);
  } catch (const std::exception& error) {
    spdlog::error("a call from {} failed: {}", self->peer_.name, error.what());
    reply = to_packet(Fault(FaultKind::unavailable, "internal_error", error.what()), header.call);
  }
  --self->served_calls_;
  self->reserved_.remove(header.payload_bytes());
  self->transmit(lane, std::move(reply));
}

}  // namespace dlvr
