#include "gateway/api/stream_session.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket.hpp>
#include <fmt/core.h>

#include <map>

#include "common/base/check.h"
#include "common/net/tcp.h"
#include "common/protocol/frame_json.h"
#include "gateway/access/lease.h"
#include "gateway/api/outbox.h"
#include "gateway/api/stream_request.h"
#include "gateway/api/stream_writer.h"

namespace dlvr {
namespace {

namespace http = boost::beast::http;
namespace websocket = boost::beast::websocket;

// With this many requests unanswered or answers unsent, reading waits.
constexpr size_t kMaxBacklog = 256;
constexpr std::chrono::milliseconds kBacklogCheckPeriod(10);
constexpr std::chrono::milliseconds kRevocationCheckPeriod(100);

// Beast refuses a bad handshake in plain text.
void refuse_in_json(websocket::response_type& response) {
  const Fault fault(FaultKind::bad_input, "bad_handshake", response.body());
  response.result(http::status::bad_request);
  response.set(http::field::content_type, "application/json");
  response.body() = dump(refusal_json(fault));
  response.keep_alive(false);
  response.prepare_payload();
}

class StreamSession final : public FrameSink, public std::enable_shared_from_this<StreamSession> {
 public:
  StreamSession(ApiContext& api, std::shared_ptr<Caller> caller, Permit permit)
      : api_(api),
        caller_(std::move(caller)),
        socket_(std::shared_ptr<Caller::Stream>(caller_, &caller_->stream())),
        permit_(std::move(permit)) {}

  Async<> accept(const http::request<http::empty_body>& upgrade, const std::string& subprotocol) {
    socket_.set_option(websocket::stream_base::timeout{kStallTimeout, kIdleTimeout, true});
    socket_.set_option(websocket::stream_base::decorator([subprotocol](websocket::response_type& response) {
      response.set(http::field::server, "dlvr");
      if (response.result() != http::status::switching_protocols) return refuse_in_json(response);
      if (!subprotocol.empty()) response.set(http::field::sec_websocket_protocol, subprotocol);
    }));
    socket_.auto_fragment(false);
    socket_.read_message_max(kMaxBodyBytes);
    co_await socket_.async_accept(upgrade, asio::use_awaitable);
    flush();
  }

  Async<> read_requests() {
    while (true) {
      while (!closed_ && resolving_ + outbox_.size() >= kMaxBacklog) co_await sleep_for(kBacklogCheckPeriod);
      boost::beast::flat_buffer buffer;  // A string would be zeroed to the message's end before every read.
      co_await socket_.async_read_some(buffer, 0, asio::use_awaitable);
      const Time began = caller_->last_received();
      if (!socket_.is_message_done()) co_await socket_.async_read(buffer, asio::use_awaitable);
      if (api_.node.is_leaving()) co_return close();  // The client has all its time left for another gateway.
      const Time now = Clock::now();
      writer_.note_request();
      api_.stalls.watch();
      // Its time on the client's link is counted apart. On the gateway's link it may have taken far longer.
      const Time received = std::min(caller_->last_received(), began + caller_->time_on_link(buffer.size()));
      Quotas::Charge charge = api_.quotas.count_call(permit_.token_hash(), buffer.size(), now);
      if (buffer.size() > kMaxRequestBytes) {
        charge.refusal = Fault(FaultKind::too_large, "too_large",
                               fmt::format("a request may have up to {} bytes", kMaxRequestBytes));
      }
      start_task(handle(std::move(buffer), std::move(charge.refusal), received, now));
      if (charge.read_on_at > now) co_await sleep_for(charge.read_on_at - now);
    }
  }

  // Never called from within the FrameStream, which it destroys.
  void close() {
    closed_ = true;
    frames_.reset();
    under_way_.clear();
    caller_->close();
  }

  void frame(std::optional<int64_t> seq, bool final, std::string png) override {
    if (permit_.is_revoked()) return;  // watch_permit() ends the request.
    if (final) end(*seq);
    try {
      waiting_picture_ = api_.quotas.hold_unread(permit_.token_hash(), png.size());
      api_.blocks.make_way_for_picture(png.size());
      outbox_.add_frame(*seq, final, std::move(png));
    } catch (const Fault& fault) {
      if (final) outbox_.add_refusal(seq, refusal_json(fault));
    }
    flush();
  }
  void refused(std::optional<int64_t> seq, int retry_limit_ms) override {
    end(*seq);
    outbox_.add_refusal(seq, refusal_json(NoTime(retry_limit_ms)));
    writer_.doubt();
    flush();
  }
  void refused_from_memory(std::optional<int64_t> seq) override {
    end(*seq);
    refuse(seq, places_from_memory());
  }
  void superseded(int64_t seq) override {
    end(seq);
    outbox_.add_superseded(seq);
    flush();
  }
  Duration time_to_send(size_t bytes) const override { return caller_->time_to_send(bytes); }
  Duration least_time_to_send(size_t bytes) const override { return caller_->least_time_to_send(bytes); }
  Duration known_time_to_send(size_t bytes) const override { return caller_->known_time_to_send(bytes); }
  Duration time_to_ask() const override { return caller_->time_to_ask(); }
  Duration time_to_drain() const override { return caller_->time_to_drain() + caller_->time_on_link(outbox_.bytes()); }
  Duration least_time_to_drain() const override { return caller_->at_best(time_to_drain()); }
  double shared_bytes_per_s() const override { return caller_->shared_bytes_per_s(); }

 private:
  // Each request that has started ends once.
  void end(int64_t seq) {
    const size_t ended = under_way_.erase(seq);
    DLVR_CHECK(ended == 1);
  }

  // Keeps the session alive meanwhile.
  void start_task(Async<> task) {
    spawn(api_.node.loop(), hang_up_on_bug(std::move(task), [self = shared_from_this()] { self->close(); }));
  }

  // Requests are parsed in order, and then resolved side by side, so one that waits for the catalog delays no other. If
  // a newer one starts first, the older is superseded, which keeps frames in order.
  Async<> handle(boost::beast::flat_buffer bytes, std::optional<Fault> refusal, Time received, Time read) {
    const Tally resolving(resolving_), owed(api_.answers_owed);
    caller_->note_request(bytes.size());
    const std::string sharer = sharer_of(permit_, caller_.get());
    const auto parse = [&] {
      const boost::beast::flat_buffer owned = std::move(bytes);
      const std::string_view text(static_cast<const char*>(owned.data().data()), owned.size());
      return refusal ? StreamRequest::refused(text, *refusal) : StreamRequest::parse(text);
    };
    StreamRequest message = co_await api_.threads.run(sharer, parse);
    try {
      const int limit_ms = message.request ? message.request->limit_ms : kDefaultLimitMs;
      const Time arrived = arrival_of(limit_ms, received, read);
      if (message.seq) co_await admit(*message.seq, !refusal, read, last_wait(arrived, limit_ms));
      if (message.fault) throw Fault(*message.fault);
      const FrameArrival arrival{arrived, api_.frames.link_bytes_per_s()};
      ResolvedRequest resolved = co_await api_.resolver.resolve(sharer, std::move(*message.request), arrival);
      co_await writer_.await_probe(resolved.request, arrived);
      start(std::move(resolved), *message.seq, arrived);
    } catch (const Fault& fault) {
      refuse(message.seq, fault);
    }
  }

  Async<> admit(int64_t seq, bool counts_as_frame, Time arrived, Time due) {
    if (seq <= last_seq_) {
      throw Fault(FaultKind::bad_input, "bad_seq", fmt::format("seq must rise above {}", *last_seq_));
    }
    last_seq_ = seq;
    co_await api_.data.confirm(permit_, due);
    if (counts_as_frame) api_.quotas.count_frame(permit_.token_hash(), arrived);
  }

  void start(ResolvedRequest resolved, int64_t seq, Time arrived) {
    if (closed_) return;
    if (seq < started_seq_) {
      outbox_.add_superseded(seq);
      return flush();
    }
    started_seq_ = seq;
    if (!frames_) frames_ = api_.frames.open(permit_.user().name, *this);
    under_way_[seq] = {api_.blocks.make_way(), Tally(api_.answers_owed)};
    if (!std::exchange(watching_, true)) start_task(watch_permit());
    frames_->request(std::move(resolved.request), std::move(resolved.timestep), seq, arrived);
  }

  // Ends the requests that are being drawn when their token is revoked.
  Async<> watch_permit() {
    while (!closed_ && !under_way_.empty() && !permit_.is_revoked()) co_await sleep_for(kRevocationCheckPeriod);
    watching_ = false;
    if (under_way_.empty()) co_return;
    frames_.reset();
    for (const auto& [seq, way] : std::exchange(under_way_, {}))
      outbox_.add_refusal(seq, refusal_json(Permit::revoked()));
    flush();
  }

  void probe_if_wanted() {
    flush();
    if (writer_.owes_probe() && !std::exchange(awaits_quiet_, true)) start_task(probe_when_quiet());
  }

  // A stream mostly rests for a while before its first request, and that should not be refused for one bad moment.
  Async<> probe_when_quiet() {
    constexpr Duration kPause = std::chrono::milliseconds(500), kLookAgain = std::chrono::milliseconds(50);
    co_await sleep_for(kPause);
    while (!closed_ && writer_.owes_probe() && (api_.frames.is_link_busy() || api_.stalls.is_starved()))
      co_await sleep_for(kLookAgain);
    awaits_quiet_ = false;
    if (writer_.owes_probe()) writer_.probe_again();
    flush();
  }

  void flush() {
    if (!closed_ && !std::exchange(writing_, true)) start_task(write_all(Tally(api_.answers_owed)));
  }

  Async<> write_all(Tally /*owed*/) {
    try {
      while (outbox_.size() > 0 || writer_.wants_probe()) {
        std::optional<Outbox::Message> message = outbox_.take();
        if (!message) {
          co_await writer_.probe();
        } else if (message->kind == Outbox::Kind::notice) {
          co_await writer_.send(std::move(message->bytes), false);
        } else {
          co_await send_picture(std::move(*message));
        }
      }
      writing_ = false;
    } catch (const boost::system::system_error&) {
      close();
    }
  }

  Async<> send_picture(Outbox::Message picture) {
    const Tally unread = std::move(waiting_picture_);
    try {
      co_await api_.data.confirm(permit_);
    } catch (const Fault& fault) {
      if (picture.kind == Outbox::Kind::final) refuse(picture.seq, fault);
      co_return;
    }
    const auto is_leaving = std::make_shared<bool>();
    start_task(watch_picture(is_leaving));
    co_await writer_.send(std::move(picture.bytes), true);
  }

  // No notice can follow half a picture, so a slow one ends with its stream.
  Async<> watch_picture(std::weak_ptr<bool> is_leaving) {
    try {
      while (true) {
        co_await sleep_for(kRevocationCheckPeriod);
        if (is_leaving.expired()) co_return;
        co_await api_.data.confirm(permit_);
      }
    } catch (const Fault&) {
      if (!is_leaving.expired()) close();
    }
  }

  void refuse(std::optional<int64_t> seq, const Fault& fault) {
    if (fault.reason == kCutOff || fault.reason == Etcd::kRestored) return close();
    outbox_.add_refusal(seq, refusal_json(fault));
    flush();
  }

  ApiContext& api_;
  std::shared_ptr<Caller> caller_;
  WebSocket socket_;
  StreamWriter writer_{*caller_, socket_, [this] { probe_if_wanted(); }};
  Permit permit_;
  Outbox outbox_;
  Tally waiting_picture_;
  std::optional<int64_t> last_seq_, started_seq_;
  size_t resolving_ = 0;
  std::map<int64_t, std::pair<Tally, Tally>> under_way_;  // Started, and not ended.
  bool writing_ = false, closed_ = false, watching_ = false, awaits_quiet_ = false;
  std::unique_ptr<FrameStream> frames_;
};

}  // namespace

Async<> serve_stream(ApiContext& api, std::shared_ptr<Caller> caller, http::request_header<> upgrade, Permit permit,
                     std::string subprotocol) {
  const Tally counted(api.streams);
  const http::request<http::empty_body> request(std::move(upgrade));
  const auto session = std::make_shared<StreamSession>(api, std::move(caller), std::move(permit));
  try {
    co_await session->accept(request, subprotocol);
    co_await session->read_requests();
  } catch (const std::exception&) {
    session->close();
    throw;
  }
}

}  // namespace dlvr
