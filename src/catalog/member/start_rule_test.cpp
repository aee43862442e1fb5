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
    marks += decides ? ".afsu"[static_cast<int>(next_start_step(own.name, *own.disk, others, waited))] : '.';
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

MemberState answering(const std::string& name, const MemberDisk& disk) {
  return {.name = name, .disk = disk, .intact_log = disk.log, .told = disk};
}

TEST(StartRule, LogsOfAnotherCatalogDoNotCount) {
  const MemberDisk old{MemberDisk::intact, {9, 900}, "", 1}, restored{MemberDisk::intact, {2, 10}, "", 2};
  std::vector others = {answering("1", old), answering("2", restored), answering("3", restored)};
  others.push_back(answering("4", restored));
  EXPECT_EQ(next_start_step("5", old, others, 1000h), StartStep::wait);
  others.back() = answering("4", old);
  EXPECT_EQ(next_start_step("0", restored, others, {}), StartStep::start);
}

TEST(StartRule, ARunningMemberCountsOnceItHasNamedItsCatalog) {
  const MemberDisk disk{MemberDisk::intact, {9, 900}, "", 1};
  std::vector<MemberState> others(4, {.disk = MemberDisk{MemberDisk::running}});
  EXPECT_EQ(next_start_step("0", disk, others, 1000h), StartStep::wait);
  others[0].told.cluster = others[1].told.cluster = 1;
  EXPECT_EQ(next_start_step("0", disk, others, 1000h), StartStep::start);
}

TEST(StartRule, ALearnerTakesNoneOfTheMajoritysPlaces) {
  const MemberDisk copy{MemberDisk::copy, {2, 10}};
  std::vector<MemberState> others(3, {.name = "9", .disk = MemberDisk{MemberDisk::running}});
  others.push_back(answering("0", copy));
  EXPECT_EQ(next_start_step("1", copy, others, 1000h), StartStep::wait);
  others[0].without_vote = kLongestReplay;
  EXPECT_EQ(next_start_step("1", copy, others, {}), StartStep::start);
}

TEST(StartRule, NoMemberStartsWithoutAPossibleMajority) { EXPECT_EQ(steps("AB---", 1000h), "....."); }

TEST(StartRule, RestoredMembersAgreeOnOneToken) {
  const auto restored = [](const char* token) { return MemberDisk{.kind = MemberDisk::restored, .token = token}; };
  std::vector others = {answering("1", restored("s-2")), answering("2", restored("s-3")),
                        answering("3", restored("other-1")), answering("4", {})};
  EXPECT_EQ(restoring_token(restored("s-5"), others), "s-2");
  EXPECT_EQ(next_start_step("0", restored("s-2"), others, {}), StartStep::wait);
  others[1] = answering("2", restored("s-2"));
  EXPECT_EQ(next_start_step("0", restored("s-2"), others, {}), StartStep::unpack);

  const MemberDisk unpacked{MemberDisk::intact, {1, 5}, "s-9", 7};
  EXPECT_EQ(next_start_step("9", unpacked, others, 1000h), StartStep::wait);
  others[3] = answering("4", unpacked);
  EXPECT_EQ(restoring_token(restored("s-1"), others), "s-9");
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
