#include "gateway/access/lease_state.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr BootTime kRead(1h);

LeaseState::Inputs after(Duration time) { return {kRead + time, kRead}; }

TEST(LeaseState, LastsOneTermFromTheCatalog) {
  const LeaseState lease;
  EXPECT_FALSE(lease.must_ask_witnesses(after(1s)));
  EXPECT_TRUE(lease.must_ask_witnesses(after(1001ms)));
  EXPECT_TRUE(lease.is_valid(after(2999ms)));
  EXPECT_FALSE(lease.is_valid(after(3s)));
  EXPECT_FALSE(lease.is_valid({kRead + 3s, kRead + 2s, false, kRead})) << "a reading off the record renews nothing";
}

TEST(LeaseState, NeedsHalfOfEachListAndCountsFromTheQuestion) {
  LeaseState lease;
  LeaseState::Round earlier{kRead + 2s, {{0}}}, round{kRead + 4s, {{0, 1}, {1, 2}}};
  lease.note_answer(round, 0, 60, after(5s));
  EXPECT_FALSE(lease.is_valid(after(5s)));
  lease.note_answer(round, 2, 60, after(5s));
  lease.note_answer(earlier, 0, 60, after(6s));
  EXPECT_TRUE(lease.is_valid(after(6999ms)) && lease.is_catching_up(after(6s)));
  EXPECT_FALSE(lease.is_valid(after(7s)) || lease.is_catching_up({kRead + 6s, kRead + 5s}));
}

TEST(LeaseState, AfterASuspensionOnlyHoldersThatRememberAllOfItVouch) {
  LeaseState lease;
  LeaseState::Round round{kRead + 100s, {{0, 1}}};
  lease.note_answer(round, 0, 99, after(100s));
  EXPECT_FALSE(lease.is_valid(after(100s)));
  lease.note_answer(round, 1, 101, after(100s));
  EXPECT_TRUE(lease.is_valid(after(100s)));
}

}  // namespace
}  // namespace dlvr
