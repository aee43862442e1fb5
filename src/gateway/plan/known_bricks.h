// The large bricks that one holder has in memory or is reading, as far as a gateway knows.
#pragma once

#include <boost/container/small_vector.hpp>

#include <algorithm>
#include <array>
#include <memory>
#include <span>

#include "common/protocol/work.h"

namespace dlvr {

// A plan asks thousands of holders, mostly for bricks that they lack, and a search of a list is a chain of cache
// misses. So a Bloom filter, which lies in the holder's model itself, answers first.
class KnownBricks {
 public:
  // Sorted, or null for none.
  void set(std::shared_ptr<const LargeBricks> lists);
  // They count as coming until the next set().
  void expect(std::span<const BrickTag> coming);

  bool is_warm(BrickTag brick) const {
    return may_list(brick) && lists_ && std::ranges::binary_search(lists_->warm, brick);
  }
  bool is_coming(BrickTag brick) const {
    return may_list(brick) &&
           (std::ranges::count(expected_, brick) > 0 || (lists_ && std::ranges::count(lists_->coming, brick) > 0));
  }

 private:
  // With a full list, about one other brick in 30 passes.
  static constexpr size_t kFilterWords = 32;

  // A tag is a hash, so its own bits choose a word, and three bits of that.
  static uint64_t bits_of(BrickTag brick) {
    const auto bit = [brick](int from) { return uint64_t{1} << (brick >> from) % 64; };
    return bit(8) | bit(16) | bit(24);
  }
  bool may_list(BrickTag brick) const { return (~filter_[brick % kFilterWords] & bits_of(brick)) == 0; }
  void add_to_filter(std::span<const BrickTag> bricks);

  std::shared_ptr<const LargeBricks> lists_;
  boost::container::small_vector<BrickTag, 6> expected_;
  std::array<uint64_t, kFilterWords> filter_{};
};

}  // namespace dlvr
