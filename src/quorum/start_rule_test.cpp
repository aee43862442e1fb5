#include "quorum/start_rule.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Each character is a member: a digit is a waiting one's log index, 'R' is running and '-' is absent. Gives a '*' for
// each that may start.
std::string starters(const std::string& members, Duration waited = {}) {
  std::vector<MemberState> all;
  for (const char member : members) {
    MemberState& state = all.emplace_back(std::to_string(all.size()));
    if (member == '-') continue;
    state.kind = member == 'R' ? MemberState::running : MemberState::waiting;
    if (member != 'R') state.position.index = member - '0';
  }
  std::string marks;
  for (size_t i = 0; i < all.size(); ++i) {
    std::vector<MemberState> others = all;
    others.erase(others.begin() + i);
    marks += all[i].kind == MemberState::waiting && may_start_from_own_disk(all[i], others, waited) ? '*' : '.';
  }
  return marks;
}

TEST(StartRule, ABareMajorityWithTheNewestLogsStarts) {
  EXPECT_EQ(starters("29189"), ".*.**");
  EXPECT_EQ(starters("77777"), "..***");
  EXPECT_EQ(starters("1"), "*");
}

TEST(StartRule, RunningMembersCountTowardsTheMajority) {
  EXPECT_EQ(starters("R2R91"), "...*.");
  EXPECT_EQ(starters("RRR99"), ".....");
}

TEST(StartRule, AnEmptyDiskNeverStarts) { EXPECT_EQ(starters("00099", 1h), "...**"); }

TEST(StartRule, TheAbsentAreWaitedFor) {
  EXPECT_EQ(starters("115--"), ".....");
  EXPECT_EQ(starters("115--", kWaitForAbsent), "***..");
  EXPECT_EQ(starters("55---", 1h), ".....");
}

TEST(StartRule, OneMoreStartsIfTheMajorityElectsNobody) { EXPECT_EQ(starters("RRR89", kWaitForElection), "....*"); }

TEST(StartRule, ALaterTermBeatsALongerLog) { EXPECT_GT((LogPosition{3, 5}), (LogPosition{2, 9})); }

}  // namespace
}  // namespace dlvr
