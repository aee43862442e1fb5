#include "common/node/status_port.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "common/base/fault.h"
#include "common/http/call_reader.h"
#include "common/net/tcp.h"

namespace dlvr {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
using Handler = std::function<StatusAnswer(const StatusRequest&)>;

constexpr std::string_view kBearer = "Bearer ";
constexpr size_t kMaxBodyBytes = 1024, kReadBytes = 4096;
constexpr Duration kServeTimeout = std::chrono::seconds(10);

Async<> read_call(beast::tcp_stream& stream, CallReader& reader) {
  beast::flat_buffer buffer;
  while (!reader.parser().is_done()) {
    const bool had_header = reader.parser().is_header_done();
    const size_t taken = reader.take({static_cast<const char*>(buffer.data().data()), buffer.size()});
    buffer.consume(taken);
    if (had_header != reader.parser().is_header_done()) reader.limit_body(kMaxBodyBytes);
    if (taken == 0) buffer.commit(co_await stream.async_read_some(buffer.prepare(kReadBytes), asio::use_awaitable));
  }
}

Async<> serve_one(asio::ip::tcp::socket socket, Handler handler) {
  beast::tcp_stream stream(std::move(socket));
  stream.expires_after(kServeTimeout);
  CallReader reader;
  try {
    co_await read_call(stream, reader);
  } catch (const Fault&) {
    co_return;  // Anybody on the machine can call, and must not be able to fill the log.
  }

  const auto& request = reader.call();
  const std::string authorization(request[http::field::authorization]);
  const std::string token = authorization.starts_with(kBearer) ? authorization.substr(kBearer.size()) : "";
  StatusAnswer answer = handler({std::string(request.target()), token, request.body()});

  http::response<http::string_body> response(static_cast<http::status>(answer.status), 11, std::move(answer.text));
  response.set(http::field::content_type, "text/plain; version=0.0.4");
  response.keep_alive(false);
  response.prepare_payload();
  co_await http::async_write(stream, response, asio::use_awaitable);
}

Async<StatusAnswer> ask(std::string address, StatusRequest asked, Duration timeout) {
  beast::tcp_stream stream(co_await asio::this_coro::executor);
  co_await connect_tcp(stream.socket(), address);
  stream.expires_after(timeout);

  http::request<http::string_body> request(asked.body.empty() ? http::verb::get : http::verb::post, asked.path, 11,
                                           asked.body);
  request.set(http::field::host, address);
  if (!asked.token.empty()) request.set(http::field::authorization, std::string(kBearer) + asked.token);
  request.prepare_payload();
  co_await http::async_write(stream, request, asio::use_awaitable);

  beast::flat_buffer buffer;
  http::response<http::string_body> response;
  co_await http::async_read(stream, buffer, response, asio::use_awaitable);
  co_return StatusAnswer{static_cast<int>(response.result_int()), response.body()};
}

}  // namespace

void serve_status(asio::io_context& loop, const std::string& address, Handler handler) {
  listen_tcp(loop, address, [handler](asio::ip::tcp::socket socket) { return serve_one(std::move(socket), handler); });
}

StatusAnswer ask_status(const std::string& address, const StatusRequest& request, Duration timeout) {
  asio::io_context loop;
  try {
    return run_until_done(loop, ask(address, request, timeout));
  } catch (const boost::system::system_error& error) {
    throw Fault(FaultKind::unavailable, error.code() == asio::error::connection_refused ? "not_listening" : "no_answer",
                "no answer from " + address + ": " + error.code().message());
  }
}

}  // namespace dlvr
