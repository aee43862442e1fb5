#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include <utility>

#include "common/base/fault.h"
#include "common/base/time.h"
#include "common/http/maybe_tls.h"
#include "common/http/url.h"
#include "tools/client/access.h"

namespace dlvr {

// A client's socket to one gateway, with the event loop that drives it.
class Line {
 public:
  using Stream = MaybeTls<boost::asio::ip::tcp::socket>;

  // Throws a bad_input Fault rather than send a token beyond loopback in the clear.
  Line(const Access& access, const Url& url);

  // Connects, and checks the gateway's certificate.
  boost::asio::awaitable<void> open();
  // The same in two steps.
  boost::asio::awaitable<void> connect();
  boost::asio::awaitable<void> secure();
  void close();

  // Runs `task` to its end. If it fails or is not done by the deadline, closes the line and throws "no_answer".
  void run(boost::asio::awaitable<void> task, const Time& deadline);  // The task may put it off.

  boost::asio::io_context& io() { return io_; }
  Stream& stream() { return stream_; }

 private:
  boost::asio::awaitable<boost::asio::ip::tcp::resolver::results_type> look_up_host();

  Url url_;
  boost::asio::io_context io_{1};
  std::unique_ptr<boost::asio::ssl::context> tls_;
  Stream stream_;
  bool closed_ = false;
};

}  // namespace dlvr
