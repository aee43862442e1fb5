#pragma once

#include "common/net/endpoint.h"

namespace dlvr {

// Endpoint::dial_shared for a holder as a gateway has named it, in a wire::Source or a wire::IngestHolder.
template <class Source>
Async<ConnectionPtr> dial_source(Endpoint& endpoint, const Source& source, Duration timeout = std::chrono::seconds(5)) {
  return endpoint.dial_shared(source.address(), Role::holder, source.name(), timeout,
                              source.has_detour() ? &source.detour() : nullptr);
}

}  // namespace dlvr
