#include "tools/ingest/upload_queue.h"

#include <algorithm>

namespace dlvr {
namespace {

// While a batch is being made, its voxels exist as read, as decoded, as levels and as bytes to send.
constexpr uint64_t kCopiesWhileMaking = 4;

// A holder needs two batches, so that its link stays busy while it syncs, and more up to its share of the memory,
// within these bounds.
constexpr int kLeastBacklog = 2;
constexpr uint64_t kLeastBacklogBytes = 2 << 20, kMostBacklogBytes = 32 << 20;
// It may get this many times as much, for the sake of its partners. Otherwise the busiest holder would often wait for
// two others to have room at once.
constexpr int kBacklogForPartners = 3;

constexpr size_t kLookAhead = 2048;

}  // namespace

UploadQueue::BatchId UploadQueue::add(std::vector<HolderId> holders, uint64_t bytes, bool is_overdue) {
  for (const HolderId holder : holders) backlogs_.try_emplace(holder);
  return waiting_.insert(is_overdue ? waiting_.begin() : waiting_.end(), {++last_id_, std::move(holders), bytes})->id;
}

bool UploadQueue::can_start(const Batch& batch) const {
  const uint64_t needed_bytes = std::clamp(memory_bytes_ / backlogs_.size() / 2, kLeastBacklogBytes, kMostBacklogBytes);
  bool is_needed = false;
  for (const HolderId holder : batch.holders) {
    const Backlog& backlog = backlogs_.at(holder);
    const auto has_under = [&](int times) {
      return backlog.batches < times * kLeastBacklog || backlog.bytes < times * needed_bytes;
    };
    if (!has_under(kBacklogForPartners)) return false;
    is_needed |= has_under(1);
  }
  return is_needed;
}

std::optional<UploadQueue::BatchId> UploadQueue::take() {
  auto next = waiting_.begin();
  for (size_t passed = 0; next != waiting_.end() && !can_start(*next); ++next) {
    if (++passed == kLookAhead) return std::nullopt;
  }
  if (next == waiting_.end()) return std::nullopt;
  if (used_bytes_ > 0 && used_bytes_ + kCopiesWhileMaking * next->bytes > memory_bytes_) return std::nullopt;

  Batch& batch = under_way_[next->id] = *next;
  waiting_.erase(next);
  set_memory(batch, kCopiesWhileMaking * batch.bytes);
  for (const HolderId holder : batch.holders) {
    ++backlogs_[holder].batches;
    backlogs_[holder].bytes += batch.bytes;
  }
  return batch.id;
}

void UploadQueue::made(BatchId id, uint64_t bytes) {
  Batch& batch = under_way_.at(id);
  set_memory(batch, bytes);
  for (const HolderId holder : batch.holders) backlogs_[holder].bytes = backlogs_[holder].bytes - batch.bytes + bytes;
  batch.bytes = bytes;
}

void UploadQueue::sent(BatchId id) { set_memory(under_way_.at(id), 0); }

void UploadQueue::set_memory(Batch& batch, uint64_t bytes) {
  used_bytes_ = used_bytes_ - batch.memory_bytes + bytes;
  batch.memory_bytes = bytes;
}

bool UploadQueue::answered(BatchId id, HolderId holder) {
  Batch& batch = under_way_.at(id);
  --backlogs_[holder].batches;
  backlogs_[holder].bytes -= batch.bytes;
  std::erase(batch.holders, holder);
  if (!batch.holders.empty()) return false;
  set_memory(batch, 0);
  under_way_.erase(id);
  return true;
}

std::vector<UploadQueue::BatchId> UploadQueue::drop_waiting(HolderId holder) {
  std::vector<BatchId> dropped;
  waiting_.remove_if([&](const Batch& batch) {
    if (std::ranges::count(batch.holders, holder) == 0) return false;
    dropped.push_back(batch.id);
    return true;
  });
  return dropped;
}

bool UploadQueue::is_short() const { return waiting_.size() < kLookAhead; }

}  // namespace dlvr
