#pragma once

#include <stdexcept>
#include <string>
#include <utility>

namespace dlvr {

// The values are the HTTP statuses that a gateway answers with.
enum class FaultKind {
  bad_input = 400,
  unauthenticated = 401,
  forbidden = 403,
  not_found = 404,
  conflict = 409,
  too_large = 413,
  over_limit = 429,
  unavailable = 503,
};

// An expected failure: bad input, a lost peer, a damaged or full disk. `reason` is a short, stable code, and `what()`
// is for a person.
class Fault : public std::runtime_error {
 public:
  Fault(FaultKind kind, std::string reason, const std::string& message)
      : std::runtime_error(message), kind(kind), reason(std::move(reason)) {}

  FaultKind kind;
  std::string reason;
};

}  // namespace dlvr
