#pragma once

#include <optional>
#include <string_view>

#include "gateway/api/resolver.h"

namespace dlvr {

// A message from a stream's client. It has either a request or a fault.
struct StreamRequest {
  // Never throws.
  static StreamRequest parse(std::string_view text);
  // For one that is refused whatever it says. Only looks for its seq, which is far cheaper.
  static StreamRequest refused(std::string_view text, Fault fault);

  std::optional<int64_t> seq;
  std::optional<ParsedRequest> request;
  std::optional<Fault> fault;
};

}  // namespace dlvr
