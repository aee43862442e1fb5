#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "common/protocol/brick_key.h"

namespace dlvr {

enum class BrickForm : uint8_t {
  coded,    // Some of its tiles, as they lie on disk.
  decoded,  // Ready to be drawn.
};

// A brick is decoded anew for each number of bits, but its coded tiles serve them all.
inline BrickKey as_stored(BrickKey key) {
  key.bits = kEveryBit;
  return key;
}

struct BrickHash {
  size_t operator()(const BrickKey& key) const { return tag_of(key); }
};

// A brick in memory. In the simulator there is only its size.
struct Loaded {
  std::shared_ptr<const void> data;
  size_t bytes = 0;
  bool is_large = false;  // By its size as floats.
};

// Keeps, within a memory limit, what saves the most time for each byte: by how often a brick has lately been used, and
// by what it would cost to get it again. The coarsest level counts more, since every frame's sketch needs it.
// Thread-safe.
class BrickCache {
 public:
  explicit BrickCache(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Once for each task that draws from the brick, in memory or not.
  void note_use(const BrickKey& key);
  // So much of the limit is taken by borrowed tiles. Bricks make way at the next offer.
  void set_reserved(size_t bytes) { reserved_bytes_ = std::min(bytes, limit_bytes_); }
  // The time to decode a byte of floats, over the time to read a coded byte.
  void set_decoding_cost(double ratio);

  std::optional<Loaded> find(const BrickKey& key, BrickForm form) const;
  // Whether a decoded brick of this size is used often enough to be kept.
  bool wants_decoded(const BrickKey& key, size_t bytes);
  // It replaces what was there, and stays unless everything else is worth more.
  void offer(const BrickKey& key, BrickForm form, Loaded loaded);
  // Every level of this block or region, with any bits.
  void forget(BrickKey item);
  void clear();

  // Of the bricks that were offered as large, those that are worth most.
  std::vector<BrickTag> large_bricks(size_t most) const;

  size_t used_bytes() const;
  size_t used_bytes(BrickForm form) const;
  size_t limit_bytes() const { return limit_bytes_; }

 private:
  // Worths and uses are logarithms to base 2. In place of older uses fading, newer ones count more.
  struct Record {
    double uses = 0, ranked_uses = uses;  // The second is what its ranks were made from.
    std::array<std::optional<Loaded>, 2> kept;
  };
  using Rank = std::pair<double, BrickKey>;
  struct Row {
    std::set<Rank> ranks;
    size_t bytes = 0;
  };

  Record& record_of(const BrickKey& key);
  void count_use(const BrickKey& key);
  void update_ranks();
  void link(const BrickKey& key, Record& record);
  void unlink(const BrickKey& key, const Record& record);
  void put(const BrickKey& key, BrickForm form, std::optional<Loaded> loaded);

  const size_t limit_bytes_;
  std::atomic<size_t> reserved_bytes_ = 0;
  mutable std::mutex mutex_;
  boost::unordered_flat_map<BrickKey, Record, BrickHash> records_;  // Also of bricks that are not kept.
  std::vector<BrickKey>
      used_since_ranked_;  // Small bricks are many, and their order matters only once the cache is full.
  std::array<Row, 2> rows_;
  std::set<std::pair<double, BrickTag>> large_;
  std::set<int> bits_met_{kEveryBit};  // In the records' keys.
  double half_lives_ = 0, decoding_cost_ = -3;
};

}  // namespace dlvr
