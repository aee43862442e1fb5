#include "tools/sim/summaries.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

double loss_at_level_2(const std::vector<Summary>& summaries) {
  double squares = 0;
  for (const Summary& summary : summaries) {
    for (const LogByte rms : summary.coarsening[1].rms) squares += std::pow(from_log_byte(rms), 2);
  }
  return std::sqrt(squares);
}

TEST(SupernovaSummaries, FromSmallBlocksTheyStandForThoseOfLargerOnes) {
  const double wanted = loss_at_level_2(supernova_summaries(6, 64, 64));
  EXPECT_GT(loss_at_level_2(supernova_summaries(6, 16, 16)), 2 * wanted);
  EXPECT_NEAR(loss_at_level_2(supernova_summaries(6, 64, 16)) / wanted, 1, 0.4);
}

}  // namespace
}  // namespace dlvr
