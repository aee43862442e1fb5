#pragma once

#include "common/base/hash.h"
#include "common/node/node.h"

namespace dlvr {

// Tells a data folder of this cluster from another's. A new site changes it, so the catalog keeps the earlier ones.
inline uint64_t authority_checksum(Node& node) {
  return checksum(std::as_bytes(std::span(node.endpoint().credentials().authority)));
}

}  // namespace dlvr
