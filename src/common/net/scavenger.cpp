#include "common/net/scavenger.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Bytes that are acknowledged this much later than the path allows have met a queue. Nothing follows until they are
// through, which is what makes way for a frame. So the rate is cut only a little, and is still there when it has
// passed.
constexpr Duration kLongestDelay = 10ms;
constexpr double kCut = 0.9;
// For a queue that outlasts any frame's burst, or a rate that has been doubling.
constexpr double kHardCut = 0.7;
constexpr Duration kLongestBurst = 300ms;
// A probe that is in time adds the geometric mean of this and the rate, so slow nodes gain on fast ones, or at least
// that share. Each one in a
// row adds more, until they double the rate.
constexpr double kStepBytesPerS = 6e3, kLeastStep = 0.08, kBoostGrowth = 1.05, kMostBoost = 1000;
// However full others keep the path, so that copies end.
constexpr double kLeastBytesPerS = 100e3;
constexpr double kFirstBytesPerS = 250e3;
constexpr Duration kMemory = 10s;
constexpr double kRecordBytes = 16 << 10;
constexpr Duration kShortestWait = 2ms, kMostCredit = 2 * kShortestWait;

}  // namespace

Scavenger::Scavenger(Crew& crew, const SendState& socket, Time now)
    : crew_(crew),
      rate_(now < crew.last_changed + kMemory ? crew.last_rate : Rate{kFirstBytesPerS, kMostBoost}),
      paid_until_(std::max(crew.next_start, now)),
      sent_bytes_(socket.sent_bytes) {
  ++crew.size;
  crew.next_start = paid_until_ + from_seconds(kRecordBytes / rate_.bytes_per_s);
}

void Scavenger::observe(const SendState& socket, Time now) {
  if (probe_ && socket.acked_bytes > probe_->offset) {
    if (!probe_->is_late) speed_up(now);
    probe_.reset();
  } else if (probe_ && now >= probe_->due && !std::exchange(probe_->is_late, true)) {
    late_since_ = std::min(late_since_, now);
    const double cut = now - late_since_ > kLongestBurst || rate_.boost == kMostBoost ? kHardCut : kCut;
    set_rate({std::max(cut * rate_.bytes_per_s, kLeastBytesPerS), 1}, now);
  }
  const int64_t offset = std::exchange(sent_bytes_, socket.sent_bytes);
  if (probe_ || sent_bytes_ <= offset) return;
  // A receiver may sit on the acknowledgement of one segment, so its silence would say nothing.
  if (sent_bytes_ - offset <= socket.segment_bytes) return speed_up(now);
  probe_ = {offset, now + socket.shortest_round_trip + kLongestDelay};
}

void Scavenger::speed_up(Time now) {
  late_since_ = Time::max();
  if (!has_held_back_) return;
  const double rate = rate_.bytes_per_s;
  const double step = std::min(rate_.boost * std::max(std::sqrt(kStepBytesPerS * rate), kLeastStep * rate), rate);
  set_rate({rate + step, std::min(rate_.boost * kBoostGrowth, kMostBoost)}, now);
}

void Scavenger::set_rate(Rate rate, Time now) {
  crew_.last_rate = rate_ = rate;
  crew_.last_changed = now;
  has_held_back_ = false;
}

bool Scavenger::lets_pass(Time now) {
  has_held_back_ |= now < paid_until_;
  return now >= paid_until_ && !(probe_ && probe_->is_late);
}

void Scavenger::note_sent(size_t bytes, Time now) {
  const Duration cost = from_seconds(static_cast<double>(bytes) * crew_.size / rate_.bytes_per_s);
  paid_until_ = std::max(paid_until_, now - kMostCredit) + cost;
}

Time Scavenger::next_look(Time now) const {
  Time next = paid_until_;
  if (probe_ && !probe_->is_late) next = std::min(next, probe_->due);
  if (probe_ && probe_->is_late) next = std::max(next, now + (now - probe_->due) / 8);
  return std::max(next, now + kShortestWait);
}

}  // namespace dlvr
