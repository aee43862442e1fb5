#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "common/protocol/evidence.pb.h"
#include "common/volume/keys.h"
#include "holder/store/disk.h"

namespace dlvr {

// A receipt says that the catalog has recorded an upload to this holder. It tells a saved copy from what a refused
// upload has left, and shows when the catalog has gone back. See docs/internals/formats.md. Thread-safe.
class Receipts {
 public:
  static constexpr std::string_view kSuffix = ".receipts";

  explicit Receipts(Disk& disk);

  // Returns once they are synced. Throws a Fault, "disk_failed".
  void keep(const wire::KeepReceipts& request);

  // Leaves out those that are damaged or unreadable, so the lack of one proves nothing.
  wire::ReceiptsKept read(const TimestepKey& timestep) const;

  // Those of any dataset that `is_wanted` takes.
  wire::ReceiptsKept read_if(const std::function<bool(const BlockKey&)>& is_wanted) const;
  // Drops the receipts of the datasets that `noted` has as deleted.
  void complete(const wire::NotedDatasets& noted);

 private:
  Disk& disk_;
  mutable std::mutex mutex_;
  std::set<DatasetId> datasets_;  // Those that have a file.
};

}  // namespace dlvr
