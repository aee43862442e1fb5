#include "catalog/records/member_client.h"

#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <fmt/format.h>

#include <vector>

#include "common/base/fault.h"
#include "common/net/address.h"
#include "common/net/openssl.h"
#include "common/net/resolve.h"
#include "common/net/shaped_socket.h"

namespace dlvr {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
using asio::use_awaitable;

constexpr size_t kMaxIdleConnections = 8;
constexpr size_t kReadBytes = 64 << 10;
constexpr auto kStreamOpenTimeout = std::chrono::seconds(2);

struct Channel {
  Channel(const asio::any_io_executor& loop, Link& link, asio::ssl::context& context)
      : tls(ShapedSocket<beast::tcp_stream>(beast::tcp_stream(loop), link), context) {
    buffer.reserve(kReadBytes);
  }
  beast::tcp_stream& tcp() { return tls.next_layer().next_layer(); }

  asio::ssl::stream<ShapedSocket<beast::tcp_stream>> tls;
  beast::flat_buffer buffer;
};

struct Parser : http::response_parser<http::string_body> {
  Parser() { body_limit(std::numeric_limits<uint64_t>::max()); }
};

}  // namespace

struct MemberClient::State {
  Async<std::shared_ptr<Channel>> open(Time deadline) {
    const auto loop = co_await asio::this_coro::executor;
    const auto endpoints = co_await resolve_host(address);
    auto channel = std::make_shared<Channel>(loop, link, context);
    channel->tcp().expires_at(deadline);
    co_await channel->tcp().async_connect(endpoints, use_awaitable);
    channel->tcp().socket().set_option(asio::ip::tcp::no_delay(true));
    try {
      co_await channel->tls.async_handshake(asio::ssl::stream_base::client, use_awaitable);
    } catch (const boost::system::system_error&) {
      if (SSL_get_verify_result(channel->tls.native_handle()) != X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY) throw;
      throw fault(kOtherAuthority);
    }
    certificate_expiry = openssl::expiry_of(*SSL_get0_peer_certificate(channel->tls.native_handle()));
    if (if_cold == IfCold::refuse && sk_X509_num(SSL_get_peer_cert_chain(channel->tls.native_handle())) > 1)
      throw fault("has started cold, and has yet to have the catalog compared with the holders");
    co_return channel;
  }

  Async<> send(Channel& channel, const std::string& path, std::string_view body) const {
    http::request<http::span_body<const char>> request(body.empty() ? http::verb::get : http::verb::post, path, 11);
    request.set(http::field::host, address.to_string());
    for (const auto& [name, value] : headers) request.set(name, value);
    request.body() = {body.data(), body.size()};
    request.prepare_payload();
    co_await http::async_write(channel.tls, request, use_awaitable);
  }

  Fault fault(std::string_view why) const {
    return {FaultKind::unavailable, "catalog_down",
            fmt::format("catalog member {}: {:.200}", address.to_string(), why)};
  }

  HostPort address;
  Link& link;
  IfCold if_cold;
  Headers headers;
  asio::ssl::context context{asio::ssl::context::tls_client};
  std::vector<std::shared_ptr<Channel>> idle;
  std::weak_ptr<Channel> streaming;
  Time stream_heard;
  int64_t certificate_expiry = 0;
  std::string cluster_header;
};

MemberClient::MemberClient(const std::string& address, const CredentialFiles& files, Link& link, IfCold if_cold,
                           Headers headers)
    : state_(new State{HostPort::parse(address), link, if_cold, std::move(headers)}) {
  asio::ssl::context& context = state_->context;
  context.load_verify_file(files.authority);
  context.use_certificate_chain_file(files.certificate);
  context.use_private_key_file(files.key, asio::ssl::context::pem);
  context.set_verify_mode(asio::ssl::verify_peer);
  context.set_verify_callback(asio::ssl::host_name_verification(state_->address.host));
}

MemberClient::~MemberClient() = default;

const std::string& MemberClient::cluster_header() const { return state_->cluster_header; }

int64_t MemberClient::certificate_expiry() const { return state_->certificate_expiry; }

Async<std::string> MemberClient::post(std::string path, std::shared_ptr<const std::string> body, Time deadline,
                                      Progress progress) {
  auto& idle = state_->idle;
  try {
    std::shared_ptr<Channel> channel;
    if (idle.empty()) {
      channel = co_await state_->open(deadline);
    } else {
      channel = std::move(idle.back());
      idle.pop_back();
    }
    channel->tcp().expires_at(deadline);
    const std::string_view text = body ? std::string_view(*body) : std::string_view();
    co_await state_->send(*channel, path, text);
    Parser parser;
    parser.eager(true);
    while (!parser.is_done()) {
      if (progress && !parser.get().body().empty()) channel->tcp().expires_at(progress(parser.get().body().size()));
      co_await http::async_read_some(channel->tls, channel->buffer, parser, use_awaitable);
    }
    if (parser.keep_alive() && idle.size() < kMaxIdleConnections) idle.push_back(std::move(channel));
    state_->cluster_header = parser.get()["X-Etcd-Cluster-ID"];
    if (parser.get().result() != http::status::ok) throw state_->fault(parser.get().body());
    co_return std::move(parser.get().body());
  } catch (const boost::system::system_error& error) {
    idle.clear();
    throw state_->fault(error.code().message());
  }
}

Async<> MemberClient::stream(std::string path, std::string body, std::function<Async<>(std::string)> on_line) {
  try {
    const std::shared_ptr<Channel> channel = co_await state_->open(Clock::now() + kStreamOpenTimeout);
    state_->streaming = channel;
    co_await state_->send(*channel, path, body);
    channel->tcp().expires_never();
    Parser parser;
    std::string& unread = parser.get().body();
    while (!parser.is_done()) {
      size_t searched = unread.size();
      co_await http::async_read_some(channel->tls, channel->buffer, parser, use_awaitable);
      if (unread.size() > searched && unread.back() != '\n') state_->stream_heard = Clock::now();
      for (size_t end = 0; (end = unread.find('\n', searched)) != std::string::npos; searched = 0) {
        std::string line = unread.substr(0, end);
        unread.erase(0, end + 1);
        co_await on_line(std::move(line));
      }
    }
    throw state_->fault("the stream ended");
  } catch (const boost::system::system_error& error) {
    throw state_->fault(error.code().message());
  }
}

Time MemberClient::stream_heard() const { return state_->stream_heard; }

void MemberClient::stop_stream() {
  if (const auto channel = state_->streaming.lock()) channel->tcp().close();
}

}  // namespace dlvr
