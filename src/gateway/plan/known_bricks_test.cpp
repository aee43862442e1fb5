#include "gateway/plan/known_bricks.h"

#include <gtest/gtest.h>

#include "common/base/hash.h"

namespace dlvr {
namespace {

std::vector<BrickTag> tags(int first, int end) {
  std::vector<BrickTag> all;
  for (int n = first; n < end; ++n) all.push_back(scramble(n));
  std::ranges::sort(all);
  return all;
}

TEST(KnownBricks, AnswersAsItsListsDo) {
  const auto lists = std::make_shared<const LargeBricks>(tags(0, 256), tags(256, 300));
  KnownBricks known;
  const auto check = [&](int warm_end, int coming_end) {
    for (int n = 0; n < 2000; ++n) {
      ASSERT_EQ(known.is_warm(scramble(n)), n < warm_end) << n;
      ASSERT_EQ(known.is_coming(scramble(n)), n >= warm_end && n < coming_end) << n;
    }
  };
  known.set(lists);
  known.expect(tags(300, 320));
  check(256, 320);
  known.set(lists);
  check(256, 300);
  known.set(nullptr);
  check(0, 0);
}

}  // namespace
}  // namespace dlvr
