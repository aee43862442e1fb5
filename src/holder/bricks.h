#pragma once

#include <list>
#include <map>
#include <mutex>

#include "protocol/work.h"
#include "render/caster.h"
#include "store/store.h"

namespace dlvr {

// Reads what tasks draw from, and keeps the most recently used within a memory limit. The coarsest level goes last,
// since every frame's floor needs it. Thread-safe.
class BrickCache {
 public:
  // Memory that a process has never touched can cost ten times as much as reading a small brick again, from the
  // system's cache into memory that is reused. So a small, fine brick is kept only at its `reads_to_keep`-th read.
  BrickCache(Store& store, size_t limit_bytes, int reads_to_keep = 1);

  // Throws a Fault if a copy is absent or damaged.
  Scene scene_for(const Subject& subject, const Task& task);

  // How much scene_for would have to read.
  double cold_bytes(const Subject& subject, const Task& task) const;

  // Reads a region's coarsest level ahead of its first frame, if there is room. Throws a Fault if it is gone.
  void warm(const RegionKey& region);

  size_t used_bytes() const;

 private:
  struct Key {
    ItemKey item;
    Level level;
    auto operator<=>(const Key&) const = default;
  };
  struct Kept {
    std::shared_ptr<const Brick> brick;
    std::list<Key>::iterator age;
  };

  template <class Visit>
  static void for_each_block(const Subject& subject, const Task& task, Visit visit);
  std::shared_ptr<const Brick> get(const Geometry& geometry, const Key& key);
  std::list<Key>& ages_of(const Key& key) { return key.level == kCoarsest ? coarse_ages_ : fine_ages_; }
  void forget(const Key& key);
  void forget_item(const ItemKey& item);

  Store& store_;
  const size_t limit_bytes_;
  const int reads_to_keep_;
  mutable std::mutex mutex_;
  std::map<Key, Kept> kept_;
  std::list<Key> fine_ages_, coarse_ages_;  // The least recently used first.
  std::map<Key, int> reads_;                // Of bricks that are not kept yet.
  size_t used_bytes_ = 0;
};

}  // namespace dlvr
