// How our connections use TCP and TLS. Private to net/.
#pragma once

#include <boost/asio/ssl.hpp>

#include "common/net/credentials.h"
#include "common/net/shaped_socket.h"

namespace dlvr {

using TlsStream = asio::ssl::stream<ShapedSocket<>>;

// For both ends. It trusts the credentials' authority alone, and lets a client come without a certificate.
asio::ssl::context make_tls_context(const Credentials& credentials);

// After the handshake. Throws a Fault if the peer speaks another version.
Identity verified_peer(TlsStream& stream);

// See errand.h. The dialler asks for one before the handshake.
void ask_for_errand(TlsStream& stream);
bool is_errand(TlsStream& stream);

// Keeps the kernel's queues short, since lanes cannot overtake inside them.
void tune_socket(asio::ip::tcp::socket& socket, const LinkSettings& link);

}  // namespace dlvr
