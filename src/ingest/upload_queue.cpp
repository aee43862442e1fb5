#include "ingest/upload_queue.h"

#include <algorithm>

namespace dlvr {
namespace {

// While a batch is being made, its voxels exist as read, as decoded, as levels and as bytes to send.
constexpr uint64_t kCopiesWhileMaking = 4;

// A holder always gets two batches, so that its link stays busy while it syncs. It gets more up to its share of the
// memory, within these bounds.
constexpr int kLeastBacklog = 2;
constexpr uint64_t kLeastBacklogBytes = 4 << 20, kMostBacklogBytes = 64 << 20;

constexpr size_t kLookAhead = 2048;

}  // namespace

UploadQueue::UploadQueue(std::span<const UploadBatch> batches, uint64_t memory_bytes)
    : batches_(batches), memory_bytes_(memory_bytes) {
  for (size_t index = 0; index < batches.size(); ++index) {
    waiting_.push_back(index);
    for (const HolderId home : batches[index].homes) backlogs_.try_emplace(home);
  }
  const uint64_t share_bytes = memory_bytes / std::max<size_t>(backlogs_.size(), 1);
  backlog_bytes_ = std::clamp(share_bytes, kLeastBacklogBytes, kMostBacklogBytes);
}

bool UploadQueue::has_room(HolderId holder) const {
  const Backlog& backlog = backlogs_.at(holder);
  return backlog.batches < kLeastBacklog || backlog.bytes < backlog_bytes_;
}

std::optional<size_t> UploadQueue::take() {
  const auto horizon = waiting_.begin() + static_cast<ptrdiff_t>(std::min(waiting_.size(), kLookAhead));
  const auto next = std::find_if(waiting_.begin(), horizon, [&](size_t index) {
    return std::ranges::all_of(batches_[index].homes, [&](HolderId home) { return has_room(home); });
  });
  if (next == horizon) return std::nullopt;
  const size_t index = *next;
  const UploadBatch& batch = batches_[index];
  if (used_bytes_ > 0 && used_bytes_ + kCopiesWhileMaking * batch.bytes > memory_bytes_) return std::nullopt;

  waiting_.erase(next);
  under_way_.try_emplace(index);
  used_bytes_ += kCopiesWhileMaking * batch.bytes;
  for (const HolderId home : batch.homes) {
    ++backlogs_[home].batches;
    backlogs_[home].bytes += batch.bytes;
  }
  return index;
}

void UploadQueue::made(size_t batch) { used_bytes_ -= (kCopiesWhileMaking - 1) * batches_[batch].bytes; }

bool UploadQueue::answered(size_t batch, HolderId holder, bool stored) {
  --backlogs_[holder].batches;
  backlogs_[holder].bytes -= batches_[batch].bytes;
  if (!stored) fail(holder);

  Answers& answers = under_way_.at(batch);
  answers.stored += stored;
  if (++answers.all < kCopies) return false;
  const bool complete = answers.stored == kCopies;
  under_way_.erase(batch);
  used_bytes_ -= batches_[batch].bytes;
  return complete;
}

void UploadQueue::fail(HolderId holder) {
  if (!failed_.insert(holder).second) return;
  std::erase_if(waiting_, [&](size_t index) { return std::ranges::count(batches_[index].homes, holder) > 0; });
}

}  // namespace dlvr
