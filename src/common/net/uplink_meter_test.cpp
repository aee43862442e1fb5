#include "common/net/uplink_meter.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

class UplinkMeterTest : public testing::Test {
 protected:
  void send(int records, double bytes_per_s, bool held_by_peer = false) {
    constexpr int kRecordBytes = 16 << 10;
    now += 1s;
    meter.note(spell, 0, true, false, now);
    for (int left = records - 1; left >= 0; --left) {
      now += from_seconds(kRecordBytes / bytes_per_s);
      meter.note(spell, kRecordBytes, left > 0, held_by_peer, now);
    }
  }

  UplinkMeter meter;
  UplinkMeter::Spell spell;
  Time now;
};

TEST_F(UplinkMeterTest, SmallMessagesSayNothingOfAnUnknownLink) {
  send(1, 1e9);
  EXPECT_EQ(meter.bytes_per_s(), 0);
}

TEST_F(UplinkMeterTest, FollowsALinkThatNarrowsAndWidens) {
  for (const double rate : {12e6, 6e5, 3e6}) {
    send(200, rate);
    EXPECT_NEAR(meter.bytes_per_s(), rate, rate / 20);
  }
}

TEST_F(UplinkMeterTest, NeitherRestsNorOneHiccupNorASlowReaderLowerIt) {
  send(200, 12e6);
  for (int n = 0; n < 20; ++n) send(1, 12e6);
  send(2, 1e5);
  send(200, 1e5, true);
  EXPECT_NEAR(meter.bytes_per_s(), 12e6, 1e6);
}

TEST_F(UplinkMeterTest, ConnectionsThatShareTheLinkAddUp) {
  std::array<UplinkMeter::Spell, 4> spells;
  for (int n = 0; n < 400; ++n) meter.note(spells[n % 4], 10'000, true, false, now += 10ms);
  EXPECT_NEAR(meter.bytes_per_s(), 1e6, 1e4);
}

}  // namespace
}  // namespace dlvr
