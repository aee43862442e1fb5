#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <vector>

namespace dlvr {

// The memory of large bricks that are gone, for the next ones to be decoded into. Fresh pages cost several times as
// much as all the rest of that. Thread-safe.
class SpareBuffers {
 public:
  explicit SpareBuffers(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // The smallest with room for `count` values. It keeps its old ones, so that nothing need be cleared.
  std::vector<float> take(size_t count);
  void give(std::vector<float> buffer);

  // Touches a little more memory, towards a stock for bricks of `count` values. Tells whether any was lacking.
  bool stock_up(size_t count);

  // For its users to count what they will give back.
  std::atomic<size_t> bytes_out = 0;

 private:
  const size_t limit_bytes_;
  std::mutex mutex_;
  std::deque<std::vector<float>> buffers_;
  size_t bytes_ = 0;
  std::vector<float> growing_;
  size_t stocked_count_ = 0, stocked_buffers_ = 0;
};

// Grows a buffer by a few megabytes towards `count` values, and tells whether it has reached that.
bool touch_more(std::vector<float>& buffer, size_t count);

}  // namespace dlvr
