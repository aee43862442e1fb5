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
// If the choke lasts, it falls further, and grows back from there sooner.
constexpr int kLastingSpells = 3;
constexpr double kLeastBytesPerS = 5e6 / 8, kDeepRecoverySeconds = 5;

// A machine can take in less from hundreds of holders than from a probe's few. A short burst shows that, if it has to
// queue at no less than this share of the peak. It is no passing state, so the figure grows back slowly.
constexpr Duration kBurst = 150ms, kShortDelay = 50ms;
constexpr double kLeastSustainedShare = 0.3, kDelayedOfBurst = 0.6, kSustainedRecoverySeconds = 600;

constexpr size_t kMostWaits = 8;
constexpr Duration kWaitLasts = 1s;

// The clocks may run apart by one part in this many, and a route may change.
constexpr int kDriftDivisor = 200;

}  // namespace

double LinkModel::recent_bytes_per_s(Time now) const {
  return recent_bytes_per_s_ * std::exp(-to_seconds(now - heard_) / to_seconds(kLongDelay));
}

bool LinkModel::is_full(Time now) const { return recent_bytes_per_s(now) > kTrustedShare * bytes_per_s(); }

double LinkModel::backlog_s(Priority priority, Time now) const {
  const auto up_to = [&](Priority last) {
    return std::max(std::reduce(expected_.begin(), expected_.begin() + static_cast<int>(last) + 1), 0.0) /
           bytes_per_s();
  };
  if (!is_full(now) || priority == Priority::patient) return up_to(priority);
  return std::min(up_to(Priority::background) + queue_s(now), up_to(Priority::patient));
}

// The second longest wait, since one holder's may be its own.
double LinkModel::queue_s(Time now) const {
  if (!is_full(now)) return 0;
  Duration longest{}, second{};
  for (const Wait& wait : waits_) {
    if (now > wait.at + kWaitLasts) continue;
    second = std::max(second, std::min(longest, wait.delay));
    longest = std::max(longest, wait.delay);
  }
  return to_seconds(second);
}

void LinkModel::note_queue(HolderId holder, Duration delay, Time now) {
  std::erase_if(waits_, [holder](const Wait& wait) { return wait.holder == holder; });
  if (waits_.size() == kMostWaits) waits_.erase(waits_.begin());
  waits_.push_back({holder, delay, now});
}

bool LinkModel::is_congested(Time now) const { return now < choked_ + 2 * kSpell; }

void LinkModel::note_bytes(size_t bytes, Time now) {
  recent_bytes_per_s_ = recent_bytes_per_s(now) + bytes / to_seconds(kLongDelay);
  heard_ = now;
}

void LinkModel::Spell::add(HolderId holder, size_t more_bytes, bool is_delayed) {
  bytes += more_bytes;
  ++answers;
  delayed += is_delayed;
  if (is_delayed) delayed_holders.insert(holder);
}

bool LinkModel::Spell::is_choked(double share_delayed) const {
  return delayed > share_delayed * answers && delayed_holders.size() >= kManyHolders;
}

void LinkModel::note_answer(HolderId holder, size_t bytes, Duration delay, Time now) {
  if (now - std::exchange(answered_, now) > kLongDelay) spell_ = burst_ = {now};
  if (now - spell_.start >= kSpell) learn_from(std::exchange(spell_, {now}), now);
  if (now - burst_.start >= kBurst) learn_from_burst(std::exchange(burst_, {now}), now);
  spell_.add(holder, bytes, delay > kLongDelay);
  burst_.add(holder, bytes, delay > kShortDelay);
}

// A burst can queue and yet leave the link idle for most of its time. So the link is no narrower than the best one.
void LinkModel::learn_from_burst(const Spell& burst, Time end) {
  const double share = std::min(burst.carried(end) / peak(), 1.0);
  best_burst_share_ = std::max(best_burst_share_, share);
  const bool shows_limit = burst.is_choked(kDelayedOfBurst) && share >= kLeastSustainedShare;
  sustained_share_ = shows_limit ? best_burst_share_ : std::max(sustained_share_, share);
}

// The link carries at least what came. If most of that had to queue, it carries no more.
void LinkModel::learn_from(const Spell& spell, Time end) {
  const double carried = spell.carried(end);
  const bool was_choked = spell.is_choked(kTrustedShare);
  peak_ = std::max(peak_, carried);
  choked_spells_ = was_choked ? choked_spells_ + 1 : 0;
  if (was_choked) choked_ = end;
  const bool is_lasting = choked_spells_ >= kLastingSpells || kept_share_ < kLeastKeptShare;
  const double least = is_lasting ? std::min(kLeastBytesPerS / peak(), kLeastKeptShare) : kLeastKeptShare;
  kept_share_ = was_choked ? std::clamp(carried / peak(), std::max(kept_share_ / 3, least), 1.0)
                           : std::clamp(carried / kTrustedShare / peak(), kept_share_, 1.0);
}

void LinkModel::recover(Duration elapsed) {
  const double recovery_s = kept_share_ < kLeastKeptShare ? kDeepRecoverySeconds : kRecoverySeconds;
  kept_share_ = std::min(kept_share_ * std::exp(to_seconds(elapsed) / recovery_s), 1.0);
  best_burst_share_ *= std::exp(-to_seconds(elapsed) / kRecoverySeconds);
  sustained_share_ = std::min(sustained_share_ * std::exp(to_seconds(elapsed) / kSustainedRecoverySeconds), 1.0);
}

Duration TransitMeter::delay_of(Duration stamp, Time now) {
  const Duration offset = now.time_since_epoch() - stamp;
  least_offset_ = std::min(offset, least_offset_ + (now - std::exchange(seen_, now)) / kDriftDivisor);
  return offset - least_offset_;
}

}  // namespace dlvr
