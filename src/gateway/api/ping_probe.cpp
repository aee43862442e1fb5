#include "gateway/api/ping_probe.h"

#include <algorithm>
#include <ranges>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMostRounds = 10, kMostBytes = 320 << 10, kSampleBytes = 64 << 10;
constexpr double kGrowth = 4;

// A round may take the first time and two round trips, up to the second.
constexpr Duration kNearRoundTime = 20ms, kLongestRoundTime = 80ms;

// A probe that shows no more than this can teach nothing, since every link is taken to carry nearly as much.
constexpr double kSlowBytesPerS = 1.25 * kSlowestBytesPerS;
constexpr int kMostSlowRounds = 3;
constexpr Duration kJitter = 4ms;

// TCP's window and pacing hold a round back for up to this many of the kernel's round trips, and open only if rounds
// grow.
constexpr double kSlowStartRoundTrips = 1.25;
constexpr size_t kMostOpeningBytes = 96 << 10;
constexpr Duration kLongestOpeningTime = 150ms;  // A refusal behind a longer round could be late.

double pace_of(size_t bytes, Duration took) { return static_cast<double>(bytes) / std::max(to_seconds(took), 1e-6); }

}  // namespace

bool PingProbe::is_over() const {
  return rounds_.size() >= kMostRounds || (sent_bytes_ >= kMostBytes && !is_in_slow_start()) ||
         slow_rounds_ >= kMostSlowRounds;
}

std::optional<PingProbe::Sample> PingProbe::record(const Round& round) {
  rounds_.push_back(round);
  sent_bytes_ += round.bytes;
  round_trip_ = std::min(round_trip_, round.first_pong - round.sent);

  const Duration took = round.last_pong - round.sent - round_trip_;
  const double pace = pace_of(round.bytes, took);
  const Duration slow_start = from_seconds(kSlowStartRoundTrips * to_seconds(round.path.round_trip));
  timed_rounds_ = took > slow_start ? timed_rounds_ + 1 : 0;
  const bool is_slow = pace < kSlowBytesPerS && took > kJitter + round_trip_ / 8 && took > slow_start;
  slow_rounds_ = is_slow ? slow_rounds_ + 1 : 0;

  const double grown = (is_slow ? 1 : kGrowth) * static_cast<double>(round.bytes);
  const double in_time = pace * to_seconds(std::min(kNearRoundTime + 2 * round_trip_, kLongestRoundTime));
  const double needed = std::max(static_cast<double>(near_round_bytes_), pace * to_seconds(3 * round_trip_));
  const bool opens = took <= slow_start && slow_start <= kLongestOpeningTime;
  const size_t opening = opens ? std::min(2 * round.bytes, kMostOpeningBytes) : 0;
  next_bytes_ = std::clamp(std::max(static_cast<size_t>(std::min({grown, in_time, needed})), opening), kLeastRoundBytes,
                           kMostRoundBytes);
  next_time_ = from_seconds(static_cast<double>(next_bytes_) / pace);
  return fastest_sample();
}

// The pauses between rounds count as well, since a shaper saves them up.
std::optional<PingProbe::Sample> PingProbe::fastest_sample() const {
  std::optional<Sample> fastest;
  size_t bytes = 0;
  for (const Round& first : rounds_ | std::views::reverse) {
    bytes += first.bytes;
    if (bytes < kSampleBytes) continue;
    const Sample sample{bytes - kBurstBytes, rounds_.back().last_pong - first.sent - round_trip_};
    if (!fastest || pace_of(sample.bytes, sample.took) > pace_of(fastest->bytes, fastest->took)) fastest = sample;
  }
  return fastest;
}

}  // namespace dlvr
