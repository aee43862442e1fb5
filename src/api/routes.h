// The calls of the HTTP API, apart from how HTTP is read and written.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "api/context.h"

namespace dlvr {

class Caller;

struct Answer {
  int status = 200;
  std::string body;
  std::string_view content_type = "application/json";
};

struct Call {
  ApiContext& api;
  Caller& caller;
  Time arrived;
  User user;
  std::vector<std::string> names;  // What stood in the path for each "*" of the route, decoded.
  std::string body;
};

enum class Body { none, request, other, block };

struct Route {
  std::string_view method, path;
  std::optional<Rights> rights;  // None: it needs no token.
  Body body;
  Async<Answer> (*answer)(Call&);  // Null for the WebSocket.
};

// Fills in `names`. Throws a not_found Fault.
const Route& find_route(std::string_view method, std::string_view target, std::vector<std::string>& names);

// The most that the call's body may hold. Throws if the call can be refused without reading the body.
Async<size_t> admit_body(const Route& route, const Call& call, std::optional<uint64_t> stated_bytes);

Answer refusal_answer(const Fault& fault);

}  // namespace dlvr
