// Calls that change what a name stands for. Each is bound to what has the name now, so a copy of it that a stalled
// gateway carries out later does no harm. See `as_of` in docs/api.md.
#pragma once

#include "common/protocol/outdated.h"
#include "tools/client/client.h"

namespace dlvr {

// For a call that destroys nothing. `call` gets the query to send, until that is not outdated.
template <class Call>
auto as_of_now(Call call) {
  for (int64_t revision = 0;;) {
    try {
      return call("?as_of=" + std::to_string(revision));
    } catch (const Outdated& outdated) {
      revision = outdated.revision;
    }
  }
}

// As Client::call_json. If it throws, `as_of` has the revision that the change was bound to, or 0.
Json call_for_change(Client& client, const std::string& method, const std::string& path, const Json& body = nullptr,
                     int64_t* as_of = nullptr);

}  // namespace dlvr
