#pragma once

#include <cstdint>

#include "common/base/fault.h"

namespace dlvr {

// What a call was to change is newer than what its caller has seen. See `as_of` in docs/api.md.
struct Outdated : Fault {
  explicit Outdated(int64_t revision)
      : Fault(FaultKind::conflict, "outdated", "it has been changed or made anew meanwhile, and is left as it is now"),
        revision(revision) {}

  int64_t revision;  // The catalog's, now.
};

}  // namespace dlvr
