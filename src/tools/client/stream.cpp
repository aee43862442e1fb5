#include "tools/client/stream.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket.hpp>

#include <deque>
#include <thread>

#include "tools/client/connection.h"
#include "tools/client/line.h"

namespace dlvr {

namespace asio = boost::asio;
namespace websocket = boost::beast::websocket;

constexpr size_t kMaxFrameBytes = size_t{128} << 20;

struct StreamConnection::State {
  State(const Access& access, const Url& url, Handlers handlers) : line(access, url), handlers(std::move(handlers)) {
    socket.read_message_max(kMaxFrameBytes);
    socket.set_option(websocket::stream_base::decorator([token = access.token](websocket::request_type& request) {
      request.set(boost::beast::http::field::authorization, "Bearer " + token);
    }));
  }

  asio::awaitable<void> open(const Url& url) {
    co_await line.open();
    websocket::response_type response;
    boost::system::error_code error;
    co_await socket.async_handshake(response, url.authority, url.prefix + "/v1/stream",
                                    asio::redirect_error(asio::use_awaitable, error));
    if (response.result_int() >= 400) body_or_throw({static_cast<int>(response.result_int()), response.body()});
    if (error) throw boost::system::system_error(error);
  }

  asio::awaitable<void> read_messages() {
    for (boost::system::error_code error;;) {
      boost::beast::flat_buffer buffer;  // A string would be zeroed to the message's end before every read.
      co_await socket.async_read(buffer, asio::redirect_error(asio::use_awaitable, error));
      if (error) {
        if (handlers.broken) handlers.broken(error.message());
        co_return;
      }
      const Time arrived = Clock::now();
      handlers.message({socket.got_binary(), boost::beast::buffers_to_string(buffer.data()), arrived});
    }
  }

  // After a failed write the outbox is never empty again, so nothing more is written.
  void write_next() {
    socket.async_write(asio::buffer(outbox.front()), [this](boost::system::error_code error, size_t) {
      if (error) return line.close();
      outbox.pop_front();
      if (!outbox.empty()) write_next();
    });
  }

  Line line;
  Handlers handlers;
  websocket::stream<Line::Stream&, false> socket{line.stream()};
  std::deque<std::string> outbox;
  std::thread thread;
};

StreamConnection::StreamConnection(const Access& access, const std::string& url, Handlers handlers, Duration timeout) {
  const Url parsed(url);
  state_ = std::make_unique<State>(access, parsed, std::move(handlers));
  state_->line.run(state_->open(parsed), Clock::now() + timeout);
  asio::co_spawn(state_->line.io(), state_->read_messages(), asio::detached);
  state_->line.io().restart();
  state_->thread = std::thread([this] { state_->line.io().run(); });
}

StreamConnection::~StreamConnection() {
  asio::post(state_->line.io(), [this] {
    state_->handlers = {.message = [](const StreamMessage&) {}};
    state_->line.close();
  });
  state_->thread.join();
}

void StreamConnection::send(std::string request_text) {
  asio::post(state_->line.io(), [state = state_.get(), text = std::move(request_text)]() mutable {
    state->outbox.push_back(std::move(text));
    if (state->outbox.size() == 1) state->write_next();
  });
}

}  // namespace dlvr
