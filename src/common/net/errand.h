// An errand is a connection that uses TLS only to say one thing, and is a bare socket afterwards. It can then carry the
// TLS of two other ends. Private to net/.
#pragma once

#include <optional>

#include "common/net/tls.h"
#include "common/protocol/reach.pb.h"

namespace dlvr {

// These run on the stream's own thread. The dialler must send nothing more until it has heard from the other end, whose
// TLS would swallow it.
Async<> say_errand(TlsStream& stream, const wire::Errand& errand);
// After the handshake. Gives nothing if this is an ordinary connection.
Async<std::optional<wire::Errand>> hear_errand(TlsStream& stream);

// Nothing may be under way on it.
asio::ip::tcp::socket move_to(asio::io_context& loop, asio::ip::tcp::socket& socket);

}  // namespace dlvr
