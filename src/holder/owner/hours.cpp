#include "holder/owner/hours.h"

#include <boost/algorithm/string.hpp>
#include <fmt/core.h>

#include <regex>
#include <string>
#include <vector>

#include "common/base/fault.h"

namespace dlvr {
namespace {

constexpr std::string_view kDays = "sun|mon|tue|wed|thu|fri|sat";
constexpr size_t kLongestText = 500;

Fault bad_hours(std::string_view text, std::string_view problem) {
  return {FaultKind::bad_input, "bad_hours",
          fmt::format("the hours '{}' {}. Write them like 19:00-07:00, or \"Mon-Fri 19:00-07:00, Sat-Sun\"", text,
                      problem)};
}

int day_of(const std::ssub_match& name) { return static_cast<int>(kDays.find(name.str()) / 4); }

int minute_of(const std::ssub_match& time) {
  return 60 * std::stoi(time) + std::stoi(std::string(time.second - 2, time.second));
}

}  // namespace

Hours::Hours(std::string_view text) {
  if (text.size() > kLongestText) throw bad_hours(text.substr(0, 20), "are too long");
  static const std::regex form(
      fmt::format(R"( *(?:({0})(?:-({0}))?)? *(?:({1})-({1}|24:00))? *)", kDays, R"((?:[01]?\d|2[0-3]):[0-5]\d)"));
  std::vector<std::string> spans;
  boost::split(spans, boost::to_lower_copy(std::string(text)), boost::is_any_of(","));
  for (const std::string& span : spans) {
    std::smatch parts;
    if (!std::regex_match(span, parts, form) || !(parts[1].matched || parts[3].matched))
      throw bad_hours(text, "cannot be read");
    const int first_day = parts[1].matched ? day_of(parts[1]) : 0;
    const int days = parts[2].matched ? (day_of(parts[2]) - first_day + 7) % 7 + 1 : parts[1].matched ? 1 : 7;
    const int start = parts[3].matched ? minute_of(parts[3]) : 0;
    int end = parts[3].matched ? minute_of(parts[4]) : kDayMinutes;
    if (end == start) throw bad_hours(text, "end as they begin");
    if (end < start) end += kDayMinutes;
    for (int day = first_day; day < first_day + days; ++day) {
      for (int minute = start; minute < end; ++minute) minutes_.set((day * kDayMinutes + minute) % kWeekMinutes);
    }
  }
}

bool Hours::include(std::time_t time) const {
  std::tm local{};
  localtime_r(&time, &local);
  return minutes_[local.tm_wday * kDayMinutes + local.tm_hour * 60 + local.tm_min];
}

// Two weeks, since a change of the clocks may skip a span.
std::optional<std::time_t> Hours::next_change(std::time_t time) const {
  const bool is_in = include(time);
  for (std::time_t next = time / 60 + 1, minutes = 0; minutes < std::time_t{2} * kWeekMinutes; ++next, ++minutes) {
    if (include(60 * next) != is_in) return 60 * next;
  }
  return std::nullopt;
}

}  // namespace dlvr
