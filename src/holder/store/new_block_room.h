#pragma once

#include "holder/store/memory_limiter.h"

namespace dlvr {

// Bounds the blocks that are being copied, or those that are being derived. A piece needs about half of its bytes while
// it waits for peers, and the rest only in steps that compute. Those wait for no peer, so they borrow it from `excess`.
class NewBlockRoom {
 public:
  // Pieces of which not even half fits take turns in `oversized`, which the two rooms share.
  NewBlockRoom(size_t most_bytes, MemoryLimiter& oversized, MemoryLimiter& excess)
      : most_bytes_(most_bytes), memory_(most_bytes), oversized_(oversized), excess_(excess) {}

  // For the whole of the work.
  Async<std::shared_ptr<void>> take(size_t bytes) {
    const auto rooms = std::make_shared<std::array<std::shared_ptr<void>, 2>>();
    rooms->front() = co_await memory_.take(bytes);
    if (bytes / 2 > most_bytes_) rooms->back() = co_await oversized_.take(bytes);
    co_return rooms;
  }

  // For a step that computes, with the same figure.
  Async<std::shared_ptr<void>> take_excess(size_t bytes) {
    if (bytes <= most_bytes_) co_return nullptr;
    co_return co_await excess_.take(bytes - most_bytes_);
  }

 private:
  const size_t most_bytes_;
  MemoryLimiter memory_;
  MemoryLimiter& oversized_;
  MemoryLimiter& excess_;
};

}  // namespace dlvr
