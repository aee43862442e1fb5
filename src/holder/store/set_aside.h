#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <set>

#include "common/protocol/evidence.pb.h"
#include "holder/store/store.h"

namespace dlvr {

// Marks on the copies that seem unwanted. The store goes on listing them, so taking one back only removes its mark.
// The marks of superseded and withdrawn copies are on disk, since they tell `dlvr recover` what was never saved.
// Thread-safe.
class SetAsideMarks {
 public:
  using Date = std::chrono::system_clock::time_point;

  // `orphan_age` and `keep` are policy.orphan_age_s and policy.set_aside_s.
  SetAsideMarks(Store& store, Duration orphan_age, Duration keep);

  wire::CopiesSetAside apply(const wire::SetAside& request, Date now);

  // Whether it has that mark, or may have it after a restart. Touches no disk.
  bool is_withdrawn(const BlockKey& key) const;

  // Of the superseded copies, and of the unsaved ones that are too old to be on their way to the catalog. Touches no
  // disk.
  uint64_t bytes(Date now) const;

 private:
  struct Mark {
    Date since;
    bool superseded = false, refused = false, withdrawn = false;
  };

  bool is_overdue(const Mark& mark, Date now) const { return !mark.superseded && now - mark.since >= orphan_age_; }
  wire::SupersededCopies lasting() const;
  std::vector<ItemKey> change(const wire::SetAside& request, Date now);
  wire::CopiesSetAside list(Date now) const;

  Store& store_;
  const Duration orphan_age_, keep_;
  std::mutex applying_;
  std::string on_disk_;       // The file's message.
  mutable std::mutex mutex_;  // For the rest.
  std::map<BlockKey, Mark> marks_;
  std::set<BlockKey> withdrawn_;  // Loses a key only once the file has.
};

}  // namespace dlvr
