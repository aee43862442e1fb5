#include <gtest/gtest.h>

#include <map>
#include <set>

#include "common/base/fault.h"
#include "tools/bench/figures.h"
#include "tools/bench/traffic.h"
#include "tools/bench/troubles.h"
#include "tools/source/star.h"

namespace dlvr {
namespace {

std::vector<PlannedRequest> traffic(const TrafficOptions& options, const Geometry& geometry = {{1024, 1024, 1024}}) {
  return plan_traffic(options, {.description = {"nova", geometry}, .ready = {3, 5}},
                      usual_transfers(geometry, Scale::log, 1e-3, 50));
}

TEST(Traffic, KeepsItsRateAndSettlesWhatItSaysItDoes) {
  const std::vector<PlannedRequest> plan = traffic({});
  EXPECT_EQ(std::ranges::count(plan, true, &PlannedRequest::settled), 600);
  EXPECT_GT(plan.size(), 800);
  std::map<int, const PlannedRequest*> last;
  for (const PlannedRequest& planned : plan) {
    if (const PlannedRequest* before = std::exchange(last[planned.user], &planned)) {
      EXPECT_EQ(before->settled, planned.at_ms > before->at_ms + before->request.limit_ms + kGraceMs);
    }
  }
  EXPECT_THROW(traffic({.users = 10}), Fault);
}

TEST(Traffic, IsValidForAnyGeometryAndFollowsItsSeed) {
  const Geometry odd{{33, 1, 900}, 16, {{-1e22, 0, 5e21}}, {{1e19, 3e19, 1e18}}};
  std::set<uint32_t> timesteps;
  for (const PlannedRequest& planned : traffic({}, odd)) {
    EXPECT_NO_THROW(validate(planned.request.view));
    timesteps.insert(planned.request.timestep);
  }
  EXPECT_EQ(timesteps, (std::set<uint32_t>{3, 5}));
  EXPECT_EQ(traffic({}).back().request.view, traffic({}).back().request.view);
  EXPECT_NE(traffic({}).back().request.view, traffic({.seed = 2}).back().request.view);
}

TEST(Traffic, SomeLookCloselyAtFeaturesAndSomeStepThroughTime) {
  const Geometry geometry{{1024, 1024, 1024}, 32};
  const std::vector<Vec3> features = features_among(geometry, std::vector<BlockId>{0, 1, 32767});
  ASSERT_EQ(features, (std::vector<Vec3>{{{16, 16, 16}}, {{1008, 1008, 1008}}}));
  std::map<int, FrameRequest> last;
  double close = 0, steps = 0;
  for (const auto& [at_ms, user, settled, request] :
       traffic({.close_share = 0.4, .features = features, .sweep_share = 0.25})) {
    if (!settled) continue;
    validate(request.view);
    close += std::ranges::count(features, request.view.camera.target);
    const FrameRequest before = std::exchange(last[user], request);
    steps += before.view == request.view && before.timestep != request.timestep;
  }
  EXPECT_NEAR(close / 600, 0.4, 0.15);
  EXPECT_NEAR(steps / 600, 0.25, 0.1);
}

TEST(Troubles, KeepTheirBoundsAndAreUndone) {
  using enum Trouble::Kind;
  std::set<size_t> slowed, down;
  size_t most_slowed = 0, most_down = 0;
  for (const auto& [at_ms, kind, holder] : plan_troubles({5, true}, 20, 60, 1)) {
    if (kind == slow || kind == kill) {
      EXPECT_FALSE(slowed.contains(holder) || down.contains(holder));
      (kind == slow ? slowed : down).insert(holder);
    } else {
      EXPECT_EQ((kind == recover ? slowed : down).erase(holder), 1);
    }
    most_slowed = std::max(most_slowed, slowed.size());
    most_down = std::max(most_down, down.size());
  }
  EXPECT_EQ(most_slowed, 5);
  EXPECT_EQ(most_down, 2);
  EXPECT_TRUE(slowed.empty() && down.empty());
  EXPECT_THROW(plan_troubles({5, true}, 6, 60, 1), Fault);
}

TEST(Figures, TheHeadlineCountsRefusalsAsNothingAndLeavesOutLostRequests) {
  const std::vector<PlannedRequest> plan(41);
  std::vector<Verdict> verdicts(41, {.outcome = Outcome::final_frame, .pictures_ms = {900}, .quality_db = 30});
  verdicts[0] = {.outcome = Outcome::refused};
  verdicts[1] = {.outcome = Outcome::lost};
  const Json figures = figures_of(plan, verdicts);
  EXPECT_EQ(figures["headline_db"], 15);
  EXPECT_EQ(figures["refused_share"], 0.025);
  EXPECT_EQ(figures["quality_db"]["p50"], 30);
  EXPECT_NE(figures_text(figures).find("15.00"), std::string::npos);
}

TEST(Figures, TheReportSaysWhenChecksWereSkipped) {
  Json figures = figures_of({}, {});
  figures["location_checks_skipped"] = 0;
  EXPECT_EQ(figures_text(figures).find("skipped"), std::string::npos);
  figures["location_checks_skipped"] = 12;
  EXPECT_NE(figures_text(figures).find("checks skipped     12 "), std::string::npos);
}

TEST(Figures, ADragsGapsEndWithTheFirstPictureAfterItsLastRequest) {
  const FrameRequest request{.limit_ms = 2000};
  const std::vector<PlannedRequest> plan{{0, 0, false, request}, {100, 0, false, request}, {200, 0, true, request}};
  const std::vector<Verdict> verdicts{
      {Outcome::superseded, 0, {150}}, {Outcome::superseded, 100}, {Outcome::final_frame, 200, {500, 2100}}};
  EXPECT_EQ(figures_of(plan, verdicts)["drag_gap_ms"], (Json{{"p50", 150}, {"p95", 350}, {"max", 350}}));
}

TEST(Traffic, ZoomsInOnEveryTierOfAMeshWithColoursThatSuitIt) {
  const Geometry geometry{{32, 32, 32}, 16};
  const std::unique_ptr<VolumeSource> star = make_star(star_tree(geometry, 0, 10, 80), 0, 1, 1e8);
  const std::vector<Zoom> zooms = zooms_into(geometry, *star);
  EXPECT_LT(20 * transfers_for_whole(geometry, *star).at(0).points.back().value,
            zooms.back().transfers[0].points.back().value);
  ASSERT_EQ(zooms.size(), 9);
  EXPECT_LT(length(zooms.back().focus - Vec3{{16.496, 15.728, 16.176}}), zooms.back().height);
  EXPECT_GT(zooms.front().height, 100 * zooms.back().height);
  EXPECT_GT(zooms.back().transfers[0].points[0].value, 10 * zooms.front().transfers[0].points[0].value);

  std::set<double> unit_lengths;
  double zoomed = 0, all = 0;
  for (const auto& [at_ms, user, settled, request] : traffic({.zooms = {{3, zooms}, {5, zooms}}}, geometry)) {
    validate(request.view);
    all += settled;
    if (!settled || request.view.camera.target != zooms.front().focus) continue;
    ++zoomed;
    unit_lengths.insert(request.view.transfer.unit_length);
  }
  EXPECT_NEAR(zoomed / all, 0.5, 0.1);
  EXPECT_EQ(unit_lengths.size(), 9);
}

}  // namespace
}  // namespace dlvr
