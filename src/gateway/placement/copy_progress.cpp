#include "gateway/placement/copy_progress.h"

#include <algorithm>
#include <cmath>

namespace dlvr {
namespace {

// The rate is that of so long a past: several jobs of the largest blocks, but not yesterday's load.
constexpr Duration kMemory = std::chrono::minutes(2);
constexpr double kGuessedBytesPerSecond = 3e6;  // For each job, until one has ended.

}  // namespace

void CopyProgress::note_copied(uint64_t copies, uint64_t bytes) {
  copies_made_ += copies;
  bytes_ += bytes;
}

void CopyProgress::note_left(uint64_t bytes, size_t jobs_running, Time now) {
  if (bytes == 0) return void(*this = CopyProgress());
  marks_.push_back({now, bytes_});
  while (marks_.size() > 1 && marks_[1].time < now - kMemory) marks_.pop_front();
  const auto copied = static_cast<double>(bytes_ - marks_.front().bytes);
  const double bytes_per_second = copied > 0 ? copied / to_seconds(now - marks_.front().time)
                                             : kGuessedBytesPerSecond * std::max<size_t>(jobs_running, 1);
  seconds_left_ = std::ceil(static_cast<double>(bytes) / bytes_per_second);
}

}  // namespace dlvr
