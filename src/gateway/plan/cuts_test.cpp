#include "gateway/plan/cuts.h"

#include <gtest/gtest.h>

#include "common/volume/effort.h"
#include "gateway/plan/test_fleet.h"

namespace dlvr {
namespace {

const Geometry kGeometry{{128, 128, 128}, 32};
constexpr Rank kBlocks = 14;

// With no pixels to pack or send, a plan costs its blocks' effort and its tasks.
RankedView uneven_ranked_view(uint64_t seed) {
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

Outcome outcome_of(const RankedView& ranked_view, const Cuts& cuts) {
  Outcome sum;
  for (Rank rank = 0; rank < ranked_view.ranking().size(); ++rank) {
    sum.error += ranked_view.ranking()[rank].error[cuts.level(rank)];
    sum.effort += ranked_view.ranking()[rank].effort[cuts.level(rank)];
  }
  for (Level level = 0; level < kLevels; ++level) {
    const Rank end = level < kCoarsest ? cuts.ends[level] : kBlocks;
    sum.effort +=
        kEffortPerTask * std::ranges::find(ranked_view.marks(), end, &RankedView::Mark::rank)->added[level].pieces;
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

// Only the holders cost anything, and they have one second.
CutTerms terms_of(double effort_per_s, double price = 0) {
  return {.tariff = {.price = {price}, .room = {1, 1, 1, 1}}, .costs = {.effort = 1 / effort_per_s}};
}

CutChoice choose(const RankedView& ranked_view, const CutTerms& terms) {
  return choose_cuts(ranked_view, first_rates(), terms);
}

TEST(Cuts, GiveEachRankItsLevel) {
  const Cuts cuts{{1, 1, 3}};
  EXPECT_EQ((std::vector{cuts.level(0), cuts.level(1), cuts.level(2), cuts.level(3)}),
            (std::vector<Level>{0, 2, 2, 3}));
  EXPECT_EQ(cuts.no_finer_than(2), (Cuts{{0, 0, 3}}));
  EXPECT_TRUE(Cuts::all_at(kCoarsest).is_coarsest());
  for (Level level = 0; level < kLevels; ++level) EXPECT_EQ(Cuts::all_at(level).level(12345), level);
}

TEST(ChooseCuts, NoOtherCutsDoBetter) {
  std::set<decltype(Cuts::ends)> outcomes;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    const RankedView ranked_view = uneven_ranked_view(seed);
    CutTerms terms = terms_of(2e5 + 3e4 * seed, seed % 20 * 100);
    terms.tariff.steepness = seed % 3 * 2;
    if (seed % 5 == 0) terms.most[0] = {{2, 5, 9}};
    const auto loss = [&](const Cuts& cuts) {
      const Outcome outcome = outcome_of(ranked_view, cuts);
      const Seconds demand{outcome.effort * terms.costs.effort};
      return demand[kHolders] <= 1 ? terms.tariff.harm(outcome.error) + terms.tariff.cost(demand) : INFINITY;
    };
    const CutChoice choice = choose(ranked_view, terms);
    const std::vector<Cuts> all = all_cuts_within(terms.most[0]);
    ASSERT_EQ(std::isfinite(choice.loss), std::isfinite(loss({})));
    if (!std::isfinite(choice.loss)) continue;
    ASSERT_EQ(std::ranges::count(all, choice.cuts), 1);
    EXPECT_LE(loss(choice.cuts), loss(std::ranges::min(all, {}, loss)) * (1 + 1e-9));
    EXPECT_NEAR(choice.demand[kHolders], outcome_of(ranked_view, choice.cuts).effort * terms.costs.effort, 1e-9);
    outcomes.insert(choice.cuts.ends);
  }
  EXPECT_GT(outcomes.size(), 30) << "the prices were too high or too low to test anything";
}

TEST(ChooseCuts, FavourMovesDetailToAFrameThatLooksBad) {
  const RankedView ranked_view = uneven_ranked_view(3);
  CutTerms terms = terms_of(1e10, 1e8);
  const double plain = choose(ranked_view, terms).error;
  terms.tariff.favour = 2;
  EXPECT_LT(choose(ranked_view, terms).error, plain / 2);
}

TEST(ChooseCuts, GoesFromTheSketchToFullDetailAsTheFleetGrows) {
  const RankedView ranked_view = uneven_ranked_view(1);
  EXPECT_TRUE(choose(ranked_view, terms_of(1e3)).cuts.is_coarsest());
  double last_error = INFINITY;
  for (int doublings = 0; doublings < 20; ++doublings) {
    const double error = outcome_of(ranked_view, choose(ranked_view, terms_of(1e3 * (1 << doublings))).cuts).error;
    EXPECT_LE(error, std::exchange(last_error, error));
  }
  EXPECT_EQ(last_error, 0);
}

TEST(ChooseCuts, KeepsWithinEachResource) {
  const RankedView ranked_view(kGeometry, kTestCamera, made_up_ranking(kGeometry, 64, 1));
  for (const Resource resource : {kHolders, kDisks, kGatewayLink, kGatewayLoop}) {
    CutTerms terms = terms_of(1);
    terms.costs = {1e-12, 1e-12, 1e-12, 1e-12};
    const double room = terms.tariff.room[resource] = 0.8 * choose(ranked_view, terms).demand[resource];
    const CutChoice limited = choose(ranked_view, terms);
    EXPECT_LE(limited.demand[resource], room) << resource;
    EXPECT_FALSE(limited.cuts.is_coarsest()) << resource;
  }
}

}  // namespace
}  // namespace dlvr
