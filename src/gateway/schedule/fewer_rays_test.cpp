// How many rays a frame's passes get. The stage checks that each picture's parts have its manifest's rays.
#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::Field;
using testing::IsEmpty;

class FewerRays : public ScriptedScheduler {
 protected:
  static constexpr Size kPixels{1024, 1024};
  static constexpr float kCloseView = 0.05F, kOverview = 8;  // Voxels a pixel.

  void ask(float pitch, FrameRequest request = {}) {
    Ranking ranking = made_up_ranking(timestep.facts->geometry, 64, 1);
    for (RankedBlock& block : ranking) block.pitch = pitch, block.error = {0, 1, 6, 20};
    ranked_view = std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, ranking, 0, 0, kPixels);
    request.limit_ms = 2000;
    request.view = {.width = kPixels.width, .height = kPixels.height, .camera = kTestCamera};
    scheduler.request(stream, request, timestep, 1, now, now);
    run_for(Scheduler::kTick, none_answers);
  }

  // Each task takes as long as its holder needs for all that it was sent before.
  Script at_speed(double effort_per_s) {
    add_test_holders(scheduler.fleet(), effort_per_s);
    return [=, this](const SentTask& task) {
      double effort = 0;
      for (const SentTask& earlier : std::span(sent).first(task.index + 1))
        effort += earlier.holder == task.holder ? earlier.task.effort + kEffortPerTask : 0;
      return now >= kTestStart + from_seconds(effort / effort_per_s) ? all_draw(task) : std::nullopt;
    };
  }
};

TEST_F(FewerRays, AnIdleFleetGivesASketchOfFewRaysAndThenFullDetail) {
  ask(kCloseView);
  const Manifest& final = run_to_end(all_draw);
  ASSERT_EQ(kinds_for(1).front(), Received::preview);
  EXPECT_EQ(delivered[0].manifest.rays(), (Size{64, 64}));
  EXPECT_EQ(final.rays(), kPixels);
  EXPECT_THAT(final.levels, Each(0));
  EXPECT_FALSE(final.limited_by);
}

TEST_F(FewerRays, ACloseViewOnASlowFleetGivesUpRaysAndNotLevels) {
  const Script slowly = at_speed(7e5);
  ask(kCloseView);
  const Manifest& final = run_to_end(slowly);
  EXPECT_TRUE(final.fewer_rays);
  EXPECT_THAT(final.levels, Each(0));
  EXPECT_THAT(final.events, IsEmpty());
  EXPECT_TRUE(final.limited_by);
}

TEST_F(FewerRays, AViewOfManyVoxelsToAPixelGivesUpLevelsAndNotRays) {
  const Script slowly = at_speed(7e5);
  ask(kOverview);
  const Manifest& final = run_to_end(slowly);
  EXPECT_EQ(final.rays(), kPixels);
  EXPECT_LT(final.levels.front(), kCoarsest);
  EXPECT_GT(final.levels.back(), 0);
}

TEST_F(FewerRays, ARequestForEveryRayIsNeverCastWithFewer) {
  const Script slowly = at_speed(7e5);
  ask(kCloseView, {.every_ray = true});
  EXPECT_EQ(run_to_end(slowly).rays(), kPixels);
  EXPECT_THAT(sent, Each(Field(&SentTask::rays, kPixels)));
}

TEST_F(FewerRays, ABackupHasTheRaysOfItsPassAndNotOfTheSketch) {
  ask(kCloseView);
  const Manifest& final =
      run_to_end(only_draw([](const SentTask& task) { return task.holder > 2 || task.finest() == kCoarsest; }));
  EXPECT_GT(final.rays().area(), delivered[0].manifest.rays().area());
  for (Rank rank = 0; rank < final.ids.size(); ++rank)
    EXPECT_EQ(final.levels[rank], is_home(0, final.ids[rank]) ? kCoarsest : 0);
}

TEST_F(FewerRays, APictureThatShowsItsRaysToLoseMoreThanExpectedIsDrawnAgainWithMore) {
  const auto rays_on_a_crowded_fleet = [this] {
    for (HolderModel& holder : scheduler.fleet().holders()) holder.processor.book(Priority::normal, 0.05, now);
    ask(10 * kCloseView);
    return run_to_end(all_draw).rays().area();
  };
  const auto as_expected = rays_on_a_crowded_fleet();
  ray_error = 30;
  EXPECT_GT(rays_on_a_crowded_fleet(), as_expected);
}

TEST_F(FewerRays, OneViewThatTookFarLessThanItsForecastDoesNotLowerThatOfTheNext) {
  const auto forecast_of_frame = [&](float share_taken) {
    const size_t first = sent.size();
    request(static_cast<int64_t>(first));
    run_to_end([&](SentTask task) {
      task.task.effort *= share_taken;
      answer(task);
      return std::nullopt;
    });
    double effort = 0;
    for (const SentTask& task : std::span(sent).subspan(first)) effort += task.task.effort;
    return effort;
  };
  const double usual = forecast_of_frame(1);
  for (const float share_taken : {1.0F, 1.0F, 1.0F, 1.0F, 0.1F}) forecast_of_frame(share_taken);
  EXPECT_GT(forecast_of_frame(1), 0.7 * usual);
}

TEST_F(FewerRays, APngThatMayBeSmallerIsMadeToFitANarrowLink) {
  client_bytes_per_s = 300e3;
  png_bytes_per_ray = 1;
  ask(kCloseView, {.allow_smaller = true});
  run_for(50ms, only_draw([](const SentTask& task) { return task.finest() == kCoarsest; }));
  const Manifest& final = run_to_end(all_draw);
  EXPECT_EQ(kinds_for(1).front(), Received::preview);
  EXPECT_THAT(final.rays().width, testing::AnyOf(512, 724));
  EXPECT_LT(drained, kTestStart + 2200ms);
  EXPECT_THAT(final.levels, Each(0));
  EXPECT_EQ(final.limited_by.value_or(LimitedBy()).cause, "link");
}

TEST(RayGrids, KeepAPicturesShapeAndAtLeast64RaysAlongItsLongerSide) {
  for (const Size pixels : {Size{1, 1}, {90, 64}, {91, 7}, {3, 700}, {4096, 1}, {1023, 767}}) {
    for (RayGrid grid = 1; grid <= sparsest_grid(pixels); ++grid) {
      const Size rays = fewer_rays_of(pixels, grid).value_or(Size());
      EXPECT_GE(std::max(rays.width, rays.height), kFewestRays);
      EXPECT_GE(std::min(rays.width, rays.height), 1);
      EXPECT_LE(std::abs(rays.width * pixels.height - rays.height * pixels.width),
                std::max(pixels.width, pixels.height));
    }
  }
  EXPECT_EQ(sparsest_grid({90, 64}), 0);
  EXPECT_EQ(sparsest_grid({91, 7}), 1);
}

TEST(RayGrids, ABlocksStripesHoldEveryRayBetweenTheRowsOfPixelsBesideIt) {
  const Geometry geometry{{32, 32, 32}, 32};
  for (const int height : {9, 613, 4096}) {
    const RankedView ranked_view(geometry, kTestCamera, {}, 0, 0, {4096, height});
    for (RayGrid grid = 1; grid < kRayGrids; ++grid) {
      const int rows = ranked_view.fewer_rays(grid).value_or(Size()).height;
      for (int row = 0; row < rows; ++row) {
        const double place = (row + 0.5) * height / rows - 0.5;
        for (const double pixel_row : {std::floor(place), std::ceil(place)}) {
          const int stripe = static_cast<int>(pixel_row) / kStripeRows;
          const auto [first, end] = ranked_view.stripes_in(grid, stripe, stripe + 1);
          ASSERT_TRUE(first <= row / kStripeRows && row / kStripeRows < end && end <= stripe_count(rows));
        }
      }
    }
  }
}

}  // namespace
}  // namespace dlvr
