#include "common/net/scavenger.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Bytes that are acknowledged this much later than the path allows have met a queue. That cuts the rate, and so does
// each doubling of their delay.
constexpr Duration kLongestDelay = 10ms;
constexpr double kFirstCut = 0.9, kFurtherCut = 0.8;
// A probe that is in time adds the geometric mean of this and the rate, so slow nodes gain on fast ones. Each one in a
// row adds more, until they double the rate.
constexpr double kStepBytesPerS = 4e3, kBoostGrowth = 1.05, kMostBoost = 1000;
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
  } else if (probe_ && now >= probe_->due()) {
    const double cut = std::exchange(probe_->is_late, true) ? kFurtherCut : kFirstCut;
    probe_->allowed_delay *= 2;
    set_rate({std::max(cut * rate_.bytes_per_s, kLeastBytesPerS), 1}, now);
  }
  const int64_t offset = std::exchange(sent_bytes_, socket.sent_bytes);
  if (probe_ || sent_bytes_ <= offset) return;
  // A receiver may sit on the acknowledgement of one segment, so its silence would say nothing.
  if (sent_bytes_ - offset <= socket.segment_bytes) return speed_up(now);
  probe_ = {offset, now + socket.shortest_round_trip, kLongestDelay};
}

void Scavenger::speed_up(Time now) {
  if (!has_held_back_) return;
  const double step = std::min(rate_.boost * std::sqrt(kStepBytesPerS * rate_.bytes_per_s), rate_.bytes_per_s);
  set_rate({rate_.bytes_per_s + step, std::min(rate_.boost * kBoostGrowth, kMostBoost)}, now);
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
  if (probe_)
    next = probe_->is_late ? std::min(probe_->due(), std::max(next, now + probe_->allowed_delay / 8))
                           : std::min(probe_->due(), next);
  return std::max(next, now + kShortestWait);
}

}  // namespace dlvr
