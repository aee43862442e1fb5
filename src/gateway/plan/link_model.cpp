#include "gateway/plan/link_model.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Answers that wait longer than this are delayed, and a longer gap between answers is a pause.
constexpr Duration kLongDelay = 100ms;
// Large answers that share a link end together, so a shorter spell would count too few of their bytes.
constexpr Duration kSpell = 500ms;
// A few holders' own links could explain delays too, so it takes many.
constexpr size_t kManyHolders = 12;
// A spell of lost packets looks like a narrow link, so the figure falls only so far, and grows back.
constexpr double kLeastKeptShare = 0.08, kRecoverySeconds = 30;

// The clocks may run apart by one part in this many, and a route may change.
constexpr int kDriftDivisor = 200;

}  // namespace

double LinkModel::recent_bytes_per_s(Time now) const {
  return recent_bytes_per_s_ * std::exp(-to_seconds(now - answered_) / to_seconds(kLongDelay));
}

bool LinkModel::is_full(Time now) const { return recent_bytes_per_s(now) > kTrustedShare * bytes_per_s(); }

double LinkModel::backlog_s(Priority priority, Time now) const {
  const auto up_to = [&](Priority last) {
    return std::max(std::reduce(expected_.begin(), expected_.begin() + static_cast<int>(last) + 1), 0.0) /
           bytes_per_s();
  };
  if (!is_full(now) || priority == Priority::patient) return up_to(priority);
  return std::min(up_to(Priority::background) + queue_s_, up_to(Priority::patient));
}

void LinkModel::note_answer(HolderId holder, size_t bytes, Duration delay, Time now) {
  recent_bytes_per_s_ = recent_bytes_per_s(now) + bytes / to_seconds(kLongDelay);
  queue_s_ = std::max(to_seconds(delay), queue_s_ - to_seconds(now - answered_));
  if (now - std::exchange(answered_, now) > kLongDelay) spell_ = {now};
  if (now - spell_.start >= kSpell) learn_from(std::exchange(spell_, {now}), now);
  spell_.bytes += bytes;
  ++spell_.answers;
  if (delay <= kLongDelay) return;
  ++spell_.delayed;
  spell_.delayed_holders.insert(holder);
}

// The link carries at least what came. If most of that had to queue, it carries no more.
void LinkModel::learn_from(const Spell& spell, Time end) {
  const double carried = kTrustedShare * spell.bytes / to_seconds(end - spell.start);
  const bool was_choked = spell.delayed > kTrustedShare * spell.answers && spell.delayed_holders.size() >= kManyHolders;
  peak_ = std::max(peak_, carried);
  kept_share_ = was_choked ? std::clamp(carried / peak(), std::max(kept_share_ / 3, kLeastKeptShare), 1.0)
                           : std::clamp(carried / kTrustedShare / peak(), kept_share_, 1.0);
}

void LinkModel::recover(Duration elapsed) {
  kept_share_ = std::min(kept_share_ * std::exp(to_seconds(elapsed) / kRecoverySeconds), 1.0);
}

Duration TransitMeter::delay_of(Duration stamp, Time now) {
  const Duration offset = now.time_since_epoch() - stamp;
  least_offset_ = std::min(offset, least_offset_ + (now - std::exchange(seen_, now)) / kDriftDivisor);
  return offset - least_offset_;
}

}  // namespace dlvr
