#include "tools/ingest/batch_routes.h"

#include <gmock/gmock.h>

#include <functional>
#include <random>

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr std::array<HolderId, 3> kTriple{0, 1, 2};
const Time kNow = Time() + std::chrono::hours(1);

// The copies that a writer sends for each batch, among twelve holders of which some pairs fail.
double copies_sent(const std::function<bool(HolderId giver, HolderId taker)>& delivers) {
  constexpr int kBatches = 2000;
  BatchRoutes routes;
  std::mt19937 random(1);
  size_t copies = 0;
  for (int n = 0; n < kBatches; ++n) {
    std::array<HolderId, 3> targets{};
    for (int group = 0; group < 3; ++group) targets[group] = 4 * group + random() % 4;
    const BatchRoute route = routes.choose(targets, 1, kNow);
    EXPECT_EQ(route.direct.size() + route.takers.size(), 3);
    copies += route.direct.size();
    for (const HolderId taker : route.takers) {
      const bool was_delivered = delivers(route.direct[0], taker);
      routes.end_pass(route.direct[0], 1);
      routes.note_outcome(route.direct[0], taker, was_delivered, kNow);
      copies += was_delivered ? 0 : 1;
    }
  }
  return static_cast<double>(copies) / kBatches;
}

TEST(BatchRoutes, TheHolderThatOwesLeastGives) {
  BatchRoutes routes;
  for (const HolderId giver : kTriple) EXPECT_THAT(routes.choose(kTriple, 10, kNow).direct, ElementsAre(giver));
  routes.end_pass(1, 10);
  const BatchRoute route = routes.choose(kTriple, 10, kNow);
  EXPECT_THAT(route.direct, ElementsAre(1));
  EXPECT_THAT(route.takers, ElementsAre(0, 2));
}

TEST(BatchRoutes, OneThatCanOnlyDialOutTakes) {
  BatchRoutes routes;
  routes.set_dialable(0, false);
  routes.set_dialable(1, false);
  for (int n = 0; n < 3; ++n) EXPECT_THAT(routes.choose(kTriple, 10, kNow).direct, ElementsAre(2));
}

TEST(BatchRoutes, OneHolderThatCannotGiveOrTakeCostsNextToNothing) {
  EXPECT_EQ(copies_sent([](HolderId, HolderId) { return true; }), 1);
  EXPECT_LT(copies_sent([](HolderId giver, HolderId) { return giver != 5; }), 1.01);
  EXPECT_LT(copies_sent([](HolderId, HolderId taker) { return taker != 5; }), 1.01);
}

TEST(BatchRoutes, HoldersThatCannotReachEachOtherAreSentEverythingUntilTheyAreTriedAgain) {
  BatchRoutes routes;
  for (int n = 0; n < BatchRoutes::kFailuresToRest; ++n) {
    for (const HolderId giver : kTriple) routes.note_outcome(giver, (giver + 1) % 3, false, kNow);
  }
  const BatchRoute route = routes.choose(kTriple, 10, kNow);
  EXPECT_THAT(route.direct, UnorderedElementsAre(0, 1, 2));
  EXPECT_THAT(route.takers, IsEmpty());
  EXPECT_EQ(routes.choose(kTriple, 10, kNow + BatchRoutes::kRest).takers.size(), 2);
}

}  // namespace
}  // namespace dlvr
