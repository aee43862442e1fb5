#pragma once

#include <stop_token>

#include "common/base/fault.h"

namespace dlvr {

// Cheap enough to call for every block.
inline void throw_if_stopped(const std::stop_token& stop) {
  if (stop.stop_requested()) throw Fault(FaultKind::unavailable, "cancelled", "the view is no longer wanted");
}

}  // namespace dlvr
