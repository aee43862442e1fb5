#include "common/net/tls.h"

#include <netinet/tcp.h>

#include "common/base/fault.h"
#include "common/net/framing.h"
#include "common/net/openssl.h"

namespace dlvr {
namespace {

constexpr int kUnsentKernelBytes = 32 << 10;
// Under an injected cap the receiver's buffer is the bottleneck's queue, and the kernel would grow it to megabytes.
constexpr int kCappedReceiveBytes = 96 << 10;
// A peer whose machine has vanished is given up after about two minutes.
constexpr int kKeepAliveIdleS = 60;
constexpr int kKeepAliveIntervalS = 10;

const std::string kErrandVersion = std::string(kWireVersion) + "/errand";

std::basic_string<unsigned char> alpn_list(std::string_view version) {
  return static_cast<unsigned char>(version.size()) + std::basic_string<unsigned char>(version.begin(), version.end());
}

int choose_version(SSL* /*ssl*/, const unsigned char** chosen, unsigned char* chosen_size, const unsigned char* offered,
                   unsigned offered_size, void* /*user*/) {
  static const auto kSpoken = alpn_list(kWireVersion) + alpn_list(kErrandVersion);
  const int outcome = SSL_select_next_proto(const_cast<unsigned char**>(chosen), chosen_size, kSpoken.data(),
                                            kSpoken.size(), offered, offered_size);
  return outcome == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

std::string_view version_of(TlsStream& stream) {
  const unsigned char* version = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(stream.native_handle(), &version, &size);
  return {reinterpret_cast<const char*>(version), size};
}

}  // namespace

asio::ssl::context make_tls_context(const Credentials& credentials) {
  asio::ssl::context context(asio::ssl::context::tlsv13);
  context.add_certificate_authority(asio::buffer(credentials.authority));
  context.set_verify_mode(asio::ssl::verify_peer);
  if (!credentials.certificate.empty()) {
    context.use_certificate(asio::buffer(credentials.certificate), asio::ssl::context::pem);
    context.use_private_key(asio::buffer(credentials.key), asio::ssl::context::pem);
  }
  SSL_CTX* native = context.native_handle();
  SSL_CTX_set_ciphersuites(native, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(native, 0);
  SSL_CTX_set_mode(native, SSL_MODE_NO_AUTO_CHAIN);  // The peer has the CA's certificate already.
  const auto offered = alpn_list(kWireVersion);
  SSL_CTX_set_alpn_protos(native, offered.data(), offered.size());
  SSL_CTX_set_alpn_select_cb(native, choose_version, nullptr);
  return context;
}

void ask_for_errand(TlsStream& stream) {
  const auto offered = alpn_list(kErrandVersion);
  SSL_set_alpn_protos(stream.native_handle(), offered.data(), offered.size());
}

bool is_errand(TlsStream& stream) { return version_of(stream) == kErrandVersion; }

Identity verified_peer(TlsStream& stream) {
  if (version_of(stream) != kWireVersion && !is_errand(stream)) {
    throw Fault(FaultKind::bad_input, "wrong_version", "the peer does not speak " + std::string(kWireVersion));
  }
  const X509* certificate = SSL_get0_peer_certificate(stream.native_handle());
  return certificate ? openssl::identity_of(*certificate) : Identity();
}

void tune_socket(asio::ip::tcp::socket& socket, const LinkSettings& link) {
  const auto set = [&](int level, int option, int value) {
    setsockopt(socket.native_handle(), level, option, &value, sizeof(value));
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentKernelBytes);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleS);
  set(IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveIntervalS);
  if (link.mbit_s > 0) set(SOL_SOCKET, SO_RCVBUF, kCappedReceiveBytes);
}

}  // namespace dlvr
