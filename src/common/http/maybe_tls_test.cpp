#include "common/http/maybe_tls.h"

#include <boost/asio/read.hpp>
#include <boost/beast/_experimental/test/stream.hpp>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "common/net/authority.h"

namespace dlvr {
namespace {

namespace ssl = boost::asio::ssl;
using boost::system::error_code;
using Wire = boost::beast::test::stream;

ssl::context server_context() {
  const Authority authority = Authority::create("test");
  ssl::context context(ssl::context::tls_server);
  context.use_certificate_chain(boost::asio::buffer(authority.certificate));
  context.use_private_key(boost::asio::buffer(authority.key), ssl::context::pem);
  return context;
}

std::string noise(size_t bytes) {
  std::string text(bytes, 0);
  std::ranges::generate(text, [dice = std::minstd_rand(bytes)]() mutable { return static_cast<char>(dice()); });
  return text;
}

class OverTls : public testing::Test {
 protected:
  OverTls() {
    wire().connect(client_.next_layer());
    const auto succeeds = [](error_code error) { EXPECT_FALSE(error) << error.message(); };
    server_.tls()->async_handshake(ssl::stream_base::server, succeeds);
    client_.tls()->async_handshake(ssl::stream_base::client, succeeds);
    loop_.run();
  }

  Wire& wire() { return server_.next_layer(); }

  error_code send(const std::string& text) {
    error_code result = boost::asio::error::in_progress;
    boost::asio::async_write(server_, boost::asio::buffer(text), [&](error_code error, size_t) { result = error; });
    loop_.restart();
    loop_.run();
    return result;
  }

  std::string receive(size_t bytes) {
    std::string text(bytes, 0);
    boost::asio::async_read(client_, boost::asio::buffer(text), [&](error_code, size_t read) { text.resize(read); });
    loop_.restart();
    loop_.run();
    return text;
  }

  boost::asio::io_context loop_;
  ssl::context server_context_ = server_context(), client_context_{ssl::context::tls_client};
  MaybeTls<Wire> server_{Wire(loop_), &server_context_}, client_{Wire(loop_), &client_context_};
};

// Each write takes a turn of the loop, which lasts 10 ms or more on a busy gateway.
TEST_F(OverTls, AMegabyteTakesNoMoreWritesThanWithout) {
  const std::string picture = noise(1 << 20);
  const size_t before = wire().nwrite();
  ASSERT_FALSE(send(picture));
  EXPECT_EQ(wire().nwrite() - before, 16);
  EXPECT_TRUE(receive(picture.size()) == picture);
}

TEST_F(OverTls, LargeAndSmallMessagesArriveInOrderThroughASocketThatTakesLittle) {
  wire().write_size(5000);
  std::string all;
  for (const size_t bytes : {16'385, 1, 16'384, 65'537, 200, 300'000}) {
    ASSERT_FALSE(send(noise(bytes)));
    all += noise(bytes);
  }
  EXPECT_TRUE(receive(all.size()) == all);
}

TEST_F(OverTls, ALargeWriteToAClosedSocketFails) {
  wire().close();
  const error_code error = send(noise(100'000));
  EXPECT_TRUE(error);
  EXPECT_NE(error, boost::asio::error::in_progress);
}

}  // namespace
}  // namespace dlvr
