#include "gateway/access/keepers.h"

#include <gtest/gtest.h>

#include <cmath>
#include <vector>

namespace dlvr {
namespace {

TEST(Keepers, WhoeverIsHeardIncludesOneThatNoted) {
  constexpr int kHolders = 6, kStates = 5;  // Each may be steady or awake, with the note or without, or asleep.
  for (int choice = 0; choice < std::pow(kStates, kHolders); ++choice) {
    std::vector<Keeper> noting, heard;
    for (int i = 0, rest = choice; i < kHolders; ++i, rest /= kStates) {
      const int state = rest % kStates;
      noting.push_back({i % 3, static_cast<Keeper::Hours>(state / 2), state % 2 == 1});
      heard.push_back({i % 3, noting[i].hours, !noting[i].has_noted});
    }
    ASSERT_FALSE(is_kept_by_enough(noting) && meets_all_keepers(heard)) << choice;
  }
}

TEST(Keepers, MostAreTooFewInTwoGroupsOfThree) {
  std::vector<Keeper> holders = {{0, Keeper::steady, true}, {1, Keeper::steady, true}, {2, Keeper::steady, false}};
  EXPECT_TRUE(is_kept_by_enough(holders));
  EXPECT_FALSE(is_kept_by_enough(holders, 3));
  holders.pop_back();
  EXPECT_TRUE(is_kept_by_enough(holders, 3));
}

}  // namespace
}  // namespace dlvr
