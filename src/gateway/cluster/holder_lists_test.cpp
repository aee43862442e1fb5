#include "gateway/cluster/holder_lists.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

wire::HolderList list_of(int holders) {
  wire::HolderList list;
  for (int n = 0; n < holders; ++n) list.add_holders()->set_name("h" + std::to_string(n));
  return list;
}

wire::KeepDatasetNotes received_by(HolderLists& lists, uint64_t digest) {
  wire::KeepDatasetNotes sent, received;
  lists.add_to(sent, digest);
  EXPECT_TRUE(received.ParseFromString(sent.SerializeAsString()));
  return received;
}

TEST(HolderLists, AHolderIsSentOnlyWhatHasChangedSinceItsOwnList) {
  HolderLists lists;
  lists.set(list_of(3000));
  const uint64_t first = lists.digest();
  wire::HolderList list = list_of(3001);
  lists.set(list);
  const uint64_t second = lists.digest();
  list.mutable_holders(7)->set_draining(true);
  lists.set(list);

  const wire::KeepDatasetNotes changes = received_by(lists, first);
  EXPECT_EQ(changes.holders_since(), first);
  EXPECT_EQ(changes.holders().digest(), lists.digest());
  ASSERT_EQ(changes.holders().holders_size(), 2);
  EXPECT_EQ(changes.holders().holders(0).name(), "h3000");
  EXPECT_TRUE(changes.holders().holders(1).draining());
  EXPECT_EQ(received_by(lists, second).holders().holders_size(), 1);
  EXPECT_FALSE(received_by(lists, lists.digest()).has_holders());
}

TEST(HolderLists, AHolderWithAnUnknownOrForgottenListIsSentAll) {
  HolderLists lists;
  lists.set(list_of(1));
  const uint64_t forgotten = lists.digest();
  constexpr int kLast = HolderLists::kMostRemembered + 1;
  for (int holders = 2; holders <= kLast; ++holders) lists.set(list_of(holders));
  for (const uint64_t digest : {uint64_t{0}, uint64_t{5}, forgotten}) {
    const wire::KeepDatasetNotes all = received_by(lists, digest);
    EXPECT_EQ(all.holders_since(), 0);
    EXPECT_EQ(all.holders().holders_size(), kLast);
  }
}

}  // namespace
}  // namespace dlvr
