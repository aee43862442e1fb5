#include "api/http_session.h"

#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket/rfc6455.hpp>
#include <fmt/core.h>

#include "api/routes.h"
#include "api/stream_session.h"
#include "http/headers.h"

namespace dlvr {
namespace {

namespace http = boost::beast::http;
using http::field;

constexpr size_t kReadBytes = 64 << 10;
constexpr std::chrono::milliseconds kUploadRoomCheckPeriod(10);
constexpr std::chrono::seconds kLingerTime(5);

// Malformed HTTP gets a refusal. A connection that merely ended gets nothing.
Answer answer_to_read_error(const boost::system::system_error& failure) {
  const auto error = failure.code();
  const bool is_http = error.category() == make_error_code(http::error::bad_method).category();
  if (!is_http || error == http::error::end_of_stream || error == http::error::partial_message) throw failure;
  const bool too_large =
      error == http::error::header_limit || error == http::error::body_limit || error == http::error::buffer_overflow;
  return refusal_answer(too_large ? Fault(FaultKind::too_large, "too_large", error.message())
                                  : Fault(FaultKind::bad_input, "bad_http", "malformed HTTP: " + error.message()));
}

// One call and its answer.
class Exchange {
 public:
  Exchange(ApiContext& api, std::shared_ptr<Caller> caller, boost::beast::flat_buffer& buffer)
      : api_(api), caller_(std::move(caller)), buffer_(buffer) {
    parser_.header_limit(kMaxHeaderBytes);
    parser_.body_limit(UINT64_MAX);
  }

  // Returns whether another call may follow.
  Async<bool> run() {
    std::optional<Answer> answer;
    try {
      co_await http::async_read_header(caller_->stream(), buffer_, parser_, asio::use_awaitable);
      caller_->close_after(Duration::max());
      answer = co_await respond();
    } catch (const Fault& fault) {
      if (fault.reason != kCutOff) answer = refusal_answer(fault);
    } catch (const boost::system::system_error& failure) {
      answer = answer_to_read_error(failure);
    }
    if (!answer) co_return false;

    const bool keep_alive = parser_.is_done() && parser_.keep_alive() && admitted_;
    co_await write(*answer, keep_alive);
    if (!parser_.is_done()) co_await linger();
    co_return keep_alive;
  }

 private:
  std::string_view header(field name) const { return parser_.get()[name]; }

  // Returns nothing after a WebSocket has come and gone.
  Async<std::optional<Answer>> respond() {
    Call call{api_, *caller_, Clock::now()};
    check_origin();
    if (api_.connections > kMaxConnections) {
      throw Fault(FaultKind::over_limit, "gateway_full", "this gateway has too many connections: try another");
    }
    if (parser_.get().method() == http::verb::options) co_return Answer{204};

    const Route& route = find_route(is_head() ? "GET" : parser_.get().method_string(), parser_.get().target(), call);
    if (route.rights) call.user = co_await authorize(*route.rights, call.arrived);
    admitted_ = true;
    if (!route.answer) {
      co_await upgrade(call.user);
      co_return std::nullopt;
    }
    const auto stated = parser_.content_length();
    const auto stated_bytes = stated ? std::optional<uint64_t>(*stated) : std::nullopt;
    const size_t most_bytes = co_await admit_body(route, call, stated_bytes);
    const Tally held = co_await make_room(route.body == Body::block ? most_bytes : 0);
    call.body = co_await read_body(most_bytes);
    co_return co_await route.answer(call);
  }

  bool is_head() const { return parser_.get().method() == http::verb::head; }

  void check_origin() {
    if (header(field::origin).empty()) return;
    from_gateway_page_ = is_gateway_origin(header(field::origin), header(field::host), api_.keeper.gateways());
    if (!from_gateway_page_) {
      throw Fault(FaultKind::forbidden, "bad_origin", "only pages of this cluster's gateways may call it");
    }
  }

  std::string token() const { return token_of(header(field::authorization), header(field::sec_websocket_protocol)); }

  Async<User> authorize(Rights needed, Time now) {
    User user = co_await api_.keeper.authenticate(token());
    caller_->belongs_to(user.name);
    admitted_ = true;
    api_.quotas.count_call(user.name, now);
    if (user.rights < needed) {
      throw Fault(
          FaultKind::forbidden, "no_rights",
          fmt::format("this call needs {} rights, and the token has {}", to_string(needed), to_string(user.rights)));
    }
    co_return user;
  }

  Async<> upgrade(const User& user) {
    if (!boost::beast::websocket::is_upgrade(parser_.get())) {
      throw Fault(FaultKind::bad_input, "not_websocket", "/v1/stream must be opened as a WebSocket");
    }
    const Tally share = api_.quotas.open_stream(user.name);
    co_await serve_stream(api_, caller_, parser_.get().base(), token(),
                          chosen_subprotocol(header(field::sec_websocket_protocol)));
  }

  Async<Tally> make_room(size_t bytes) {
    while (api_.upload_bytes + bytes > kMaxUploadBytesHeld) co_await sleep_for(kUploadRoomCheckPeriod);
    co_return Tally(api_.upload_bytes, bytes);
  }

  Async<std::string> read_body(size_t most_bytes) {
    parser_.body_limit(most_bytes);
    if (!parser_.is_done() && boost::beast::iequals(header(field::expect), "100-continue")) {
      static constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
      caller_->close_after(kStallTimeout);
      co_await asio::async_write(caller_->stream(), asio::buffer(kContinue), asio::use_awaitable);
    }
    buffer_.reserve(kReadBytes);
    while (!parser_.is_done()) {
      caller_->close_after(kStallTimeout);
      co_await http::async_read_some(caller_->stream(), buffer_, parser_, asio::use_awaitable);
    }
    caller_->close_after(Duration::max());
    co_return std::move(parser_.get().body());
  }

  http::response<http::string_body> response_for(Answer& answer, bool keep_alive) const {
    http::response<http::string_body> response(static_cast<http::status>(answer.status), 11, std::move(answer.body));
    response.set(field::content_type, answer.content_type);
    response.set(field::cache_control, "no-store");
    response.set("X-Content-Type-Options", "nosniff");
    if (answer.content_type.starts_with("text/html")) {
      response.set("Content-Security-Policy", content_security_policy(api_.keeper.gateways()));
    }
    if (answer.status == 401) response.set(field::www_authenticate, "Bearer");
    if (answer.status == 429) response.set(field::retry_after, "1");
    if (from_gateway_page_) {
      response.set(field::access_control_allow_origin, header(field::origin));
      response.set(field::access_control_allow_methods, "GET, POST, PUT, DELETE");
      response.set(field::access_control_allow_headers, "Authorization, Content-Type");
      response.set(field::access_control_max_age, "600");
    }
    response.keep_alive(keep_alive);
    if (answer.status != 204) response.prepare_payload();
    if (is_head()) response.body().clear();
    return response;
  }

  Async<> write(Answer& answer, bool keep_alive) {
    api_.node.metrics()
        .counter("dlvr_http_answers_total", "HTTP answers.", fmt::format(R"(status="{}")", answer.status))
        .add();
    auto response = response_for(answer, keep_alive);
    caller_->begin_send(response.body().size());
    for (http::response_serializer<http::string_body> serializer(response); !serializer.is_done();) {
      caller_->close_after(kStallTimeout);
      co_await http::async_write_some(caller_->stream(), serializer, asio::use_awaitable);
    }
    caller_->end_send();
  }

  // Closing with unread bytes would reset the connection, and many clients read nothing until they have sent all.
  Async<> linger() {
    caller_->close_after(kLingerTime);
    caller_->socket().shutdown(asio::socket_base::shutdown_send);
    std::vector<char> discarded(kReadBytes);
    while (true) co_await caller_->stream().next_layer().async_read_some(asio::buffer(discarded), asio::use_awaitable);
  }

  ApiContext& api_;
  std::shared_ptr<Caller> caller_;
  boost::beast::flat_buffer& buffer_;
  http::request_parser<http::string_body> parser_;
  bool from_gateway_page_ = false;
  bool admitted_ = false;  // A connection that is over a limit or has a bad token is not kept.
};

}  // namespace

Async<> serve_http(ApiContext& api, asio::ip::tcp::socket socket, asio::ssl::context* tls) {
  const auto caller = std::make_shared<Caller>(api, std::move(socket), tls);
  caller->close_after(kStallTimeout);
  if (tls) co_await caller->stream().tls()->async_handshake(asio::ssl::stream_base::server, asio::use_awaitable);
  boost::beast::flat_buffer buffer(2 * kReadBytes);
  for (bool open = true; open; caller->close_after(kIdleTimeout)) {
    Exchange exchange(api, caller, buffer);
    open = co_await exchange.run();
  }
}

}  // namespace dlvr
