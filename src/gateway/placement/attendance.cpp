#include "gateway/placement/attendance.h"

#include <algorithm>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kMemoryForEachAbsence = 30, kLongestMemoryMs = std::chrono::weeks(3) / 1ms;
constexpr int kAbsencesKept = 8;  // More than a week's, so that a weekend is among them.

}  // namespace

Attendance::Attendance(const record::Holder& holder) : declared_(holder.part_time()) {
  absences_.reserve(holder.absences_size());
  for (const record::Holder::Absence& absence : holder.absences()) {
    const int64_t memory_ms = std::min(kMemoryForEachAbsence * absence.length_ms(), kLongestMemoryMs);
    absences_.push_back({absence.length_ms(), absence.ended_unix_ms() + memory_ms});
  }
}

bool Attendance::is_part_time(int64_t now_unix_ms) const {
  const auto counts = [&](const Absence& absence) { return now_unix_ms < absence.counts_until_unix_ms; };
  return declared_ || std::ranges::count_if(absences_, counts) >= 2;
}

Duration Attendance::grace(int64_t now_unix_ms, const GracePeriods& periods) const {
  std::chrono::milliseconds away{};
  for (const Absence& absence : absences_) {
    if (now_unix_ms < absence.counts_until_unix_ms) away += absence.length_ms * 1ms;
  }
  const Duration earned = declared_ ? periods.part_time : std::min<Duration>(away * 3 / 2, periods.part_time);
  return std::max(periods.usual, earned);
}

Duration shortest_telling_absence(const GracePeriods& periods) { return std::min<Duration>(2 * periods.usual, 1h); }

void add_absence(record::Holder& holder, Duration length, int64_t ended_unix_ms) {
  record::Holder::Absence& absence = *holder.add_absences();
  absence.set_length_ms(length / 1ms);
  absence.set_ended_unix_ms(ended_unix_ms);
  holder.mutable_absences()->DeleteSubrange(0, std::max(holder.absences_size() - kAbsencesKept, 0));
}

}  // namespace dlvr
