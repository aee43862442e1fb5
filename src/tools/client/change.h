#pragma once

#include "tools/client/client.h"

namespace dlvr {

// Client::call_json, for a call that changes what a name stands for. It binds the call to what has the name now, so a
// copy of it that a stalled gateway carries out later does no harm. See `as_of` in docs/api.md.
Json call_for_change(Client& client, const std::string& method, const std::string& path, const Json& body = nullptr);

}  // namespace dlvr
