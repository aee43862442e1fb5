#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <unordered_map>
#include <vector>

#include "common/base/ids.h"

namespace dlvr {

// Chooses the next batch to make and send, so that every holder stays busy within a fixed amount of memory. A batch
// whose holder is far behind is passed over, and so never holds up the others. It does no I/O, and is not thread-safe.
class UploadQueue {
 public:
  using BatchId = uint64_t;

  // One batch is allowed even if it is larger than `memory_bytes`.
  explicit UploadQueue(uint64_t memory_bytes) : memory_bytes_(memory_bytes) {}

  // `bytes` is its size before coding. One that is overdue goes ahead of those that wait.
  BatchId add(std::vector<HolderId> holders, uint64_t bytes, bool is_overdue = false);

  // Nothing if no batch can start before another has made progress.
  std::optional<BatchId> take();

  // The batch has been made, which frees the memory that making it took, and shows its true size.
  void made(BatchId batch, uint64_t bytes);

  // Its bytes have left memory, though holders may still be passing them on.
  void sent(BatchId batch);

  // Returns true once all its holders have answered.
  bool answered(BatchId batch, HolderId holder);

  // Gives up the batches for this holder that have not been taken.
  std::vector<BatchId> drop_waiting(HolderId holder);

  // Whether further batches would be considered.
  bool is_short() const;

 private:
  struct Batch {
    BatchId id = 0;
    std::vector<HolderId> holders;  // Those that have yet to answer.
    uint64_t bytes = 0;
    uint64_t memory_bytes = 0;
  };
  struct Backlog {
    int batches = 0;
    uint64_t bytes = 0;
  };

  bool can_start(const Batch& batch) const;
  void set_memory(Batch& batch, uint64_t bytes);

  uint64_t memory_bytes_, used_bytes_ = 0;
  BatchId last_id_ = 0;
  std::list<Batch> waiting_;
  std::unordered_map<BatchId, Batch> under_way_;
  std::unordered_map<HolderId, Backlog> backlogs_;
};

}  // namespace dlvr
