#include "holder/queue/brick_cache.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace dlvr {
namespace {

constexpr size_t kMostUnkeptRecords = 1 << 14;

// A use counts half after this many more, for each brick that is kept.
constexpr double kHalfLifeUsesPerBrick = 16, kLeastHalfLifeUses = 512;

// A seek takes about as long as reading this much.
constexpr double kSeekBytes = 256 << 10;
constexpr double kSketchWeight = 4;

// Memory that a process has never touched costs several times as much as decoding into memory that is reused.
constexpr double kUsesToKeepSmall = 4, kUsesToKeepLarge = 8;

constexpr int kCoded = static_cast<int>(BrickForm::coded), kDecoded = static_cast<int>(BrickForm::decoded);

double worth(const BrickKey& key, double uses, int form, size_t bytes) {
  if (form == kDecoded) return uses;
  return uses + std::log2((1 + kSeekBytes / (bytes + 1)) * (key.level == kCoarsest ? kSketchWeight : 1));
}

}  // namespace

BrickCache::Record& BrickCache::record_of(const BrickKey& key) {
  if (records_.size() > kMostUnkeptRecords + rows_[kCoded].ranks.size() + rows_[kDecoded].ranks.size())
    boost::unordered::erase_if(
        records_, [](const auto& entry) { return !entry.second.kept[kCoded] && !entry.second.kept[kDecoded]; });
  constexpr double kUnusedHalfLives = 8;
  if (key.bits < kEveryBit) bits_met_.insert(key.bits);
  return records_.try_emplace(key, Record{half_lives_ - kUnusedHalfLives}).first->second;
}

void BrickCache::update_ranks() {
  for (const BrickKey& key : std::exchange(used_since_ranked_, {})) {
    const auto found = records_.find(key);
    if (found == records_.end()) continue;
    unlink(key, found->second);
    link(key, found->second);
  }
}

void BrickCache::link(const BrickKey& key, Record& record) {
  record.ranked_uses = record.uses;
  for (const int form : {kCoded, kDecoded}) {
    const std::optional<Loaded>& kept = record.kept[form];
    if (!kept) continue;
    rows_[form].ranks.emplace(worth(key, record.uses, form, kept->bytes), key);
    rows_[form].bytes += kept->bytes;
    if (kept->is_large && key.bits == kEveryBit) large_.emplace(record.uses, tag_of(key));
  }
}

void BrickCache::unlink(const BrickKey& key, const Record& record) {
  for (const int form : {kCoded, kDecoded}) {
    const std::optional<Loaded>& kept = record.kept[form];
    if (!kept) continue;
    rows_[form].ranks.erase({worth(key, record.ranked_uses, form, kept->bytes), key});
    rows_[form].bytes -= kept->bytes;
    if (kept->is_large && key.bits == kEveryBit) large_.erase({record.ranked_uses, tag_of(key)});
  }
}

void BrickCache::put(const BrickKey& key, BrickForm form, std::optional<Loaded> loaded) {
  if (used_since_ranked_.size() > records_.size()) update_ranks();
  Record& record = record_of(key);
  unlink(key, record);
  record.kept[static_cast<int>(form)] = std::move(loaded);
  link(key, record);
}

void BrickCache::note_use(const BrickKey& key) {
  const std::scoped_lock lock(mutex_);
  half_lives_ += 1 / std::max(kHalfLifeUsesPerBrick * rows_[kCoded].ranks.size(), kLeastHalfLifeUses);
  count_use(key);
  if (key.bits < kEveryBit) count_use(as_stored(key));
}

void BrickCache::count_use(const BrickKey& key) {
  Record& record = record_of(key);
  const bool was_ranked = record.uses == record.ranked_uses;
  record.uses = half_lives_ + std::log2(1 + std::exp2(record.uses - half_lives_));
  const std::optional<Loaded>& kept = record.kept[record.kept[kCoded] ? kCoded : kDecoded];
  if (kept && kept->is_large) {
    unlink(key, record);
    link(key, record);
  } else if (kept && was_ranked) {
    used_since_ranked_.push_back(key);
  }
}

void BrickCache::set_decoding_cost(double ratio) {
  const std::scoped_lock lock(mutex_);
  decoding_cost_ = std::log2(std::clamp(ratio, 1e-4, 0.25));
}

std::optional<Loaded> BrickCache::find(const BrickKey& key, BrickForm form) const {
  const std::scoped_lock lock(mutex_);
  const auto found = records_.find(form == BrickForm::coded ? as_stored(key) : key);
  return found == records_.end() ? std::nullopt : found->second.kept[static_cast<int>(form)];
}

bool BrickCache::wants_decoded(const BrickKey& key, size_t bytes) {
  const std::scoped_lock lock(mutex_);
  const auto found = records_.find(key);
  if (found == records_.end()) return false;
  const double uses = found->second.uses;
  if (key.level < kCoarsest &&
      std::exp2(uses - half_lives_) < (bytes < kLargeBrickBytes ? kUsesToKeepSmall : kUsesToKeepLarge))
    return false;
  int64_t lacking = rows_[kCoded].bytes + rows_[kDecoded].bytes + reserved_bytes_ + bytes - limit_bytes_;
  if (lacking <= 0) return true;
  update_ranks();
  for (const int form : {kDecoded, kCoded}) {
    const double own_worth = uses + (form == kCoded ? decoding_cost_ : 0);
    for (const auto& [other_worth, other] : rows_[form].ranks) {
      if (lacking <= 0 || other_worth > own_worth) break;
      lacking -= records_.at(other).kept[form]->bytes;
    }
  }
  return lacking <= 0;
}

void BrickCache::offer(const BrickKey& key, BrickForm form, Loaded loaded) {
  const std::scoped_lock lock(mutex_);
  if (loaded.bytes > limit_bytes_) return;
  put(form == BrickForm::coded ? as_stored(key) : key, form, std::move(loaded));
  while (rows_[kCoded].bytes + rows_[kDecoded].bytes > limit_bytes_ - reserved_bytes_) {
    update_ranks();
    const auto &coded = rows_[kCoded].ranks, &decoded = rows_[kDecoded].ranks;
    const bool takes_decoded =
        coded.empty() || (!decoded.empty() && decoded.begin()->first + decoding_cost_ < coded.begin()->first);
    const BrickKey least = (takes_decoded ? decoded : coded).begin()->second;
    put(least, takes_decoded ? BrickForm::decoded : BrickForm::coded, std::nullopt);
  }
}

void BrickCache::forget(BrickKey item) {
  const std::scoped_lock lock(mutex_);
  for (item.level = 0; item.level < kLevels; ++item.level) {
    for (const int bits : bits_met_) {
      item.bits = bits;
      const auto found = records_.find(item);
      if (found == records_.end()) continue;
      unlink(item, found->second);
      records_.erase(found);
    }
  }
}

void BrickCache::clear() {
  const std::scoped_lock lock(mutex_);
  records_.clear();
  rows_ = {};
  large_.clear();
}

std::vector<BrickTag> BrickCache::large_bricks(size_t most) const {
  const std::scoped_lock lock(mutex_);
  std::vector<BrickTag> tags;
  for (auto next = large_.rbegin(); next != large_.rend() && tags.size() < most; ++next) tags.push_back(next->second);
  return tags;
}

size_t BrickCache::used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return rows_[kCoded].bytes + rows_[kDecoded].bytes;
}

size_t BrickCache::used_bytes(BrickForm form) const {
  const std::scoped_lock lock(mutex_);
  return rows_[static_cast<int>(form)].bytes;
}

}  // namespace dlvr
