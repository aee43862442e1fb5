#include "catalog/member/start_rule.h"

#include <gtest/gtest.h>

#include <map>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Each character is a member: a digit is the length of a copy's log, a capital is an intact disk ('A' the oldest), '-'
// is absent, and a small letter is the first of another MemberDisk::Kind. Gives a '.' for each that waits, and
// otherwise the first letter of its step. A '*' runs, and has told of the newest log. It opened its files `open_for`
// ago.
std::string steps(const std::string& members, Duration waited = {}, Duration open_for = {}) {
  const std::map<char, MemberDisk::Kind> kinds = {
      {'e', MemberDisk::empty}, {'f', MemberDisk::founding}, {'r', MemberDisk::running}, {'d', MemberDisk::damaged}};
  std::vector<MemberState> all;
  for (const char member : members) {
    MemberState& state = all.emplace_back(std::to_string(all.size()));
    if (kinds.contains(member)) {
      state.disk = {kinds.at(member)};
    } else if (member == '-') {
      state.silent = waited;
    } else if (member == '*') {
      state = {state.name, MemberDisk{MemberDisk::running}, {}, {2, 0}, open_for};
    } else {
      state.disk = {member >= 'A' ? MemberDisk::intact : MemberDisk::copy, {1, static_cast<uint64_t>(member)}};
      if (member >= 'A') state.intact_log = state.disk->log;
    }
  }
  std::string marks;
  for (size_t i = 0; i < all.size(); ++i) {
    std::vector<MemberState> others = all;
    others.erase(others.begin() + i);
    const MemberState& own = all[i];
    const bool decides = own.disk && own.disk->kind != MemberDisk::running;
    marks += decides ? ".afs"[static_cast<int>(next_start_step(own.name, *own.disk, others, waited))] : '.';
  }
  return marks;
}

TEST(StartRule, CopiesWaitForAnAbsentMemberForEver) {
  EXPECT_EQ(steps("-11rr", 1000h), ".....");
  EXPECT_EQ(steps("9999-", 1000h), ".....");
}

TEST(StartRule, CopiesLeaveItToAMajorityOfIntactDisks) { EXPECT_EQ(steps("A99rr", 1000h), "s...."); }

TEST(StartRule, IntactDisksGiveNewerOnesAHeadStart) {
  EXPECT_EQ(steps("AABB-"), ".....");
  EXPECT_EQ(steps("AABB-", kHeadStart), ".sss.");
  EXPECT_EQ(steps("AAAA-", kHeadStart), "ssss.");
  EXPECT_EQ(steps("rrrAB"), ".....");
  EXPECT_EQ(steps("rrrAB", kHeadStart), "....s");
  EXPECT_EQ(steps("rrrAA", kHeadStart), "...ss");
}

TEST(StartRule, TheHeadStartOfTheNewestLogBeginsOnceItIsOpen) {
  EXPECT_EQ(steps("rrAA*", kLongestHeadStart - 1s), ".....");
  EXPECT_EQ(steps("rrAA*", 1min, kHeadStart - 1s), ".....");
  EXPECT_EQ(steps("rrAA*", 1min, kHeadStart), "..ss.");
  EXPECT_EQ(steps("rrAA*", kLongestHeadStart), "..ss.");
}

TEST(StartRule, TheBestDisksMakeUpABareMajority) {
  EXPECT_EQ(steps("CAABB"), "s..ss");
  EXPECT_EQ(steps("29189"), ".s.ss");
  EXPECT_EQ(steps("77777"), "..sss");
  EXPECT_EQ(steps("r2A91"), "..ss.");
  EXPECT_EQ(steps("ed11r"), "..ss.");
  EXPECT_EQ(steps("1"), "s");
}

TEST(StartRule, FoundingTakesEveryMembersAgreement) {
  EXPECT_EQ(steps("eeeee"), "a....");
  EXPECT_EQ(steps("feeee"), ".aaaa");
  EXPECT_EQ(steps("ffff-"), ".....");
  EXPECT_EQ(steps("fffff"), "fffff");
  EXPECT_EQ(steps("rf-ef"), ".f..f");
  EXPECT_EQ(steps("e"), "a");
}

TEST(StartRule, NothingIsFoundedWhileAnyMemberMayHaveData) {
  for (const char* members : {"eeee-", "eeeer", "eeeeA", "eeeed", "feeer"}) {
    EXPECT_EQ(steps(members).find('a'), std::string::npos) << members;
  }
  EXPECT_EQ(steps("eeee1"), "....s");
}

}  // namespace
}  // namespace dlvr
