#include "plan/cuts.h"

#include <gtest/gtest.h>

#include "plan/test_fleet.h"
#include "volume/effort.h"

namespace dlvr {
namespace {

const Geometry kGeometry{{128, 128, 128}, 32};
constexpr Rank kBlocks = 14;

// With no pixels to pack or send, a plan costs its blocks' effort and its tasks.
Lineup uneven_lineup(uint64_t seed) {
  std::mt19937_64 random(seed);
  Ranking ranking = made_up_ranking(kGeometry, kBlocks, seed);
  for (RankedBlock& block : ranking) {
    block.pixels = 0;
    for (Level level = 1; level < kLevels; ++level) block.error[level] = block.error[level - 1] + random() % 100;
  }
  return {kGeometry, kTestCamera, ranking};
}

struct Outcome {
  double error = 0, effort = 0;
};

Outcome outcome_of(const Lineup& lineup, const Cuts& cuts) {
  Outcome sum;
  for (Rank rank = 0; rank < lineup.ranking().size(); ++rank) {
    sum.error += lineup.ranking()[rank].error[cuts.level(rank)];
    sum.effort += lineup.ranking()[rank].effort[cuts.level(rank)];
  }
  for (Level level = 0; level < kLevels; ++level) {
    const Rank end = level < kCoarsest ? cuts.ends[level] : kBlocks;
    sum.effort += kEffortPerTask * std::ranges::find(lineup.marks(), end, &Lineup::Mark::rank)->added[level].pieces;
  }
  return sum;
}

std::vector<Cuts> all_cuts_within(const Cuts& most) {
  std::vector<Cuts> all;
  for (Rank c = 0; c <= std::min(kBlocks, most.ends[2]); ++c) {
    for (Rank b = 0; b <= std::min(c, most.ends[1]); ++b) {
      for (Rank a = 0; a <= std::min(b, most.ends[0]); ++a) all.push_back({{a, b, c}});
    }
  }
  return all;
}

Market market_of(double effort) { return {.holders = {.size = effort}, .link = {.size = 1e12}}; }

TEST(Cuts, GiveEachRankItsLevel) {
  const Cuts cuts{{1, 1, 3}};
  EXPECT_EQ((std::vector{cuts.level(0), cuts.level(1), cuts.level(2), cuts.level(3)}),
            (std::vector<Level>{0, 2, 2, 3}));
  EXPECT_EQ(cuts.no_finer_than(2), (Cuts{{0, 0, 3}}));
  EXPECT_TRUE(Cuts::all_at(kCoarsest).is_floor());
  for (Level level = 0; level < kLevels; ++level) EXPECT_EQ(Cuts::all_at(level).level(12345), level);
}

TEST(ChooseCuts, NoOtherCutsDoBetterAtItsPrice) {
  std::set<decltype(Cuts::ends)> outcomes;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    const Lineup lineup = uneven_lineup(seed);
    // So large that this frame does not move the price.
    Market market = market_of(1e10);
    market.steepness = 60 + seed % 20 * 4;
    market.holders.now = market.holders.usually = 0.15;
    if (seed % 5 == 0) market.most = {{2, 5, 9}};
    const Basket basket = choose_cuts(lineup, FleetModel(), market);
    const auto loss = [&](const Cuts& cuts) {
      const Outcome outcome = outcome_of(lineup, cuts);
      return outcome.error + basket.holders_price * outcome.effort / market.holders.size;
    };
    const std::vector<Cuts> all = all_cuts_within(market.most);
    ASSERT_EQ(std::ranges::count(all, basket.cuts), 1);
    EXPECT_LE(loss(basket.cuts), loss(std::ranges::min(all, {}, loss)) * (1 + 1e-9));
    EXPECT_NEAR(basket.holders, outcome_of(lineup, basket.cuts).effort / market.holders.size, 1e-9);
    outcomes.insert(basket.cuts.ends);
  }
  EXPECT_GT(outcomes.size(), 30) << "the prices were too high or too low to test anything";
}

TEST(ChooseCuts, NoOtherCutsDoBetterAtAPriceThatItMoves) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    const Lineup lineup = uneven_lineup(seed);
    Market market = market_of(2e5 + 3e4 * seed);
    market.steepness = seed % 3 * 10;
    market.holders.now = market.holders.usually = seed % 4 * 0.1;
    if (seed % 5 == 0) market.most = {{2, 5, 9}};
    const Toll toll(market.holders, market.steepness, market.company);
    const auto loss = [&](const Cuts& cuts) {
      const Outcome outcome = outcome_of(lineup, cuts);
      const double share = outcome.effort / market.holders.size;
      return cuts.is_floor() || market.holders.now + share <= kFullHolders ? outcome.error + toll.of(share) : INFINITY;
    };
    const Cuts chosen = choose_cuts(lineup, FleetModel(), market).cuts;
    const std::vector<Cuts> all = all_cuts_within(market.most);
    ASSERT_EQ(std::ranges::count(all, chosen), 1);
    EXPECT_LE(loss(chosen), loss(std::ranges::min(all, {}, loss)) * (1 + 1e-9));
  }
}

TEST(ChooseCuts, FavourMovesDetailToAFrameThatLooksBad) {
  const Lineup lineup = uneven_lineup(3);
  Market market = market_of(1e10);
  market.steepness = 130;
  market.holders.now = market.holders.usually = 0.15;
  const double plain = choose_cuts(lineup, FleetModel(), market).error;
  market.favour = 2;
  EXPECT_LT(choose_cuts(lineup, FleetModel(), market).error, plain / 2);
}

TEST(ChooseCuts, GoesFromTheFloorToFullDetailAsTheFleetGrows) {
  const Lineup lineup = uneven_lineup(1);
  EXPECT_TRUE(choose_cuts(lineup, FleetModel(), market_of(1e3)).cuts.is_floor());
  double last_error = INFINITY;
  for (int doublings = 0; doublings < 20; ++doublings) {
    const Cuts cuts = choose_cuts(lineup, FleetModel(), market_of(1e3 * (1 << doublings))).cuts;
    const double error = outcome_of(lineup, cuts).error;
    EXPECT_LE(error, std::exchange(last_error, error));
  }
  EXPECT_EQ(last_error, 0);
}

TEST(ChooseCuts, BuysLessWhenOthersPressOnTheHolders) {
  const Lineup lineup = uneven_lineup(2);
  Market market = market_of(2e7);
  market.steepness = 25;
  const double alone = choose_cuts(lineup, FleetModel(), market).holders;
  market.holders.now = market.holders.usually = 0.5;
  EXPECT_LT(choose_cuts(lineup, FleetModel(), market).holders, alone);
}

TEST(ChooseCuts, KeepsWithinANarrowLink) {
  const Lineup lineup(kGeometry, kTestCamera, made_up_ranking(kGeometry, 64, 1));
  Market market = market_of(1e12);
  const Basket unlimited = choose_cuts(lineup, FleetModel(), market);
  market.link.size *= 0.8 * unlimited.link;
  const Basket limited = choose_cuts(lineup, FleetModel(), market);
  EXPECT_LE(limited.link, 1);
  EXPECT_FALSE(limited.cuts.is_floor());
}

}  // namespace
}  // namespace dlvr
