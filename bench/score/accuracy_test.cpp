// Holds the score's predictions of effort and error against the ray caster.
#include <gtest/gtest.h>

#include "../figures.h"
#include "image/score/fewer_rays.h"
#include "plans.h"
#include "rounding.h"
#include "tools/source/synthetic.h"
#include "truth.h"
#include "views.h"

namespace dlvr {
namespace {

TEST(Score, PredictsEffortAndErrorOfWholeFrames) {
  const LoadedVolume volume(Nova({256, 256, 256}), 32, 2);
  const Ranker ranker(volume.geometry, volume.summaries);
  for (const auto& [name, view] : make_views("nova", 256, 256)) {
    const Ranking predicted = ranker.rank(view);
    const Picture finest = draw_picture(volume, view, predicted, kAllFinest);
    for (Level level = 0; level < kLevels; ++level) {
      SCOPED_TRACE(name + " at level " + std::to_string(level));
      const double effort = summed_effort(predicted, level) / measure_effort(volume, view, predicted, level);
      EXPECT_GT(effort, 1 / 1.5);
      EXPECT_LT(effort, 2);
      // A few blocks are too few to average over.
      if (level == 0 || predicted.size() < 50) continue;
      Cuts cuts = kAllFinest;
      std::fill_n(cuts.begin(), level, 0);
      const double error =
          summed_error(predicted, cuts) / mean_squared_error(draw_picture(volume, view, predicted, cuts), finest);
      EXPECT_NEAR(10 * std::log10(error), 0, 6);
    }
  }
}

// No constant was fitted to this volume.
TEST(Score, PredictsWhatFewerRaysLose) {
  const LoadedVolume volume(*synthetic_kinds().at("jet").make_source({256, 256, 256}, 0, 3), 16, 2);
  const Ranker ranker(volume.geometry, volume.summaries);
  const FewerRaysModel model(volume.geometry);
  double squared_misses = 0, count = 0;
  for (auto [name, view] : random_views("jet", 256, 256, 3, 24)) {
    const Ranking ranking = ranker.rank(view);
    const Picture finest = draw_enlarged(volume, view, ranking, kAllFinest);
    for (const RayGrid grid : {1, 2, 4}) {
      double error = 0;
      for (const RankedBlock& block : ranking) error += model.estimate(block, grid).error[0];
      view.fewer_rays = fewer_rays_of(view.pixels(), grid);
      const double drawn = mean_squared_error(draw_enlarged(volume, view, ranking, kAllFinest), finest);
      squared_misses += std::pow(psnr(error) - psnr(drawn), 2);
      ++count;
    }
  }
  EXPECT_LT(std::sqrt(squared_misses / count), 3);
}

// Too much hope spoils a picture, and too little only reads a few bits more.
TEST(Score, IsNotTooHopefulOfFewerBits) {
  for (const char* field : {"nova", "narrow", "floor", "medium"}) {
    for (const auto& [view, bits, expected, drawn] :
         measure_rounding(rounded_fields().at(field), {.side = 96, .block = 32, .image = 64, .views = 12, .seed = 5})) {
      SCOPED_TRACE(std::string(field) + ", " + view + ", " + std::to_string(bits));
      EXPECT_LT(psnr(expected), psnr(drawn) + 8);
      EXPECT_GT(psnr(expected), psnr(drawn) - 22);
    }
  }
}

// Their outlines are sharp however smooth the field is, and a frame's worst pixels lie on them.
TEST(Score, IsNotTooHopefulOfFewerRaysThroughThinLayers) {
  const LoadedVolume volume(*synthetic_kinds().at("jet").make_source({256, 256, 256}, 0, 3), 64, 2);
  const Ranker ranker(volume.geometry, volume.summaries);
  const FewerRaysModel model(volume.geometry);
  double misses = 0, count = 0;
  for (auto [name, view] : make_views("jet", 256, 256)) {
    if (!name.ends_with("shells")) continue;
    const Ranking ranking = ranker.rank(view);
    const Picture finest = draw_enlarged(volume, view, ranking, kAllFinest);
    double error = 0;
    for (const RankedBlock& block : ranking) error += model.estimate(block, 2).error[0];
    view.fewer_rays = fewer_rays_of(view.pixels(), 2);
    misses += psnr(error) - psnr(mean_squared_error(draw_enlarged(volume, view, ranking, kAllFinest), finest));
    ++count;
  }
  EXPECT_LT(misses / count, 2);
}

// Admission rests on this: a frame whose transfer function is costly must be known to be.
TEST(Score, EffortFollowsACostlyTransferFunction) {
  const LoadedVolume volume(Nova({128, 128, 128}), 32, 2);
  const Ranker ranker(volume.geometry, volume.summaries);
  for (auto [name, view] : make_views("nova", 128, 128)) {
    if (!name.ends_with("fog")) continue;
    for (const int points : {32, 256, 1024}) {
      view.transfer = {Scale::log, 32, {}};
      for (int n = 0; n < points; ++n) {
        const double place = static_cast<double>(n) / points, tooth = n % 2;
        view.transfer.points.push_back({0.003 * std::pow(1e4, place), {place, 0.5, tooth}, tooth});
      }
      const Ranking predicted = ranker.rank(view);
      for (const Level level : {0, 3}) {
        const double effort = summed_effort(predicted, level) / measure_effort(volume, view, predicted, level);
        EXPECT_GT(effort, 1 / 1.5) << name << ", " << points << " points, level " << int{level};
        EXPECT_LT(effort, 1.6) << name << ", " << points << " points, level " << int{level};
      }
    }
  }
}

// And on this: so must a frame that needs double precision.
TEST(Score, EffortFollowsDoublePrecision) {
  const LoadedVolume volume(Nova({128, 128, 128}), 32, 2);
  const Ranker ranker(volume.geometry, volume.summaries);
  for (auto [name, view] : make_views("nova", 128, 128)) {
    if (!name.ends_with("fog")) continue;
    const double plain = summed_effort(ranker.rank(view), kCoarsest);
    view.transfer.points.front().value = 1e-300;
    const Ranking predicted = ranker.rank(view);
    EXPECT_GT(summed_effort(predicted, kCoarsest), 4 * plain) << name;
    for (const Level level : {0, 3}) {
      const double effort = summed_effort(predicted, level) / measure_effort(volume, view, predicted, level);
      EXPECT_GT(effort, 1 / 1.5) << name << ", level " << int{level};
      EXPECT_LT(effort, 2) << name << ", level " << int{level};
    }
  }
}

TEST(Score, EffortFollowsCutsAndSurfaces) {
  const LoadedVolume volume(Nova({256, 256, 256}), 32, 2);
  const Ranker ranker(volume.geometry, volume.summaries);
  for (const auto& [name, plain] : make_views("nova", 256, 256)) {
    if (!name.ends_with("layers")) continue;
    for (const std::string& figure : kFigures) {
      const View view = as_figure(plain, figure, 256);
      const Ranking predicted = ranker.rank(view);
      for (const Level level : {0, 3}) {
        const double effort =
            (summed_effort(predicted, level) + 1) / (measure_effort(volume, view, predicted, level) + 1);
        EXPECT_GT(effort, 1 / 2.0) << name << ", " << figure << ", level " << int{level};
        EXPECT_LT(effort, 2.5) << name << ", " << figure << ", level " << int{level};
      }
    }
  }
}

// The planner shares the fleet by these predictions, so a frame that is worse than predicted is starved.
TEST(Score, PlansAreAboutAsGoodAsPredicted) {
  const LoadedVolume volume(Nova({256, 256, 256}), 16, 2);
  const Ranker ranker(volume.geometry, volume.summaries);
  const auto views = random_views("nova", 256, 128, 1, 48);
  double squared_misses = 0;
  for (const auto& [name, view] : views) {
    const Ranking ranking = ranker.rank(view);
    const Cuts cuts = cuts_to_reach(ranking, error_at_psnr(40));
    const double drawn =
        mean_squared_error(draw_picture(volume, view, ranking, cuts), draw_picture(volume, view, ranking, kAllFinest));
    const double miss_db = psnr(summed_error(ranking, cuts)) - psnr(drawn);
    EXPECT_LT(miss_db, 4) << name;
    squared_misses += miss_db * miss_db;
  }
  EXPECT_LT(std::sqrt(squared_misses / views.size()), 2.5);
}

}  // namespace
}  // namespace dlvr
