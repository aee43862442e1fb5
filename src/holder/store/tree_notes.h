#pragma once

#include <mutex>
#include <set>

#include "common/protocol/copy.h"
#include "holder/store/disk.h"

namespace dlvr {

// A holder's copies of the trees of refined timesteps, for a recovery. Its packs can be read without them. Thread-safe.
class TreeNotes {
 public:
  // It reads only the files' names.
  explicit TreeNotes(Disk& disk);

  // Touches no disk.
  std::vector<TreeKey> list() const;

  // Returns once a good note is synced. `splits` is BlockTree::packed(). Throws a Fault, "disk_failed".
  void keep(const TimestepKey& of, std::string_view splits);

  // Nothing unless it has a good note. One that is damaged or gone is then no longer listed, so that a gateway sends it
  // again.
  std::optional<wire::TreeNote> read(const TreeKey& key);

  void drop(DatasetId dataset);

 private:
  std::optional<wire::TreeNote> load(const TreeKey& key);

  Disk& disk_;
  std::mutex disk_mutex_;
  mutable std::mutex keys_mutex_;
  std::set<TreeKey> keys_, unlisted_;  // The second have files that may be damaged.
};

}  // namespace dlvr
