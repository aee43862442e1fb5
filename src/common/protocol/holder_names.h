// Lets a holder show that it knows of no holder that the catalog lacks, without sending its list of them all.
#pragma once

#include "common/base/hash.h"
#include "common/protocol/evidence.pb.h"

namespace dlvr {

inline bool is_noted_as_released(const wire::HolderList::Holder& note) { return note.draining() && !note.emptying(); }

// Of those that are not released, in any order.
inline uint64_t digest_of_names(const wire::HolderList& list) {
  uint64_t digest = 0;
  for (const wire::HolderList::Holder& holder : list.holders()) {
    if (!is_noted_as_released(holder)) digest += checksum(std::as_bytes(std::span(holder.name())));
  }
  return digest;
}

}  // namespace dlvr
