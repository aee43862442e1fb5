#pragma once

#include <string>
#include <vector>

namespace dlvr {

// A broken promise.
struct Violation {
  std::string kind;    // A stable code, such as "order.inversion".
  std::string detail;  // For a person.
};

// Every check appends what it finds.
using Violations = std::vector<Violation>;

}  // namespace dlvr
