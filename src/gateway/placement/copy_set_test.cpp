#include "gateway/placement/copy_set.h"

#include <gmock/gmock.h>

namespace dlvr {
namespace {

using testing::ElementsAre;

constexpr TimestepKey kEarly{1, 0}, kLate{1, 1};

TEST(CopySet, FindsCopiesByHolderAndByTimestep) {
  CopySet set;
  set.assign(4, {{kEarly, 9, 4}});
  set.assign(4, {{kLate, 7, 4}, {kEarly, 3, 4}, {kLate, 7, 4}});
  set.assign(5, {{kLate, 2, 5}});
  set.assign(6, {});
  EXPECT_EQ(set.size(), 3);
  EXPECT_THAT(set.holders(), ElementsAre(4, 5));
  EXPECT_THAT(set.on(4), ElementsAre(Copy{kEarly, 3, 4}, Copy{kLate, 7, 4}));
  EXPECT_THAT(set.of(kLate), ElementsAre(Copy{kLate, 2, 5}, Copy{kLate, 7, 4}));
}

TEST(CopySet, ItsCopyStaysAsItWas) {
  CopySet set;
  const Copy copy{kEarly, 3, 4};
  set.assign(4, {copy});
  const CopySet before = set;
  EXPECT_TRUE(set.erase(copy));
  EXPECT_FALSE(set.erase(copy));
  EXPECT_THAT(set.holders(), ElementsAre());
  EXPECT_TRUE(before.contains(copy));
}

}  // namespace
}  // namespace dlvr
