// Fails when the ray caster's way of counting effort and the score's prediction of it drift apart.
#include <gtest/gtest.h>

#include "plans.h"
#include "source/synthetic.h"
#include "truth.h"
#include "views.h"

namespace dlvr {
namespace {

TEST(Score, PredictsEffortAndErrorOfWholeFrames) {
  const LoadedVolume volume(Nova({256, 256, 256}), 32, 2);
  const Ranker ranker(volume.geometry, volume.summaries);
  for (const auto& [name, view] : make_views("nova", 256, 256)) {
    const Ranking predicted = ranker.rank(view), measured = measure_blocks(volume, view, predicted);
    for (Level level = 0; level < kLevels; ++level) {
      SCOPED_TRACE(name + " at level " + std::to_string(level));
      const double effort =
          ratio_of_sums(predicted, measured, [&](const RankedBlock& block) { return block.effort[level]; });
      EXPECT_GT(effort, 1 / 1.5);
      EXPECT_LT(effort, 2);
      // A few blocks are too few to average over.
      if (level == 0 || predicted.size() < 50) continue;
      const double error =
          ratio_of_sums(predicted, measured, [&](const RankedBlock& block) { return block.error[level]; });
      EXPECT_NEAR(10 * std::log10(error), 0, 6);
    }
  }
}

}  // namespace
}  // namespace dlvr
