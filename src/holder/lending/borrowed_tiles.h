#pragma once

#include <map>
#include <mutex>

#include "holder/lending/loan.h"
#include "holder/queue/brick_cache.h"

namespace dlvr {

// What a holder has borrowed. It is only a cache, in memory. Thread-safe.
class BorrowedTiles {
 public:
  // It takes up to a quarter of the cache's limit, and only while it needs it.
  explicit BorrowedTiles(BrickCache& cache) : cache_(cache), limit_bytes_(cache.limit_bytes() / 4) {}

  // Lending a brick on does not count as using it, so a copy fades unless it is drawn from.
  std::optional<CheckedTiles> find(const BrickKey& key) const;
  // Adds to what it has, and counts as a use. The least recently used bricks make room.
  void keep(const BrickKey& key, const CheckedTiles& more, Time now);
  void drop_unused_since(Time time);

  size_t used_bytes() const;
  size_t limit_bytes() const { return limit_bytes_; }

  // For gateways: all that it has, or what has changed since the last such call.
  wire::Lending list() const;
  wire::Lending take_changes();

 private:
  struct Kept {
    CheckedTiles copy;
    size_t memory_bytes = 0, coded_bytes = 0;
    Time used;
  };

  std::map<BrickKey, Kept>::iterator drop(std::map<BrickKey, Kept>::iterator kept);

  BrickCache& cache_;
  const size_t limit_bytes_;
  mutable std::mutex mutex_;
  std::map<BrickKey, Kept> kept_;
  std::map<BrickTag, size_t> changes_;
  size_t used_bytes_ = 0;
};

}  // namespace dlvr
