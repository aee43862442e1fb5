#pragma once

#include <cstdint>

#include "common/base/hash.h"
#include "common/protocol/storage.pb.h"

namespace dlvr {

// A stretch of one holder's life in which it has lost no copy. An audit says nothing of a later one.
struct HolderRun {
  static HolderRun of(const wire::Inventory& inventory) { return {inventory.stamp().boot_id(), inventory.losses()}; }

  // For the director's report, which names thousands.
  uint32_t mark() const { return static_cast<uint32_t>(scramble(boot_id + losses)); }
  bool operator==(const HolderRun&) const = default;

  uint64_t boot_id = 0, losses = 0;
};

}  // namespace dlvr
