// One call of the HTTP API and its answer, apart from how HTTP is read and written.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "api/context.h"
#include "protocol/frame_json.h"

namespace dlvr {

class Caller;

struct Call {
  // The name at `index`, as a number. Throws a Fault that calls it `what`.
  uint32_t number(size_t index, const char* what) const;

  ApiContext& api;
  Caller& caller;
  Time arrived;
  User user;
  std::vector<std::string> names;  // What stood in the path for each "*" of the route, decoded.
  std::string_view query;
  std::string body;
};

struct Answer {
  int status = 200;
  std::string body;
  std::string_view content_type = "application/json";
};

inline Answer json_answer(const Json& json) { return {200, dump(json)}; }
inline Answer refusal_answer(const Fault& fault) { return {static_cast<int>(fault.kind), dump(refusal_json(fault))}; }

}  // namespace dlvr
