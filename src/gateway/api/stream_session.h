#pragma once

#include <boost/beast/http/message.hpp>

#include "gateway/api/caller.h"

namespace dlvr {

// Accepts a WebSocket whose request has passed every check, and serves it until it closes.
Async<> serve_stream(ApiContext& api, std::shared_ptr<Caller> caller, boost::beast::http::request_header<> upgrade,
                     Permit permit, std::string subprotocol);

}  // namespace dlvr
