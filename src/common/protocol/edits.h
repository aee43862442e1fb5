#pragma once

#include <numeric>

#include "common/protocol/edits.pb.h"

namespace dlvr {

inline uint64_t from_wire(const wire::Edits& edits) {
  return std::accumulate(edits.counts().begin(), edits.counts().end(), uint64_t{0});
}

}  // namespace dlvr
