#include "plan/link_model.h"

#include <algorithm>
#include <utility>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr double kRecentSeconds = 0.06, kFullShare = 0.7;
constexpr Duration kSteadyTime = 1s;

// A link chokes if, for this long and without a pause, most bytes come this late. What came meanwhile is all that it
// carries. A few holders' own links could explain it too, so it takes many. Large answers that share a link end
// together, so a shorter time would count too few of their bytes.
constexpr Duration kChokedTime = 600ms, kPause = 100ms, kLongDelay = 120ms;
constexpr double kDelayedShare = 0.6, kShortShare = 0.85;
constexpr size_t kManyHolders = 12;
// A spell of lost packets looks the same, so the figure falls only so fast and so far.
constexpr double kLeastKeptPerFall = 0.25, kLeastKeptShare = 0.125;
constexpr double kRecoverySeconds = 30;

// The clocks may run apart by one part in this many, and a route may change.
constexpr int kDriftDivisor = 200;

}  // namespace

double LinkModel::fading(Time now) const { return std::exp(-to_seconds(now - answered_) / kRecentSeconds); }

bool LinkModel::is_full(Time now) const {
  return recent_bytes_ * fading(now) > kFullShare * kRecentSeconds * bytes_per_s();
}

void LinkModel::note_answer(HolderId holder, size_t bytes, Duration delay, Time now) {
  const bool is_delayed = delay > kLongDelay;
  recent_bytes_ = recent_bytes_ * fading(now) + bytes;
  recent_delayed_bytes_ = recent_delayed_bytes_ * fading(now) + (is_delayed ? bytes : 0);
  watch_for_choking(holder, bytes, is_delayed, now);
  answered_ = now;

  if (now - steady_.start >= kSteadyTime) {
    peak_ = std::max(peak_, kTrustedShare * steady_.rate(now));
    kept_share_ = std::clamp(kShortShare * steady_.rate(now) / peak(), kept_share_, 1.0);
    steady_ = {now};
  }
  steady_.bytes += bytes;
}

void LinkModel::watch_for_choking(HolderId holder, size_t bytes, bool is_delayed, Time now) {
  if (recent_delayed_bytes_ > kDelayedShare * recent_bytes_ && now - answered_ < kPause) {
    choked_.bytes += bytes;
    if (is_delayed) delayed_holders_.insert(holder);
    if (now - choked_.start < kChokedTime) return;
    if (delayed_holders_.size() >= kManyHolders && choked_.rate(now) < kShortShare * bytes_per_s()) {
      const double least = std::max(kLeastKeptPerFall * kept_share_, kLeastKeptShare);
      kept_share_ = std::clamp(kTrustedShare * choked_.rate(now) / peak(), least, kept_share_);
    }
  }
  choked_ = {now};
  delayed_holders_.clear();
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
