#include "holder/queue/disk_meter.h"

#include <algorithm>
#include <cmath>

namespace dlvr {
namespace {

// How much reading each of the measurements remembers.
constexpr double kRecentSeconds = 0.4, kUsualSeconds = 10;

// Reads from the system's cache are so many that they would hide the disk for seconds. So a read that is this much
// slower, and not short, counts as much as all before it.
constexpr double kSuddenFactor = 5, kTellingSeconds = 0.02;

// A read that waits longer has met a stall, which says little of what is usual.
constexpr double kLongestUsualWaitSeconds = 0.25;
constexpr Duration kRest = std::chrono::seconds(3);

// Up to this size, a read that seeks tells of the seek. Any other tells of the bytes.
constexpr size_t kShortReadBytes = 200 << 10;

}  // namespace

void DiskMeter::Cost::add(double count, double wait_s, double seconds) {
  const auto fade = [&](Sums& sums, double wait, double keep) {
    sums = {keep * sums.count + count, keep * sums.seconds + wait};
  };
  const bool has_slowed = wait_s > std::max(kTellingSeconds, kSuddenFactor * count * recent.mean());
  fade(recent, wait_s, std::min(std::exp(-seconds / kRecentSeconds), has_slowed ? count / recent.count : 1));
  fade(usual, std::min(wait_s, kLongestUsualWaitSeconds),
       std::exp(-std::min(seconds, kLongestUsualWaitSeconds) / kUsualSeconds));
}

void DiskMeter::read(size_t bytes, int seeks, double wait_s, double seconds, Time now) {
  if (bytes == 0) return;
  last_read_ = now;
  if (bytes <= seeks * kShortReadBytes) {
    seeks_.add(seeks, std::max(wait_s - seconds_for(bytes, 0), 0.0), seconds);
  } else {
    bytes_.add(bytes, std::max(wait_s - seconds_for(0, seeks), 0.0), seconds);
  }
}

void DiskMeter::note_time(Time now) {
  if (now <= last_read_ + kRest) return;
  bytes_.recent = {kByteGuess.count, kByteGuess.count * bytes_.usual.mean()};
  seeks_.recent = {kSeekGuess.count, kSeekGuess.count * seeks_.usual.mean()};
}

}  // namespace dlvr
