#include "gateway/plan/prices.h"

#include <gtest/gtest.h>

#include <cmath>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

const Tuning kTuning;

// Frames make a backlog that falls as the price rises. The same controller has to serve loads that differ widely.
TEST(Prices, BringAnyLoadsBacklogToItsTarget) {
  for (const double backlog_if_free : {0.3, 1.5, 20.0}) {
    Prices prices;
    Seconds backlog{backlog_if_free};
    for (int step = 0; step < 600; ++step) {
      prices.note_arrival(backlog);
      prices.follow(backlog, 50ms, kTuning);
      backlog[kHolders] = backlog_if_free * std::exp(-prices.log_price(kHolders) / 3);
    }
    EXPECT_NEAR(backlog[kHolders], kTuning.target, 0.01);
    EXPECT_EQ(prices.log_price(kGatewayLink), 0);
  }
}

TEST(Prices, GatewaysThatSeeDifferentBacklogsStillAgree) {
  std::array<Prices, 2> gateways;
  for (int step = 0; step < 400; ++step) {
    Market all = gateways[0].market();
    all += gateways[1].market();
    for (int n = 0; n < 2; ++n) {
      const Seconds backlog{(n ? 9 : 6) * std::exp(-all.log_prices[kHolders] / 3)};
      if (step % 5 == 0) gateways[n].note_arrival(backlog);
      gateways[n].note_market(all);
      gateways[n].follow(backlog, 50ms, kTuning);
    }
  }
  EXPECT_GT(gateways[0].log_price(kHolders), 5);
  EXPECT_NEAR(gateways[0].log_price(kHolders), gateways[1].log_price(kHolders), 1);
}

TEST(Prices, RiseOnceForACrowdBeforeItHasMadeABacklog) {
  const auto after = [](double frames, int steps) {
    Prices prices;
    prices.note_arrival({0.1});
    for (int step = 0; step < steps; ++step) {
      prices.note_market({frames, prices.market().log_prices});
      prices.follow({kTuning.target}, 50ms, kTuning);
    }
    return prices.log_price(kHolders);
  };
  EXPECT_EQ(after(6, 1), 0);
  EXPECT_GT(after(30, 1), 10);
  EXPECT_EQ(after(30, 20), after(30, 1));
}

TEST(Prices, OneLargePassLeavesTheLinkCheapForTheNextFrames) {
  Prices prices;
  prices.note_arrival({0.1});
  for (int step = 20; step > 0; --step) prices.follow({0, 0, 0.05 * step}, 50ms, kTuning);
  EXPECT_LT(prices.log_price(kGatewayLink), 3);
}

TEST(Prices, RiseWithWorkThatIsHandedBackThoughNoneWaits) {
  Prices prices;
  prices.note_arrival({0.1});
  prices.note_declined(0.1, kTuning);
  EXPECT_GT(prices.log_price(kHolders), 1);
}

TEST(Prices, ALoneUserPaysNothingForTheirOwnBacklogAndLittleForALargePass) {
  Prices prices;
  prices.note_arrival({});
  const Seconds own{1, 1, 1, 1};
  for (int step = 0; step < 40; ++step) prices.follow(own, 50ms, kTuning);
  const Tariff tariff = prices.tariff(own, 2, 2, kTuning);
  EXPECT_EQ(tariff.cost(own), Prices().tariff({}, 2, 2, kTuning).cost(own));
  EXPECT_EQ(tariff.cost({0.1, 0.1, 1, 1}), 0);
  EXPECT_GT(tariff.cost(own), tariff.harm(1) - tariff.harm(0));
  EXPECT_LT(tariff.cost(own), tariff.harm(6) - tariff.harm(0));
}

}  // namespace
}  // namespace dlvr
