// The disk's errors, as a store's callers see them.
#pragma once

#include "common/base/fault.h"
#include "holder/store/disk.h"

namespace dlvr {

inline Fault disk_full() { return {FaultKind::unavailable, "disk_full", "the holder has no room"}; }

// The error is the file's or the disk's own, and no shortage.
struct MediaFault : Fault {
  using Fault::Fault;
};

template <class Work>
auto on_disk(Work work) {
  try {
    return work();
  } catch (const std::system_error& error) {
    if (error.code().value() == ENOSPC || error.code().value() == EDQUOT) throw disk_full();
    const std::string message = std::string("the holder's disk failed: ") + error.what();
    if (!is_shortage(error)) throw MediaFault(FaultKind::unavailable, "disk_failed", message);
    throw Fault(FaultKind::unavailable, "disk_failed", message);
  }
}

}  // namespace dlvr
