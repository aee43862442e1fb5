#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "protocol/brick_key.h"

namespace dlvr {

class Brick;

// A brick in memory. In the simulator there is only its size.
struct Loaded {
  std::shared_ptr<const Brick> brick;
  size_t bytes = 0;
};

// Keeps the most recently used bricks within a memory limit. The coarsest level goes last, since every frame's floor
// needs it, unless it would leave the finer ones no room. Thread-safe.
class Shelf {
 public:
  // Memory that a process has never touched can cost ten times as much as reading a small brick again, from the
  // system's cache into memory that is reused. So a small, fine brick is kept only at its `reads_to_keep`-th read.
  static constexpr int kReadsToKeep = 10;
  explicit Shelf(size_t limit_bytes, int reads_to_keep = kReadsToKeep)
      : limit_bytes_(limit_bytes), reads_to_keep_(reads_to_keep) {}

  bool has(const BrickKey& key) const;
  std::optional<Loaded> use(const BrickKey& key);
  // A brick that has just been read.
  void offer(const BrickKey& key, const Loaded& loaded);
  // Every level of this block or region.
  void forget(BrickKey item);
  void clear();

  // The most recently used large bricks, up to `most` of them.
  std::vector<BrickTag> large_bricks(size_t most) const;

  size_t used_bytes() const;
  size_t limit_bytes() const { return limit_bytes_; }

 private:
  // Bricks of one kind, the least recently used first.
  struct Row {
    std::list<BrickKey> ages;
    size_t bytes = 0;
  };
  struct Kept {
    Loaded loaded;
    std::list<BrickKey>::iterator age;
  };

  Row& row_of(const BrickKey& key) { return key.level == kCoarsest ? coarse_ : fine_; }
  void remove(BrickKey key);

  const size_t limit_bytes_;
  const int reads_to_keep_;
  mutable std::mutex mutex_;
  std::map<BrickKey, Kept> kept_;
  Row fine_, coarse_;
  std::vector<BrickTag> large_;    // The least recently used first.
  std::map<BrickKey, int> reads_;  // Of bricks that are not kept yet.
};

}  // namespace dlvr
