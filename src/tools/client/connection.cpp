#include "tools/client/connection.h"

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <fmt/core.h>

#include "common/base/printable.h"
#include "common/http/from_memory.h"
#include "common/http/link_headers.h"
#include "common/protocol/json.h"
#include "common/protocol/outdated.h"
#include "tools/client/line.h"

namespace dlvr {

namespace asio = boost::asio;
namespace http = boost::beast::http;

constexpr uint64_t kMaxAnswerBytes = uint64_t{1} << 30;
constexpr int kTlsRoundTrips = 2;
constexpr Duration kLongestSilenceBetweenLines = std::chrono::seconds(120);

std::string reason_of(const HttpAnswer& answer) {
  const Json refusal = Json::parse(answer.body, nullptr, false);
  return refusal.is_object() ? refusal.value("reason", "") : "";
}

std::string body_or_throw(HttpAnswer answer) {
  if (answer.status / 100 == 2) return std::move(answer.body);
  const auto kind = static_cast<FaultKind>(answer.status);
  const Json refusal = Json::parse(answer.body, nullptr, false);
  if (!refusal.is_object()) {
    throw Fault(kind, "bad_answer",
                fmt::format("something other than a gateway answered, with status {}", answer.status));
  }
  if (refusal.contains("revision")) throw Outdated(refusal["revision"]);
  throw Fault(kind, refusal.value("reason", "refused"), printable(refusal.value("message", "refused")));
}

struct GatewayConnection::State {
  asio::awaitable<void> exchange(const HttpCall& call, bool connect, Duration renewal, Time& give_up,
                                 HttpAnswer& answer) {
    if (connect) co_await line->secure();
    http::request<http::span_body<const char>> request(http::string_to_verb(call.method), url.prefix + call.path, 11);
    request.set(http::field::host, url.authority);
    request.set(http::field::authorization, "Bearer " + access.token);
    const std::string late_body = call.late_body ? call.late_body() : "";
    const std::string_view body = call.late_body ? late_body : call.body;
    if (!body.empty()) request.set(http::field::content_type, call.content_type);
    if (call.link) {
      request.set(kLinkMbitHeader, fmt::format("{:.2f}", std::clamp(call.link->bytes_per_s / 125e3, 0.01, 1e6)));
      request.set(kLinkRoundTripHeader, fmt::format("{:.1f}", 1000 * to_seconds(call.link->round_trip)));
    }
    const Time sent = Clock::now();
    request.body() = {body.data(), body.size()};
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
    if (call.on_line && parser.get()[http::field::content_type] == "application/x-ndjson")
      co_await read_lines(buffer, parser, call.on_line);
    while (!parser.is_done()) {
      co_await http::async_read_some(line->stream(), buffer, parser, asio::use_awaitable);
      give_up = std::max(give_up, Clock::now() + renewal);
    }
    reusable = !write_error && parser.keep_alive();
    answer = {static_cast<int>(parser.get().result_int()), std::move(parser.get().body()), begun - sent,
              Clock::now() - begun};
    answer.lacks_catalog = parser.get().count(kFromMemoryHeader) > 0 ||
                           (answer.status == 503 && is_for_want_of_catalog(reason_of(answer)));
  }

  asio::awaitable<void> read_lines(boost::beast::flat_buffer& buffer, http::response_parser<http::string_body>& parser,
                                   const std::function<size_t(std::string_view)>& on_line) {
    parser.body_limit(boost::none);
    std::string& text = parser.get().body();
    buffer.reserve(64 << 10);  // Or it reads 512 bytes at a time.
    size_t following = 0;
    for (asio::steady_timer silence(line->io()); !parser.is_done();) {
      silence.expires_after(kLongestSilenceBetweenLines);
      silence.async_wait([this](boost::system::error_code cancelled) {
        if (!cancelled) line->close();
      });
      size_t searched = text.size();
      co_await http::async_read_some(line->stream(), buffer, parser, asio::use_awaitable);
      silence.cancel();
      while (true) {
        const size_t last = following > 0 ? following - 1 : text.find('\n', searched);
        if (last >= text.size()) break;
        following = on_line(std::string_view(text).substr(0, last + 1));
        text.erase(0, last + 1);
        searched = 0;
      }
    }
  }

  struct Deadline {
    std::function<Time(bool is_new)> first;  // Asked for once the round trip is known.
    Duration renewal{};                      // What any bytes of the answer earn.
  };

  HttpAnswer call_once(const HttpCall& call, Time open_by, const Deadline& deadline, const std::stop_token& stop) {
    const bool connect = !std::exchange(reusable, false);
    if (connect) line.emplace(access, url);
    const std::stop_callback on_stop(stop, [this] { asio::post(line->io(), [this] { line->close(); }); });
    if (connect) {
      const Time began = Clock::now();
      line->run(line->connect(), open_by);
      round_trip = Clock::now() - began;
    }
    HttpAnswer answer;
    Time give_up = deadline.first(connect);
    line->run(exchange(call, connect, deadline.renewal, give_up, answer), give_up);
    if (answer.status >= 502 && answer.status <= 504 && reason_of(answer).empty()) {
      throw Fault(FaultKind::unavailable, "no_answer",
                  fmt::format("no answer from {}: a proxy gave the status {}", url.authority, answer.status));
    }
    return answer;
  }

  HttpAnswer call(const HttpCall& call, Time open_by, const Deadline& deadline, const std::stop_token& stop) {
    if (reusable) {
      const Time give_up = deadline.first(false);
      try {
        return call_once(call, open_by, deadline, stop);
      } catch (const Fault&) {
        // The gateway may have closed the connection while it lay idle.
        if (stop.stop_requested() || Clock::now() >= give_up) throw;
      }
    }
    return call_once(call, open_by, deadline, stop);
  }

  Access access;
  Url url;
  std::optional<Line> line;
  bool reusable = false;
  Duration round_trip{};
};

GatewayConnection::GatewayConnection(const Access& access, const std::string& url)
    : state_(new State{access, Url(url)}) {}

GatewayConnection::~GatewayConnection() = default;

HttpAnswer GatewayConnection::call(const HttpCall& call, Time deadline, const std::stop_token& stop) {
  return state_->call(call, deadline, {[deadline](bool) { return deadline; }}, stop);
}

HttpAnswer GatewayConnection::call(const HttpCall& call, Duration longest_silence, const std::stop_token& stop) {
  const Time deadline = Clock::now() + longest_silence;
  return state_->call(call, deadline, {[deadline](bool) { return deadline; }, longest_silence}, stop);
}

HttpAnswer GatewayConnection::call(const HttpCall& call, Patience patience, const std::stop_token& stop) {
  const auto deadline = [&](bool is_new) {
    const int round_trips = 1 + (is_new && state_->url.secure ? kTlsRoundTrips : 0);
    return Clock::now() + patience.answer + round_trips * state_->round_trip;
  };
  return state_->call(call, Clock::now() + patience.opening, {deadline}, stop);
}

}  // namespace dlvr
