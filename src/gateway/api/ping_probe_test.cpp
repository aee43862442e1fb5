#include "gateway/api/ping_probe.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr double kMbit = 125e3;

struct Link {
  double bytes_per_s;
  Duration round_trip;
  double burst_bytes = 0;  // Of a token bucket.
};

struct Outcome {
  double bytes_per_s = 0;
  size_t bytes = 0, largest_round = 0;
  Duration longest_round{};  // Beyond the round trip.
};

// The link lies behind a tunnel, so the kernel sees nothing of it.
Outcome probe(const Link& link) {
  PingProbe probe;
  Outcome outcome;
  Time now;
  for (double tokens = link.burst_bytes; !probe.is_over();) {
    const size_t bytes = probe.next_bytes();
    const double free = std::min(tokens, static_cast<double>(bytes));
    const Duration took = from_seconds((static_cast<double>(bytes) - free) / link.bytes_per_s);
    tokens = std::min(tokens - free + link.bytes_per_s * to_seconds(link.round_trip), link.burst_bytes);
    const Time sent = std::exchange(now, now + link.round_trip + took);
    if (const auto sample = probe.record({bytes, {}, sent, sent + link.round_trip, now})) {
      outcome.bytes_per_s = std::max(outcome.bytes_per_s, sample->bytes / to_seconds(sample->took));
    }
    outcome.bytes += bytes;
    outcome.largest_round = std::max(outcome.largest_round, bytes);
    outcome.longest_round = std::max(outcome.longest_round, took);
  }
  return outcome;
}

TEST(PingProbe, NeverOverratesALinkNorHoldsItForLong) {
  for (const double mbit : {5, 7, 10, 30, 100, 1000}) {
    for (const Duration round_trip : {100us, 2'000us, 20'000us, 60'000us, 300'000us}) {
      for (const double burst_bytes : {0, 2'000, 16'000}) {
        const Outcome outcome = probe({mbit * kMbit, round_trip, burst_bytes});
        SCOPED_TRACE(testing::Message() << mbit << " Mbit/s, " << to_seconds(round_trip) << " s, " << burst_bytes);
        EXPECT_LE(outcome.bytes_per_s, mbit * kMbit);
        EXPECT_LE(outcome.longest_round, 100ms);
      }
    }
  }
}

TEST(PingProbe, FindsAThirdOfAWideLinkAtAnyDistance) {
  for (const double mbit : {20, 100}) {
    for (const Duration round_trip : {100us, 2'000us, 20'000us, 60'000us, 300'000us}) {
      EXPECT_GT(probe({mbit * kMbit, round_trip}).bytes_per_s, mbit * kMbit / 3)
          << mbit << " " << to_seconds(round_trip);
    }
  }
}

TEST(PingProbe, RoundsGrowWhileTcpHoldsEachForARoundTrip) {
  PingProbe probe;
  const Duration round_trip = 80ms;
  for (Time now; !probe.is_over(); now += 2 * round_trip) {
    probe.record({probe.next_bytes(), {round_trip}, now, now + round_trip, now + 2 * round_trip});
  }
  EXPECT_TRUE(probe.is_in_slow_start());
  EXPECT_GT(probe.next_bytes(), 64 << 10);
}

TEST(PingProbe, ANearClientGetsFewPingsAtATime) {
  const Outcome outcome = probe({100 * kMbit, 100us});
  EXPECT_LE(outcome.largest_round, 8 << 10);
  EXPECT_LT(outcome.bytes, 80 << 10);
}

TEST(PingProbe, ABusyClientIsSoonLeftAlone) {
  const Outcome outcome = probe({127 / 5e-3, 5ms});
  EXPECT_EQ(outcome.largest_round, PingProbe::kLeastRoundBytes);
  EXPECT_LE(outcome.bytes, 3 << 10);
}

}  // namespace
}  // namespace dlvr
