#pragma once

#include <bitset>
#include <ctime>
#include <optional>
#include <string_view>

namespace dlvr {

// The times of the week in which a machine is lent, by its local clock.
class Hours {
 public:
  // Such as "Mon-Fri 19:00-07:00, Sat-Sun". A span that passes midnight belongs to the day on which it begins.
  // Throws a Fault for any other form.
  explicit Hours(std::string_view text);

  bool include(std::time_t time) const;
  // The next minute after `time` that is not on the same side. None if they fill the week.
  std::optional<std::time_t> next_change(std::time_t time) const;

 private:
  static constexpr int kDayMinutes = 24 * 60, kWeekMinutes = 7 * kDayMinutes;

  std::bitset<kWeekMinutes> minutes_;  // From the start of Sunday.
};

}  // namespace dlvr
