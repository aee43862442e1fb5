#pragma once

#include "common/net/concurrency.h"

namespace dlvr {

// Bounds the voxels that some work has in memory, unless a single piece has more. First come, first served.
class MemoryLimiter {
 public:
  // Hold the result while they are there.
  Async<std::shared_ptr<void>> take(size_t bytes) {
    const size_t turn = queued_++;
    while (turn != begun_ || (bytes_ > 0 && bytes_ + bytes > kMostBytes)) co_await changed_.wait();
    ++begun_;
    bytes_ += bytes;
    changed_.notify_all();
    co_return std::shared_ptr<void>(nullptr, [this, bytes](void*) {
      bytes_ -= bytes;
      changed_.notify_all();
    });
  }

 private:
  static constexpr size_t kMostBytes = 256 << 20;

  size_t bytes_ = 0, queued_ = 0, begun_ = 0;
  Signal changed_;
};

}  // namespace dlvr
