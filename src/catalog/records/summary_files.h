#pragma once

#include <boost/asio/thread_pool.hpp>

#include <filesystem>
#include <map>
#include <memory>

#include "catalog/records/replica.h"
#include "common/net/async.h"

namespace dlvr {

// Copies of whole timesteps' summaries on a gateway's disk. They are only a cache: nothing is synced, and a file counts
// only if its checksum holds, and it is of the same blocks and the same catalog. Block tables must be complete.
class SummaryFiles {
 public:
  // They also take at most a quarter of the room that the disk has without them.
  SummaryFiles(std::filesystem::path folder, uint64_t limit_bytes, const Directory& directory);

  size_t size() const { return files_.size(); }
  bool has(const BlockTable& block_table) const;
  bool has_room_for(const BlockTable& block_table) const;

  // Throws a Fault if the file is gone or damaged, and then no longer has it.
  Async<std::vector<Summary>> read(BlockTable block_table);

  // These take turns. After a failure, which is only logged, there is no room for a while.
  Async<> open();
  Async<> write(std::shared_ptr<const TimestepFacts> facts);
  Async<> remove_deleted();

 private:
  struct File {
    uint64_t seal = 0, bytes = 0;
  };

  uint64_t seal_of(const TimestepKey& key, Fingerprint content) const;
  std::filesystem::path path_of(const TimestepKey& key) const;
  Async<bool> change(std::function<void()> work);

  const std::filesystem::path folder_;
  const uint64_t limit_bytes_;
  const Directory& directory_;
  std::map<TimestepKey, File> files_;
  uint64_t used_bytes_ = 0, free_bytes_ = 0;
  Time resting_until_;
  asio::thread_pool threads_{3};  // Its own, since a disk may hang.
};

}  // namespace dlvr
