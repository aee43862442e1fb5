#pragma once

#include "api/caller.h"

namespace dlvr {

// Answers a connection's calls, one after another, until it closes.
Async<> serve_http(ApiContext& api, std::shared_ptr<Caller> caller);

}  // namespace dlvr
