#include "queue/shelf.h"

#include <algorithm>

namespace dlvr {
namespace {

constexpr size_t kMostCounted = 1 << 14;

// The share of the limit that finer bricks cannot take from the coarsest level.
constexpr double kCoarseShare = 0.75;

bool is_large(const Loaded& loaded) { return loaded.bytes >= kLargeBrickBytes; }

}  // namespace

bool Shelf::has(const BrickKey& key) const {
  const std::scoped_lock lock(mutex_);
  return kept_.contains(key);
}

std::optional<Loaded> Shelf::use(const BrickKey& key) {
  const std::scoped_lock lock(mutex_);
  const auto found = kept_.find(key);
  if (found == kept_.end()) return std::nullopt;
  std::list<BrickKey>& ages = row_of(key).ages;
  ages.splice(ages.end(), ages, found->second.age);
  if (is_large(found->second.loaded)) {
    std::erase(large_, tag_of(key));
    large_.push_back(tag_of(key));
  }
  return found->second.loaded;
}

void Shelf::offer(const BrickKey& key, const Loaded& loaded) {
  const std::scoped_lock lock(mutex_);
  if (key.level < kCoarsest && !is_large(loaded)) {
    if (reads_.size() >= kMostCounted) reads_.clear();
    if (++reads_[key] < reads_to_keep_) return;
    reads_.erase(key);
  }
  remove(key);  // Another thread may have read it too.
  Row& row = row_of(key);
  kept_[key] = {loaded, row.ages.insert(row.ages.end(), key)};
  row.bytes += loaded.bytes;
  if (is_large(loaded)) large_.push_back(tag_of(key));
  while (fine_.bytes + coarse_.bytes > limit_bytes_) {
    remove((coarse_.bytes > kCoarseShare * limit_bytes_ ? coarse_ : fine_).ages.front());
  }
}

void Shelf::forget(BrickKey item) {
  const std::scoped_lock lock(mutex_);
  for (item.level = 0; item.level < kLevels; ++item.level) remove(item);
}

void Shelf::clear() {
  const std::scoped_lock lock(mutex_);
  while (!kept_.empty()) remove(kept_.begin()->first);
}

void Shelf::remove(BrickKey key) {
  const auto found = kept_.find(key);
  if (found == kept_.end()) return;
  const auto& [loaded, age] = found->second;
  if (is_large(loaded)) std::erase(large_, tag_of(key));
  row_of(key).bytes -= loaded.bytes;
  row_of(key).ages.erase(age);
  kept_.erase(found);
}

std::vector<BrickTag> Shelf::large_bricks(size_t most) const {
  const std::scoped_lock lock(mutex_);
  return {large_.end() - std::min(most, large_.size()), large_.end()};
}

size_t Shelf::used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return fine_.bytes + coarse_.bytes;
}

}  // namespace dlvr
