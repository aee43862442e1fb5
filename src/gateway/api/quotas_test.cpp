#include "gateway/api/quotas.h"

#include <gtest/gtest.h>

#include <vector>

#include "common/base/fault.h"

namespace dlvr {
namespace {

int frames_allowed(Quotas& quotas, const std::string& user, double at_s) {
  int allowed = 0;
  try {
    for (; allowed < 10'000; ++allowed) quotas.count_frame(user, Time() + from_seconds(at_s));
  } catch (const Fault& fault) {
    EXPECT_EQ(fault.kind, FaultKind::over_limit);
  }
  return allowed;
}

TEST(Quotas, ARateHasABurstAndRefills) {
  Quotas quotas;
  EXPECT_EQ(frames_allowed(quotas, "ada", 100), 120);
  EXPECT_EQ(frames_allowed(quotas, "ada", 100.5), 30);
  EXPECT_EQ(frames_allowed(quotas, "bob", 100.5), 120);
  EXPECT_EQ(frames_allowed(quotas, "", 100.5), 10'000);
}

TEST(Quotas, AUserPastItsBytesIsRefusedAndThenNotRead) {
  Quotas quotas;
  const Time now = Time() + from_seconds(100);
  const auto second_of_bytes = static_cast<size_t>(kUserBytesPerS);
  EXPECT_FALSE(quotas.count_call("ada", second_of_bytes, now).refusal);
  const Quotas::Charge second = quotas.count_call("ada", second_of_bytes, now);
  EXPECT_TRUE(second.refusal && second.read_on_at <= now);
  EXPECT_GT(quotas.count_call("ada", 0, now).read_on_at, now);
  EXPECT_FALSE(quotas.count_call("bob", 0, now).refusal);
  EXPECT_FALSE(quotas.count_call("ada", 0, now + from_seconds(2)).refusal);
}

TEST(Quotas, FillerHasARateOfItsOwn) {
  Quotas quotas;
  const Time now = Time() + from_seconds(100);
  for (int n = 0; n < 16; ++n) quotas.count_filler("ada", 1 << 20, now);
  EXPECT_THROW(quotas.count_filler("ada", 1 << 20, now), Fault);
  EXPECT_FALSE(quotas.count_call("ada", 0, now).refusal);
  EXPECT_NO_THROW(quotas.count_filler("bob", 1 << 20, now));
  EXPECT_NO_THROW(quotas.count_filler("ada", 1 << 20, now + from_seconds(1)));
}

TEST(Quotas, AClosedStreamMakesRoom) {
  Quotas quotas;
  std::vector<Tally> streams(kMaxUserStreams);
  for (Tally& stream : streams) stream = quotas.open_stream("ada");
  EXPECT_THROW((void)quotas.open_stream("ada"), Fault);
  EXPECT_NO_THROW((void)quotas.open_stream("bob"));
  streams.pop_back();
  EXPECT_NO_THROW((void)quotas.open_stream("ada"));
}

TEST(Quotas, UnreadAnswersAreBoundedAndLeaveRoomForOthers) {
  constexpr size_t kPicture = 64 << 20;
  Quotas quotas;
  std::vector<Tally> unread;
  const auto pictures_taken = [&](const std::string& user) {
    const size_t before = unread.size();
    try {
      while (unread.size() < 100) unread.push_back(quotas.hold_unread(user, kPicture));
    } catch (const Fault& fault) {
      EXPECT_EQ(fault.kind, FaultKind::over_limit);
    }
    return unread.size() - before;
  };
  EXPECT_EQ(pictures_taken(""), 8);
  EXPECT_EQ(pictures_taken("ada"), 4);
  EXPECT_EQ(pictures_taken("bob"), 2);
  for (const char* user : {"cy", "di", "ed"}) EXPECT_EQ(pictures_taken(user), 1);
  for (int small = 0; small < kMaxUserStreams; ++small) unread.push_back(quotas.hold_unread("flo", 2 << 20));
  unread.clear();
  EXPECT_EQ(pictures_taken("ada"), 8);
}

}  // namespace
}  // namespace dlvr
