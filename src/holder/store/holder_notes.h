#pragma once

#include <mutex>

#include "common/protocol/evidence.pb.h"
#include "holder/store/disk.h"

namespace dlvr {

// A holder's list of all holders, so that a new catalog can tell who is missing. Thread-safe.
class HolderNotes {
 public:
  // A damaged file counts as none, so that a gateway sends the list again.
  explicit HolderNotes(Disk& disk);

  // Never forgets a holder: a catalog that leaves one out may be the one that has forgotten it.
  // If `since` is not 0, the list has only what has changed since the one with that digest, and is ignored without it.
  void keep(const wire::HolderList& list, uint64_t since = 0);

  // Empty if that is its digest_of_names().
  wire::HolderList read(uint64_t unless_names = 0) const;
  uint64_t digest() const;

 private:
  Disk& disk_;
  mutable std::mutex mutex_;
  wire::HolderList list_;
};

}  // namespace dlvr
