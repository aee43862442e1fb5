#include "holder/lending/borrowed_tiles.h"

#include <algorithm>

namespace dlvr {
namespace {

void add_entry(wire::Lending& message, BrickTag brick, size_t bytes) {
  message.add_bricks(brick);
  message.add_bytes(bytes);
}

}  // namespace

std::optional<CheckedTiles> BorrowedTiles::find(const BrickKey& key) const {
  const std::scoped_lock lock(mutex_);
  const auto kept = kept_.find(key);
  return kept == kept_.end() ? std::nullopt : std::optional(kept->second.copy);
}

void BorrowedTiles::keep(const BrickKey& key, const CheckedTiles& more, Time now) {
  const std::scoped_lock lock(mutex_);
  CheckedTiles copy = more;
  Kept& kept = kept_.try_emplace(key, Kept{more}).first->second;
  copy.tiles.merge(kept.copy.tiles);
  const TileIndex& index = copy.tiles.index();
  const size_t coded_bytes = 1 + bytes_of(index.pieces(index.nothing(), copy.tiles.depths()));
  if (coded_bytes != kept.coded_bytes) changes_[tag_of(key)] = coded_bytes;
  const size_t memory_bytes = copy.tiles.memory_bytes();
  used_bytes_ += memory_bytes - kept.memory_bytes;
  cache_.set_reserved(used_bytes_);
  kept = {std::move(copy), memory_bytes, coded_bytes, now};
  if (memory_bytes > limit_bytes_) drop(kept_.find(key));
  while (used_bytes_ > limit_bytes_)
    drop(std::ranges::min_element(kept_, {}, [](const auto& entry) { return entry.second.used; }));
}

void BorrowedTiles::drop_unused_since(Time time) {
  const std::scoped_lock lock(mutex_);
  for (auto kept = kept_.begin(); kept != kept_.end();) kept = kept->second.used < time ? drop(kept) : std::next(kept);
}

std::map<BrickKey, BorrowedTiles::Kept>::iterator BorrowedTiles::drop(std::map<BrickKey, Kept>::iterator kept) {
  used_bytes_ -= kept->second.memory_bytes;
  cache_.set_reserved(used_bytes_);
  changes_[tag_of(kept->first)] = 0;
  return kept_.erase(kept);
}

size_t BorrowedTiles::used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return used_bytes_;
}

wire::Lending BorrowedTiles::list() const {
  const std::scoped_lock lock(mutex_);
  wire::Lending message;
  for (const auto& [key, kept] : kept_) add_entry(message, tag_of(key), kept.coded_bytes);
  return message;
}

wire::Lending BorrowedTiles::take_changes() {
  const std::scoped_lock lock(mutex_);
  wire::Lending message;
  for (const auto& [brick, bytes] : std::exchange(changes_, {})) add_entry(message, brick, bytes);
  return message;
}

}  // namespace dlvr
