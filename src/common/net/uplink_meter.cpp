#include "common/net/uplink_meter.h"

#include <algorithm>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Less than this may be one late timer, or one lost packet.
constexpr Duration kTellingTime = 25ms;
constexpr int64_t kTellingBytes = 32 << 10;

// A link that has rested lets a burst through, as if it had had this much longer.
constexpr Duration kBurst = 4ms;

}  // namespace

void UplinkMeter::note(Spell& spell, int64_t sent_bytes, bool waiting, bool held_by_peer, Time now) {
  sent_bytes_ += sent_bytes;
  if (!spell.began) {
    if (waiting) spell = {now, sent_bytes_, true};
    return;
  }
  spell.held_by_peer |= held_by_peer;
  const int64_t bytes = sent_bytes_ - spell.sent_before;
  const Duration taken = now - *spell.began;
  const bool is_telling = taken >= kTellingTime && bytes >= kTellingBytes;
  if (waiting && !is_telling) return;
  const double rate = bytes / to_seconds(taken + (spell.from_rest || !is_telling ? kBurst : 0ms));
  const bool raises = rate > bytes_per_s() && (bytes_per_s() > 0 || bytes >= kTellingBytes);
  if (raises || (is_telling && !spell.held_by_peer)) add(rate);
  spell = waiting ? Spell{now, sent_bytes_} : Spell();
}

void UplinkMeter::add(double bytes_per_s) { samples_[next_sample_++ % samples_.size()] = bytes_per_s; }

double UplinkMeter::bytes_per_s() const { return std::ranges::max(samples_); }

}  // namespace dlvr
