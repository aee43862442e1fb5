#include "api/stream_session.h"

#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket.hpp>
#include <fmt/core.h>

#include "api/outbox.h"
#include "protocol/frame_json.h"

namespace dlvr {
namespace {

namespace http = boost::beast::http;
namespace websocket = boost::beast::websocket;

// With this many requests unanswered or answers unsent, reading waits.
constexpr size_t kMaxBacklog = 256;
constexpr std::chrono::milliseconds kBacklogCheckPeriod(10);

class StreamSession final : public FrameSink, public std::enable_shared_from_this<StreamSession> {
 public:
  StreamSession(ApiContext& api, std::shared_ptr<Caller> caller, std::string token)
      : api_(api), caller_(std::move(caller)), socket_(caller_->stream()), token_(std::move(token)) {}

  Async<> accept(const http::request<http::empty_body>& upgrade, const std::string& subprotocol) {
    socket_.set_option(websocket::stream_base::timeout{kStallTimeout, kIdleTimeout, true});
    socket_.set_option(websocket::stream_base::decorator([subprotocol](websocket::response_type& response) {
      response.set(http::field::server, "dlvr");
      if (!subprotocol.empty()) response.set(http::field::sec_websocket_protocol, subprotocol);
    }));
    socket_.auto_fragment(false);
    socket_.read_message_max(kMaxBodyBytes);
    co_await socket_.async_accept(upgrade, asio::use_awaitable);
  }

  Async<> read_requests() {
    while (true) {
      while (!closed_ && resolving_ + outbox_.size() >= kMaxBacklog) co_await sleep_for(kBacklogCheckPeriod);
      boost::beast::flat_buffer buffer;  // A string would be zeroed to the message's end before every read.
      co_await socket_.async_read(buffer, asio::use_awaitable);
      spawn(api_.node.loop(), handle(shared_from_this(), boost::beast::buffers_to_string(buffer.data()), Clock::now()));
    }
  }

  // Never called from within the FrameStream, which it destroys.
  void close() {
    closed_ = true;
    frames_.reset();
    caller_->close();
  }

  void frame(std::optional<int64_t> seq, bool final, std::string png) override {
    outbox_.add_frame(*seq, final, std::move(png));
    flush();
  }
  void refused(std::optional<int64_t> seq, int retry_limit_ms) override {
    outbox_.add_refusal(seq, refusal_json(NoTime(retry_limit_ms)));
    flush();
  }
  void superseded(int64_t seq) override {
    outbox_.add_superseded(seq);
    flush();
  }
  Duration time_to_send(size_t bytes) const override { return caller_->time_to_send(bytes); }
  Duration time_to_drain() const override { return caller_->time_to_drain(); }
  Duration time_to_mend() const override { return caller_->time_to_mend(); }

 private:
  // Requests are resolved side by side, so one that waits for the catalog delays no other. If a newer one starts
  // first, the older is superseded, which keeps frames in order.
  Async<> handle([[maybe_unused]] std::shared_ptr<StreamSession> keep_alive, std::string text, Time arrived) {
    const Tally resolving(resolving_);
    std::optional<int64_t> seq;
    try {
      Json request = parse_json(text, "the request");
      seq = JsonField(request)["seq"].integer(INT64_MIN, INT64_MAX);
      request.erase("seq");
      const std::string user = co_await admit(*seq, text.size(), arrived);
      ResolvedRequest resolved = co_await api_.resolver.resolve(std::move(request), api_.frames.link_bytes_per_s());
      start(std::move(resolved), user, *seq, arrived);
    } catch (const Fault& fault) {
      if (fault.reason == kCutOff) co_return close();
      outbox_.add_refusal(seq, refusal_json(fault));
      flush();
    }
  }

  // Returns the user's name.
  Async<std::string> admit(int64_t seq, size_t bytes, Time arrived) {
    if (seq <= last_seq_) {
      throw Fault(FaultKind::bad_input, "bad_seq", fmt::format("seq must rise above {}", *last_seq_));
    }
    last_seq_ = seq;
    if (bytes > kMaxRequestBytes) {
      throw Fault(FaultKind::too_large, "too_large",
                  fmt::format("a request may have up to {} bytes", kMaxRequestBytes));
    }
    const std::optional<User> user = co_await api_.keeper.user_of(token_);
    if (!user) throw Fault(FaultKind::unauthenticated, "bad_token", "this token has been revoked");
    api_.quotas.count_frame(user->name, arrived);
    co_return user->name;
  }

  void start(ResolvedRequest resolved, const std::string& user, int64_t seq, Time arrived) {
    if (closed_) return;
    if (seq < started_seq_) return superseded(seq);
    started_seq_ = seq;
    if (!frames_) frames_ = api_.frames.open(user, *this);
    frames_->request(std::move(resolved.request), std::move(resolved.timestep), seq, arrived);
  }

  void flush() {
    if (writing_ || closed_) return;
    writing_ = outbox_.take();
    if (!writing_) return;
    socket_.binary(writing_->kind != Outbox::Kind::notice);
    caller_->begin_send(writing_->bytes.size());
    socket_.async_write(asio::buffer(writing_->bytes),
                        [this, self = shared_from_this()](boost::system::error_code error, size_t) {
                          if (error) return close();
                          caller_->end_send();
                          writing_.reset();
                          flush();
                        });
  }

  ApiContext& api_;
  std::shared_ptr<Caller> caller_;
  websocket::stream<Caller::Stream&, false> socket_;
  std::string token_;
  Outbox outbox_;
  std::optional<Outbox::Message> writing_;
  std::optional<int64_t> last_seq_, started_seq_;
  size_t resolving_ = 0;
  bool closed_ = false;
  std::unique_ptr<FrameStream> frames_;
};

}  // namespace

Async<> serve_stream(ApiContext& api, std::shared_ptr<Caller> caller, http::request_header<> upgrade, std::string token,
                     std::string subprotocol) {
  const Tally counted(api.streams);
  const http::request<http::empty_body> request(std::move(upgrade));
  const auto session = std::make_shared<StreamSession>(api, std::move(caller), std::move(token));
  try {
    co_await session->accept(request, subprotocol);
    co_await session->read_requests();
  } catch (const boost::system::system_error&) {
    session->close();
  }
}

}  // namespace dlvr
