#include "gateway/api/server.h"

#include "common/base/fault.h"
#include "common/base/machine.h"
#include "common/net/address.h"
#include "common/net/tcp.h"
#include "gateway/api/http_session.h"

namespace dlvr {
namespace {

std::unique_ptr<asio::ssl::context> tls_context(const NodeConfig::Gateway& config) {
  if (config.tls_certificate.empty() && config.tls_key.empty()) {
    if (HostPort::parse(config.http_listen).is_loopback()) return nullptr;
    throw Fault(FaultKind::bad_input, "bad_config",
                "gateway.http_listen is beyond loopback, so it needs gateway.tls_certificate and gateway.tls_key");
  }
  auto context = std::make_unique<asio::ssl::context>(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  context->use_certificate_chain_file(config.tls_certificate);
  context->use_private_key_file(config.tls_key, asio::ssl::context::pem);
  return context;
}

}  // namespace

ApiServer::ApiServer(Node& node, asio::thread_pool& workers, DataService& data, FrameSource& frames)
    : api_{node,
           data,
           frames,
           UserThreads(std::clamp(usable_cores(), 4u, 8u)),
           Resolver(data, workers, api_.threads),
           BlockTraffic(node, frames)},
      tls_(tls_context(node.config().gateway)) {
  node.metrics().gauge("dlvr_client_connections", "Open connections of users.", [this] { return api_.connections; });
  node.metrics().gauge("dlvr_client_streams", "Open WebSockets.", [this] { return api_.streams; });
  node.metrics().gauge("dlvr_client_link_narrowed", "1 once sending to different clients has shown a limit.",
                       [this] { return std::isfinite(api_.sends.bytes_per_s(Clock::now())); });
  node.add_health_check([&] { return data.started() && !node.fleet().has_met_all() ? "still dialling holders" : ""; });
  node.on_leave([this]() -> Async<> {
    while (api_.answers_owed > 0) co_await sleep_for(std::chrono::milliseconds(10));
  });
  listen_tcp(node.loop(), node.config().gateway.http_listen, [this](asio::ip::tcp::socket socket) -> Async<> {
    // Without the catalog and the holders it could only keep a frame waiting. Hanging up sends the client to another
    // gateway.
    if (api_.data.started() && api_.node.fleet().has_met_all())
      co_await serve_http(api_, std::move(socket), tls_.get());
  });
}

}  // namespace dlvr
