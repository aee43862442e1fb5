#pragma once

#include <deque>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "ingest/batches.h"

namespace dlvr {

// Chooses the next batch to make and send, so that every holder stays busy within a fixed amount of memory. A batch
// whose holder is behind is passed over, and so never holds up the others. One whose holder has failed is dropped.
// Batches are known by their index. It does no I/O, and is not thread-safe.
class UploadQueue {
 public:
  // One batch is allowed even if it is larger than `memory_bytes`.
  UploadQueue(std::span<const UploadBatch> batches, uint64_t memory_bytes);

  // Nothing if no batch can start before another has made progress.
  std::optional<size_t> take();

  // The batch has been made, which frees the memory that making it took.
  void made(size_t batch);

  // Returns true once all three holders have stored the batch.
  bool answered(size_t batch, HolderId holder, bool stored);

  bool finished() const { return waiting_.empty() && under_way_.empty(); }

 private:
  struct Backlog {
    int batches = 0;
    uint64_t bytes = 0;
  };
  struct Answers {
    int all = 0, stored = 0;
  };

  bool has_room(HolderId holder) const;
  void fail(HolderId holder);

  std::span<const UploadBatch> batches_;
  uint64_t memory_bytes_, used_bytes_ = 0, backlog_bytes_ = 0;
  std::deque<size_t> waiting_;
  std::unordered_map<size_t, Answers> under_way_;
  std::unordered_map<HolderId, Backlog> backlogs_;
  std::set<HolderId> failed_;
};

}  // namespace dlvr
