#pragma once

#include <deque>
#include <mutex>
#include <vector>

namespace dlvr {

// The memory of large bricks that are gone, for the next ones to be read into. Fresh pages cost several times as much
// as all the rest of a read. Thread-safe.
class SpareBuffers {
 public:
  explicit SpareBuffers(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Empty, with room for `count` values or a little more.
  std::vector<float> take(size_t count);
  void give(std::vector<float> buffer);

 private:
  const size_t limit_bytes_;
  std::mutex mutex_;
  std::deque<std::vector<float>> buffers_;  // The oldest first.
  size_t bytes_ = 0;
};

}  // namespace dlvr
