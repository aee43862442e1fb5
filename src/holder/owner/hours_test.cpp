#include "holder/owner/hours.h"

#include <gtest/gtest.h>

#include "common/base/fault.h"

namespace dlvr {
namespace {

enum Day : uint8_t { mon, tue, wed, thu, fri, sat, sun };

std::time_t at(int day, int hour, int minute = 0) {
  std::tm local{.tm_min = minute, .tm_hour = hour, .tm_mday = 4 + day, .tm_mon = 0, .tm_year = 127, .tm_isdst = -1};
  return std::mktime(&local);
}

TEST(Hours, ANightBelongsToTheDayOnWhichItBegins) {
  const Hours hours("Mon-Fri 19:00-07:00");
  EXPECT_FALSE(hours.include(at(mon, 6)));
  EXPECT_FALSE(hours.include(at(mon, 18, 59)));
  EXPECT_TRUE(hours.include(at(mon, 19)));
  EXPECT_TRUE(hours.include(at(sat, 6, 59)));
  EXPECT_FALSE(hours.include(at(sat, 7)));
  EXPECT_FALSE(hours.include(at(sat, 20)));
}

TEST(Hours, SpansAddUpAndMayPassTheEndOfTheWeek) {
  const Hours hours("fri-MON, 9:30-24:00");
  for (const Day day : {fri, sat, sun, mon}) EXPECT_TRUE(hours.include(at(day, 3)));
  EXPECT_FALSE(hours.include(at(tue, 0)));
  EXPECT_TRUE(hours.include(at(wed, 9, 30)));
  EXPECT_TRUE(Hours("Sat 22:00-02:00").include(at(sun, 1)));
}

TEST(Hours, KnowTheirNextChange) {
  const Hours hours("Mon-Fri 19:00-07:00, Sat-Sun");
  EXPECT_EQ(hours.next_change(at(thu, 12) + 17), at(thu, 19));
  EXPECT_EQ(hours.next_change(at(fri, 20)), at(7 + mon, 0));
  EXPECT_EQ(Hours("00:00-24:00").next_change(at(mon, 0)), std::nullopt);
}

TEST(Hours, RefuseWhatCouldBeMisread) {
  for (const char* text : {"", " ", "19-7", "7pm-7am", "19:00", "25:00-07:00", "19:60-07:00", "08:00-08:00", "Monday",
                           "Mon-", "Mon,", "Mon Tue", "24:00-07:00", "19:00-07:00 Mon"})
    EXPECT_THROW(Hours{text}, Fault) << text;
  EXPECT_THROW(Hours{std::string(100'000, ' ')}, Fault);
}

}  // namespace
}  // namespace dlvr
