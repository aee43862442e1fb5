#include "holder/bricks.h"

namespace dlvr {
namespace {

constexpr size_t kSmallBytes = 4 << 20;
constexpr size_t kMostCounted = 1 << 14;

}  // namespace

BrickCache::BrickCache(Store& store, size_t limit_bytes, int reads_to_keep)
    : store_(store), limit_bytes_(limit_bytes), reads_to_keep_(reads_to_keep) {
  store.listen([this](const StoreChange& change) {
    const std::scoped_lock lock(mutex_);
    for (const BlockKey& block : change.blocks_removed) forget_item(block);
    for (const RegionKey& region : change.regions_removed) forget_item(region);
  });
}

// Calls visit(offset in the box, key, whether the key is new) for each block that is drawn.
template <class Visit>
void BrickCache::for_each_block(const Subject& subject, const Task& task, Visit visit) {
  const Geometry& geometry = subject.geometry;
  const std::vector<Level>& levels = *task.levels;
  if (task.region) {
    const IndexBox cell = geometry.cell_around(task.blocks.low, region_edge(geometry.block, task.region));
    const RegionKey region{subject.timestep, task.region, geometry.block_id(cell.low), subject.content};
    std::array<bool, kLevels> seen{};
    for (size_t n = 0; n < levels.size(); ++n) {
      if (levels[n] != kMissing) visit(n, Key{region, levels[n]}, !std::exchange(seen[levels[n]], true));
    }
    return;
  }
  auto fingerprint = task.fingerprints.begin();
  for (size_t n = 0; n < levels.size(); ++n) {
    if (levels[n] == kMissing) continue;
    visit(n, Key{BlockKey{subject.timestep, geometry.block_id(task.blocks.at(n)), *fingerprint++}, levels[n]}, true);
  }
}

Scene BrickCache::scene_for(const Subject& subject, const Task& task) {
  Scene scene{task.blocks, {}};
  scene.bricks.resize(task.levels->size());
  std::array<std::shared_ptr<const Brick>, kLevels> latest;
  for_each_block(subject, task, [&](size_t offset, const Key& key, bool is_new) {
    if (is_new) latest[key.level] = get(subject.geometry, key);
    scene.bricks[offset] = latest[key.level];
  });
  return scene;
}

double BrickCache::cold_bytes(const Subject& subject, const Task& task) const {
  LevelCounts cold{};
  const std::scoped_lock lock(mutex_);
  for_each_block(subject, task, [&](size_t, const Key& key, bool is_new) {
    if (is_new && !kept_.contains(key)) ++cold[key.level];
  });
  return bytes_drawn_from(subject.geometry, task.blocks, cold, task.region);
}

void BrickCache::warm(const RegionKey& region) {
  const std::optional<Geometry> geometry = store_.geometry_of(region);
  if (geometry && used_bytes() < limit_bytes_ / 2) get(*geometry, {region, kCoarsest});
}

size_t BrickCache::used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return used_bytes_;
}

std::shared_ptr<const Brick> BrickCache::get(const Geometry& geometry, const Key& key) {
  std::list<Key>& ages = ages_of(key);
  std::unique_lock lock(mutex_);
  if (const auto found = kept_.find(key); found != kept_.end()) {
    ages.splice(ages.end(), ages, found->second.age);
    return found->second.brick;
  }
  lock.unlock();
  std::shared_ptr<const Brick> brick = make_brick(geometry, store_.read(key.item, key.level));
  lock.lock();
  if (key.level < kCoarsest && memory_bytes(*brick) < kSmallBytes) {
    if (reads_.size() >= kMostCounted) reads_.clear();
    if (++reads_[key] < reads_to_keep_) return brick;
    reads_.erase(key);
  }
  forget(key);  // Another thread may have read it too.
  kept_[key] = {brick, ages.insert(ages.end(), key)};
  used_bytes_ += memory_bytes(*brick);
  while (used_bytes_ > limit_bytes_) forget(Key(fine_ages_.empty() ? coarse_ages_.front() : fine_ages_.front()));
  return brick;
}

void BrickCache::forget(const Key& key) {
  const auto found = kept_.find(key);
  if (found == kept_.end()) return;
  used_bytes_ -= memory_bytes(*found->second.brick);
  ages_of(key).erase(found->second.age);
  kept_.erase(found);
}

void BrickCache::forget_item(const ItemKey& item) {
  for (Level level = 0; level < kLevels; ++level) forget({item, level});
}

}  // namespace dlvr
