#pragma once

#include "gateway/api/caller.h"

namespace dlvr {

// Answers a connection's calls, one after another, until it closes. `tls` is null for plain HTTP.
Async<> serve_http(ApiContext& api, asio::ip::tcp::socket socket, asio::ssl::context* tls);

}  // namespace dlvr
