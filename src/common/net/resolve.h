#pragma once

#include <boost/asio/ip/tcp.hpp>

#include <vector>

#include "common/net/address.h"
#include "common/net/async.h"

namespace dlvr {

// Looks a host up. Asio's own resolver has one thread, on which one silent name holds up all others, and it cannot be
// cancelled. This gives each name a thread, and can be. Throws a system_error.
Async<std::vector<asio::ip::tcp::endpoint>> resolve_host(HostPort where);

}  // namespace dlvr
