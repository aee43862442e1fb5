#pragma once

#include "common/net/concurrency.h"
#include "common/node/config.h"

namespace dlvr {

// Bounds the voxels that some work has in memory, unless a single piece has more. First come, first served.
class MemoryLimiter {
 public:
  explicit MemoryLimiter(size_t most_bytes) : most_bytes_(most_bytes) {}

  // Hold the result while they are there. It also waits while `most_pieces` are held.
  Async<std::shared_ptr<void>> take(size_t bytes, size_t most_pieces = SIZE_MAX) {
    const size_t turn = queued_++;
    while (turn != begun_ || pieces_ >= most_pieces || (bytes_ > 0 && bytes_ + bytes > most_bytes_))
      co_await changed_.wait();
    ++begun_;
    ++pieces_;
    bytes_ += bytes;
    changed_.notify_all();
    co_return std::shared_ptr<void>(nullptr, [this, bytes](void*) {
      --pieces_;
      bytes_ -= bytes;
      changed_.notify_all();
    });
  }

  bool is_waited_for() const { return queued_ > begun_; }

 private:
  const size_t most_bytes_;
  size_t bytes_ = 0, pieces_ = 0, queued_ = 0, begun_ = 0;
  Signal changed_;
};

// What reductions, derivations, copies and answers each get: together, as much as drawing. With one account, a
// reduction would wait for a derivation's fetches, and two holders' copies and answers for each other.
inline size_t working_bytes(const NodeConfig& config) {
  return config.holder.drawing_mb > 0 ? (static_cast<size_t>(config.holder.drawing_mb) << 20) / 4 : SIZE_MAX;
}

// A holder with so little, as under 1 GB, keeps no freed memory for later.
inline bool is_short_of_memory(const NodeConfig& config) {
  return config.holder.drawing_mb > 0 && config.holder.drawing_mb < 300;
}

}  // namespace dlvr
