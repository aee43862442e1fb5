#include "gateway/api/http_session.h"

#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/buffers_prefix.hpp>
#include <boost/beast/core/buffers_suffix.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/read_size.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket/rfc6455.hpp>
#include <fmt/core.h>

#include <sstream>

#include "common/base/huge_pages.h"
#include "common/http/call_reader.h"
#include "common/http/from_memory.h"
#include "common/http/headers.h"
#include "common/http/link_headers.h"
#include "gateway/access/lease.h"
#include "gateway/api/routes.h"
#include "gateway/api/stream_session.h"

namespace dlvr {
namespace {

namespace http = boost::beast::http;
using http::field;

constexpr size_t kReadBytes = 64 << 10;
constexpr std::chrono::seconds kLongestLinger(60);
constexpr std::chrono::milliseconds kAcknowledgementTick(2), kShortestRetransmission(200);

// Whether it can harm nothing that is made after it.
bool is_pinned(const Route& route, const Call& call) {
  return route.path.starts_with("/v1/ingest/") || call.permit.terms().is_pinned();
}

// Closing with unread bytes would reset the connection, and many clients read nothing until they have sent all.
Async<> linger(Caller& caller) {
  caller.socket().shutdown(asio::socket_base::shutdown_send);
  std::vector<char> discarded(kReadBytes);
  for (const Time end = Clock::now() + kLongestLinger; Clock::now() < end;) {
    caller.close_after(kStallTimeout);
    co_await caller.stream().next_layer().async_read_some(asio::buffer(discarded), asio::use_awaitable);
  }
}

// One call and its answer.
class Exchange {
 public:
  Exchange(ApiContext& api, std::shared_ptr<Caller> caller, boost::beast::flat_buffer& buffer, Time awaited_since)
      : api_(api), caller_(std::move(caller)), buffer_(buffer), awaited_since_(awaited_since) {}

  // Returns whether another call may follow.
  Async<bool> run() {
    std::optional<Answer> answer;
    try {
      while (!parser_.is_header_done()) co_await read_some();
      caller_->close_after(Duration::max());
      answer = co_await respond();
    } catch (const Fault& fault) {
      std::string().swap(reader_.call().body());
      const bool try_another = fault.reason == kCutOff || (fault.reason == Etcd::kRestored && only_reads_);
      if (!try_another) answer = refusal_answer(fault);
    }
    if (!answer) co_return false;

    if (is_in_lines_) co_return co_await end_lines(std::move(*answer));
    const bool keep_alive = parser_.is_done() && parser_.keep_alive() && admitted_;
    co_await write(*answer, keep_alive);
    if (!parser_.is_done()) co_await linger(*caller_);
    co_return keep_alive;
  }

 private:
  std::string_view header(field name) const { return parser_.get()[name]; }

  // Gives how many bytes of the call it has taken, which may be none.
  Async<size_t> read_some() {
    if (const size_t taken = take_buffered(); taken > 0) co_return taken;
    const auto room = buffer_.prepare(boost::beast::read_size(buffer_, kReadBytes));
    buffer_.commit(co_await asio::async_read(caller_->stream(), room, asio::transfer_at_least(1), asio::use_awaitable));
    co_return take_buffered();
  }

  size_t take_buffered() {
    const size_t taken = reader_.take({static_cast<const char*>(buffer_.data().data()), buffer_.size()});
    buffer_.consume(taken);
    return taken;
  }

  // The cluster's own token needs no lease, and this connection may be older than the gateway's retirement.
  void require_service() const {
    if (!api_.data.started()) throw Fault(FaultKind::unavailable, kCutOff, "this gateway has been retired");
  }

  // Returns nothing after a WebSocket has come and gone, or to send the client to another gateway.
  Async<std::optional<Answer>> respond() {
    Call call{api_, *caller_, Clock::now()};
    require_service();
    check_origin();
    if (api_.connections > kMaxConnections) {
      throw Fault(FaultKind::over_limit, "gateway_full", "this gateway has too many connections: try another");
    }
    if (parser_.get().method() == http::verb::options) co_return Answer{204};

    const Route& route = find_route(is_head() ? "GET" : parser_.get().method_string(), parser_.get().target(), call);
    only_reads_ = route.rights <= Rights::read;
    const bool is_frame = route.kind() == CallKind::frame;
    if ((is_frame || !route.answer) && api_.node.is_leaving()) co_return std::nullopt;
    if (is_frame) owed_ = Tally(api_.answers_owed);
    if (route.rights) permit_ = co_await authorize(*route.rights, route.kind(), call.arrived);
    call.permit = permit_;
    admitted_ = true;
    const auto stated = parser_.content_length();
    const auto stated_bytes = stated ? std::optional<uint64_t>(*stated) : std::nullopt;
    const size_t counted_bytes = route.body == Body::block ? 0 : std::min(stated_bytes.value_or(0), kMaxBodyBytes);
    const std::optional<Fault> past_rate = co_await count_call(permit_, counted_bytes);
    if (past_rate && route.answer) {  // A stream refuses its messages instead.
      if (counted_bytes > 0 && counted_bytes <= kMaxRequestBytes)
        co_await read_body(counted_bytes);  // To keep the line.
      throw Fault(*past_rate);
    }
    caller_->state_link(parser_.get()[kLinkMbitHeader], parser_.get()[kLinkRoundTripHeader]);
    if (!route.answer) {
      co_await upgrade();
      co_return std::nullopt;
    }
    if (route.writes()) call.read_pins(route.pins());
    const size_t most_bytes = co_await admit_body(route, call, stated_bytes);
    Tally held_body;
    if (const size_t bytes = stated_bytes.value_or(most_bytes); route.body == Body::other && bytes > kMaxRequestBytes)
      held_body = api_.quotas.hold_unread(permit_.token_hash(), bytes);
    auto arriving = call.deadline->pause();
    if (route.body == Body::block) co_await call.begin_transfer(most_bytes);
    call.body = co_await read_body(most_bytes, call.transfer ? &*call.transfer : nullptr);
    arriving.reset();
    if (!call.transfer) api_.quotas.count_bytes(permit_.token_hash(), call.body.size() - counted_bytes, Clock::now());
    const bool may_be_late = Clock::now() > awaited_since_ + kShortestRetransmission;
    if (may_be_late && route.writes() && !is_pinned(route, call)) co_await require_listener();
    co_await api_.data.confirm(permit_);
    require_service();
    if (route.body == Body::block) co_await call.require_stated_checksum();
    call.send_line = std::bind_front(&Exchange::send_line, this);
    Answer answer = co_await route.answer(call);
    if (!route.writes()) {
      co_await api_.data.confirm(permit_);
      transfer_ = std::move(call.transfer);
      if (route.rights && !transfer_) unread_ = api_.quotas.hold_unread(permit_.token_hash(), answer.body.size());
      is_data_ = true;
    }
    if (!transfer_ && !answer.has_own_rate && answer.content_type != "image/png") {
      api_.quotas.count_bytes(permit_.token_hash(), answer.body.size(), Clock::now());
    }
    co_return answer;
  }

  // After a loss of packets, TCP delivers an abandoned call ahead of the news that its socket is closed. But such a
  // socket takes no bytes, so this sends the first byte that every answer has, and waits until it is acknowledged.
  Async<> require_listener() {
    caller_->close_after(kStallTimeout);
    bytes_ahead_ = co_await asio::async_write(caller_->stream(), asio::buffer("H", 1), asio::use_awaitable);
    while (!caller_->has_hung_up() && caller_->unacknowledged_bytes() > 0) co_await sleep_for(kAcknowledgementTick);
    caller_->close_after(Duration::max());
  }

  // Gives the refusal, if the user is past a rate.
  Async<std::optional<Fault>> count_call(const Permit& permit, size_t bytes) {
    const Quotas::Charge charge = api_.quotas.count_call(permit.token_hash(), bytes, Clock::now());
    if (charge.read_on_at > Clock::now()) co_await sleep_for(charge.read_on_at - Clock::now());
    co_return charge.refusal;
  }

  bool is_head() const { return parser_.get().method() == http::verb::head; }

  void check_origin() {
    if (header(field::origin).empty()) return;
    // No foreign page can send X-Forwarded-Host: a WebSocket takes no headers, and a fetch must pass a preflight
    // without it.
    const std::string_view forwarded = parser_.get()["X-Forwarded-Host"];
    const std::string_view host = forwarded.empty() ? header(field::host) : forwarded.substr(0, forwarded.find(','));
    from_gateway_page_ = is_gateway_origin(header(field::origin), host, api_.data.gateways());
    if (!from_gateway_page_) {
      throw Fault(FaultKind::forbidden, "bad_origin",
                  "only pages of this cluster's gateways may call it, and a proxy must pass the browser's Host on, as "
                  "Host or X-Forwarded-Host");
    }
  }

  std::string token() const { return token_of(header(field::authorization), header(field::sec_websocket_protocol)); }

  // Leaves the body to be read again. A bad request is named as such only once its token is known.
  Async<Time> frame_deadline(Time arrived) {
    int limit_ms = kDefaultLimitMs;
    if (const auto bytes = parser_.content_length(); bytes && *bytes <= kMaxRequestBytes) {
      std::string body = co_await read_body(*bytes);
      const auto parse = [&] {
        try {
          return ParsedRequest(parse_json(body, "the request")).limit_ms;
        } catch (const Fault&) {
          return kDefaultLimitMs;
        }
      };
      limit_ms = co_await api_.threads.run(std::string(), parse);
      reader_.call().body() = std::move(body);
    }
    co_return last_wait(arrived, limit_ms);
  }

  Async<Permit> authorize(Rights needed, CallKind kind, Time arrived) {
    const FindDeadline deadline = [this, arrived] { return frame_deadline(arrived); };
    Permit permit = co_await api_.data.authenticate(token(), kind, deadline);
    const User& user = permit.user();
    caller_->belongs_to(permit.token_hash());
    admitted_ = true;
    if (user.rights < needed) {
      co_await count_call(permit, 0);
      throw Fault(
          FaultKind::forbidden, "no_rights",
          fmt::format("this call needs {} rights, and the token has {}", to_string(needed), to_string(user.rights)));
    }
    co_return permit;
  }

  Async<> upgrade() {
    if (!boost::beast::websocket::is_upgrade(parser_.get())) {
      throw Fault(FaultKind::bad_input, "not_websocket", "/v1/stream must be opened as a WebSocket");
    }
    const Tally share = api_.quotas.open_stream(permit_.token_hash());
    co_await serve_stream(api_, caller_, parser_.get().base(), permit_,
                          chosen_subprotocol(header(field::sec_websocket_protocol)));
  }

  Async<std::string> read_body(size_t most_bytes, BlockTraffic::Transfer* transfer = nullptr) {
    if (transfer) reserve_huge(reader_.call().body(), most_bytes);
    reader_.limit_body(most_bytes);
    if (!parser_.is_done() && boost::beast::iequals(header(field::expect), "100-continue")) {
      static constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
      caller_->close_after(kStallTimeout);
      co_await asio::async_write(caller_->stream(), asio::buffer(kContinue), asio::use_awaitable);
    }
    buffer_.reserve(kReadBytes);
    while (!parser_.is_done()) {
      permit_.require();
      caller_->close_after(kStallTimeout);
      const size_t bytes = co_await read_some();
      caller_->close_after(Duration::max());
      if (transfer) co_await transfer->received(bytes);
    }
    caller_->close_after(Duration::max());
    co_return std::move(reader_.call().body());
  }

  http::response<http::string_body> response_for(Answer& answer, bool keep_alive) const {
    http::response<http::string_body> response(static_cast<http::status>(answer.status), 11, std::move(answer.body));
    response.set(field::content_type, answer.content_type);
    response.set(field::cache_control, "no-store");
    response.set("X-Content-Type-Options", "nosniff");
    if (answer.content_type.starts_with("text/html")) {
      response.set("Content-Security-Policy", content_security_policy(api_.data.gateways()));
      // Under a proxy's path, whoever opens the viewer may be of the same origin.
      response.set("Cross-Origin-Opener-Policy", "noopener-allow-popups");
    }
    if (answer.freshness == Freshness::from_memory) response.set(kFromMemoryHeader, "true");
    if (answer.is_recovering) response.set(kRecoveringHeader, "true");
    if (answer.status == 401) response.set(field::www_authenticate, "Bearer");
    if (answer.status == 429) response.set(field::retry_after, "1");
    if (from_gateway_page_) {
      response.set(field::access_control_allow_origin, header(field::origin));
      response.set(field::access_control_allow_methods, "GET, POST, PUT, DELETE");
      response.set(field::access_control_allow_headers,
                   fmt::format("Authorization, Content-Type, {}, {}", kLinkMbitHeader, kLinkRoundTripHeader));
      if (answer.freshness == Freshness::from_memory)
        response.set(field::access_control_expose_headers, kFromMemoryHeader);
      response.set(field::access_control_max_age, "600");
    }
    response.keep_alive(keep_alive);
    if (answer.status != 204) response.prepare_payload();
    if (is_head()) response.body().clear();
    return response;
  }

  void count_answer(int status) {
    api_.node.metrics()
        .counter("dlvr_http_answers_total", "HTTP answers.", fmt::format(R"(status="{}")", status))
        .add();
  }

  // HTTP/1.0, which some proxies speak, has no chunks. There the lines end with the connection.
  bool takes_chunks() const { return parser_.get().version() >= 11; }

  Async<> send_line(std::string line) {
    std::ostringstream text;
    if (!std::exchange(is_in_lines_, true)) {
      Answer begun{.content_type = "application/x-ndjson"};
      count_answer(begun.status);
      auto response = response_for(begun, takes_chunks() && parser_.keep_alive());
      response.erase(field::content_length);
      response.chunked(takes_chunks());
      response.set("X-Accel-Buffering", "no");
      text << response.base();
    }
    if (takes_chunks()) text << fmt::format("{:x}\r\n", line.size());
    const std::string before = text.str().substr(std::exchange(bytes_ahead_, 0)), after = takes_chunks() ? "\r\n" : "";
    std::optional<BlockTraffic::Transfer> transfer;
    if (line.size() > kLargeLineBytes)
      transfer = co_await api_.blocks.begin(sharer_of(permit_, caller_.get()), line.size(), Time::max());
    const std::array<asio::const_buffer, 3> all{asio::buffer(before), asio::buffer(line), asio::buffer(after)};
    for (boost::beast::buffers_suffix rest(all); asio::buffer_size(rest) > 0;) {
      caller_->close_after(kStallTimeout);
      const auto some = boost::beast::buffers_prefix(kReadBytes, rest);
      const size_t bytes = co_await asio::async_write(caller_->stream(), some, asio::use_awaitable);
      caller_->close_after(Duration::max());
      rest.consume(bytes);
      if (transfer) co_await go_on_after(bytes, transfer);
    }
  }

  // Between the pieces of any data. No refusal can follow half an answer.
  Async<> go_on_after(size_t bytes, std::optional<BlockTraffic::Transfer>& transfer) {
    try {
      if (transfer) co_await transfer->sent(bytes);
      co_await api_.data.confirm(permit_);
    } catch (const Fault&) {
      throw boost::system::system_error(asio::error::connection_aborted);
    }
  }

  Async<bool> end_lines(Answer last) {
    if (last.status != 200) {
      Json refusal = Json::parse(last.body);
      refusal["http_status"] = last.status;
      last.body = dump(refusal) + '\n';
    }
    if (!last.body.empty()) co_await send_line(std::move(last.body));
    co_await send_line("");
    co_return takes_chunks() && parser_.keep_alive();
  }

  Async<> write(Answer& answer, bool keep_alive) {
    count_answer(answer.status);
    auto response = response_for(answer, keep_alive);
    http::response_serializer<http::string_body> serializer(response);
    boost::system::error_code never;
    if (bytes_ahead_ > 0) serializer.next(never, [&](auto&, const auto&) { serializer.consume(bytes_ahead_); });
    // A block is paced, and so tells nothing of the client's link.
    if (transfer_) serializer.limit(kReadBytes);
    if (!transfer_) caller_->begin_send(answer.content_type == "image/png" ? response.body().size() : 0);
    while (!serializer.is_done()) {
      caller_->close_after(kStallTimeout);
      const size_t bytes = co_await http::async_write_some(caller_->stream(), serializer, asio::use_awaitable);
      caller_->close_after(Duration::max());
      if (is_data_) co_await go_on_after(bytes, transfer_);
    }
    if (!transfer_) caller_->end_send();
  }

  ApiContext& api_;
  std::shared_ptr<Caller> caller_;
  boost::beast::flat_buffer& buffer_;
  const Time awaited_since_;  // The call was not sent before.
  CallReader reader_;
  const CallReader::Parser& parser_ = reader_.parser();
  Permit permit_;
  std::optional<BlockTraffic::Transfer> transfer_;  // Of the block that is the answer.
  Tally unread_;                                    // Of any other.
  Tally owed_;
  bool is_data_ = false;    // As against a refusal, or the outcome of a change.
  size_t bytes_ahead_ = 0;  // Of the answer, which require_listener() has sent.
  bool from_gateway_page_ = false, only_reads_ = true, is_in_lines_ = false;
  bool admitted_ = false;  // A connection that is over a limit or has a bad token is not kept.
};

// A client that speaks plain HTTP is told so. It could not tell a bare hang-up from a gateway's death.
Async<> shake_hands(Caller& caller) {
  boost::system::error_code error;
  co_await caller.stream().tls()->async_handshake(asio::ssl::stream_base::server,
                                                  asio::redirect_error(asio::use_awaitable, error));
  if (!error) co_return;
  if (error.category() == asio::error::get_ssl_category() && ERR_GET_REASON(error.value()) == SSL_R_HTTP_REQUEST) {
    const Answer answer =
        refusal_answer({FaultKind::bad_input, "needs_tls", "this gateway's URL begins with https://"});
    const std::string text =
        fmt::format("HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}", answer.body.size(),
                    answer.body);
    co_await asio::async_write(caller.stream().next_layer(), asio::buffer(text), asio::use_awaitable);
    co_await linger(caller);
  }
  throw boost::system::system_error(error);
}

}  // namespace

Async<> serve_http(ApiContext& api, asio::ip::tcp::socket socket, asio::ssl::context* tls) {
  const auto caller = std::make_shared<Caller>(api, std::move(socket), tls);
  Time awaited_since = Clock::now();
  caller->close_after(kStallTimeout);
  if (tls) co_await shake_hands(*caller);
  boost::beast::flat_buffer buffer(2 * kReadBytes);
  for (bool open = true; open; caller->close_after(kIdleTimeout)) {
    Exchange exchange(api, caller, buffer, awaited_since);
    open = co_await exchange.run();
    awaited_since = Clock::now();
  }
}

}  // namespace dlvr
