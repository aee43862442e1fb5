// Which call a method and a path mean, and what it takes to make it.
#pragma once

#include "gateway/api/call.h"

namespace dlvr {

enum class Body { none, request, other, block };

struct Route {
  CallKind kind() const {
    if (path == "/v1/frames") return CallKind::frame;
    if (path == "/v1/status" || path == "/v1/gateways" || path.starts_with("/v1/recovery")) return CallKind::rescue;
    return rights == Rights::read ? CallKind::read : CallKind::change;
  }

  bool writes() const { return rights > Rights::read && method != "GET"; }
  Pins pins() const {
    if (path.starts_with("/v1/datasets/")) return Pins::as_of_or_id;
    const bool changes_a_name =
        path.starts_with("/v1/tokens") || path.starts_with("/v1/gateways") || path.starts_with("/v1/holders");
    return changes_a_name && !path.ends_with("/check") ? Pins::as_of : Pins::none;
  }

  std::string_view method, path;
  std::optional<Rights> rights;  // None: it needs no token.
  Body body;
  Async<Answer> (*answer)(Call&);  // Null for the WebSocket.
};

// Fills in the call's names and query. Throws a not_found Fault.
const Route& find_route(std::string_view method, std::string_view target, Call& call);

// The most that the call's body may hold. Throws if the call can be refused without reading the body.
Async<size_t> admit_body(const Route& route, Call& call, std::optional<uint64_t> stated_bytes);

}  // namespace dlvr
