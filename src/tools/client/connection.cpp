#include "tools/client/connection.h"

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <fmt/core.h>

#include "common/http/link_headers.h"
#include "common/protocol/json.h"
#include "tools/client/line.h"

namespace dlvr {

namespace asio = boost::asio;
namespace http = boost::beast::http;

constexpr uint64_t kMaxAnswerBytes = uint64_t{1} << 30;

std::string body_or_throw(HttpAnswer answer) {
  if (answer.status / 100 == 2) return std::move(answer.body);
  const auto kind = static_cast<FaultKind>(answer.status);
  const Json refusal = Json::parse(answer.body, nullptr, false);
  if (!refusal.is_object()) {
    throw Fault(kind, "bad_answer",
                fmt::format("something other than a gateway answered, with status {}", answer.status));
  }
  throw Fault(kind, refusal.value("reason", "refused"), refusal.value("message", "refused"));
}

struct GatewayConnection::State {
  asio::awaitable<void> exchange(const HttpCall& call, bool connect, HttpAnswer& answer) {
    if (connect) co_await line->open();
    http::request<http::span_body<const char>> request(http::string_to_verb(call.method), url.prefix + call.path, 11);
    request.set(http::field::host, url.authority);
    request.set(http::field::authorization, "Bearer " + access.token);
    if (!call.body.empty()) request.set(http::field::content_type, call.content_type);
    if (call.link) {
      request.set(kLinkMbitHeader, fmt::format("{:.2f}", std::clamp(call.link->bytes_per_s / 125e3, 0.01, 1e6)));
      request.set(kLinkRoundTripHeader, fmt::format("{:.1f}", 1000 * to_seconds(call.link->round_trip)));
    }
    const Time sent = Clock::now();
    request.body() = {call.body.data(), call.body.size()};
    request.prepare_payload();
    // A gateway may refuse a large body without reading it. Its answer then says more than the write's error.
    boost::system::error_code write_error;
    co_await http::async_write(line->stream(), request, asio::redirect_error(asio::use_awaitable, write_error));

    boost::beast::flat_buffer buffer;
    buffer.reserve(64 << 10);
    http::response_parser<http::string_body> parser;
    parser.body_limit(kMaxAnswerBytes);
    co_await http::async_read_header(line->stream(), buffer, parser, asio::use_awaitable);
    const Time begun = Clock::now();
    co_await http::async_read(line->stream(), buffer, parser, asio::use_awaitable);
    reusable = !write_error && parser.keep_alive();
    answer = {static_cast<int>(parser.get().result_int()), std::move(parser.get().body()), begun - sent,
              Clock::now() - begun};
  }

  HttpAnswer call(const HttpCall& call, Time deadline, const std::stop_token& stop) {
    const bool connect = !std::exchange(reusable, false);
    if (connect) line.emplace(access, url);
    const std::stop_callback on_stop(stop, [this] { asio::post(line->io(), [this] { line->close(); }); });
    HttpAnswer answer;
    line->run(exchange(call, connect, answer), deadline);
    return answer;
  }

  Access access;
  Url url;
  std::optional<Line> line;
  bool reusable = false;
};

GatewayConnection::GatewayConnection(const Access& access, const std::string& url)
    : state_(new State{access, Url(url)}) {}

GatewayConnection::~GatewayConnection() = default;

HttpAnswer GatewayConnection::call(const HttpCall& call, Time deadline, const std::stop_token& stop) {
  if (state_->reusable) {
    try {
      return state_->call(call, deadline, stop);
    } catch (const Fault&) {
      // The gateway may have closed the connection while it lay idle.
      if (stop.stop_requested() || Clock::now() >= deadline) throw;
    }
  }
  return state_->call(call, deadline, stop);
}

}  // namespace dlvr
