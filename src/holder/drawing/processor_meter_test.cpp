#include "holder/drawing/processor_meter.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

// All the meter's threads work for a second on a machine that has this many cores free.
void work(ProcessorMeter& meter, double free_cores) {
  for (double time_s = 0; time_s < 1;) {
    const int threads = meter.threads();
    const double cpu_s = 0.002 * std::min(free_cores / threads, 1.0);
    meter.ran({0.002, 0, cpu_s, threads * cpu_s, threads});
    time_s += 0.002 / threads;
  }
}

TEST(ProcessorMeter, FindsTheCoresThatAreFreeAsTheyComeAndGo) {
  ProcessorMeter meter(32);
  for (const double free_cores : {32.0, 6.0, 0.05, 1.0, 32.0}) {
    work(meter, free_cores);
    EXPECT_NEAR(meter.cores(), free_cores, free_cores / 4);
    EXPECT_EQ(meter.threads(), free_cores < 1 ? 1 : 32);
    EXPECT_LE(meter.side_by_side(), std::max(free_cores, 2.0));
  }
}

TEST(ProcessorMeter, OneThreadWithAWholeCoreProvesOnlyOneCore) {
  ProcessorMeter meter(32);
  for (int n = 0; n < 100; ++n) meter.ran({0.01, 0, 0.01, 0.01});
  EXPECT_EQ(meter.cores(), 1);
}

TEST(ProcessorMeter, TheHoldersOtherWorkAndItsDiskDoNotChangeItsCores) {
  ProcessorMeter meter(32);
  work(meter, 0.1);
  meter.ran({10, 0, 0.0001, 1});
  EXPECT_DOUBLE_EQ(meter.cores(), 0.1);
  meter.ran({1, 0.999, 0.001, 0.001});
  EXPECT_DOUBLE_EQ(meter.cores(), 0.1);
}

TEST(ProcessorMeter, FollowsItsProbesButNotAnOddOne) {
  ProcessorMeter meter(1);
  for (const double cpu_s : {1, 1, 1, 1, 50}) meter.probed(100, cpu_s);
  EXPECT_EQ(meter.effort_per_cpu_s(), 100);
  for (const double cpu_s : {10, 10}) meter.probed(100, cpu_s);
  EXPECT_EQ(meter.effort_per_cpu_s(), 10);
}

TEST(ProcessorMeter, IsNotMisledByAShortSpellWithAWholeCore) {
  ProcessorMeter meter(1);
  meter.ran({.wall_s = 0.05, .own_cpu_s = 0.001, .process_cpu_s = 0.001}, true);
  meter.ran({.wall_s = 1e-4, .own_cpu_s = 1e-4, .process_cpu_s = 1e-4});
  EXPECT_NEAR(meter.cores(), 0.02, 0.003);
  for (int n = 0; n < 5; ++n) meter.ran({.wall_s = 0.05, .own_cpu_s = 0.05, .process_cpu_s = 0.05});
  EXPECT_GT(meter.cores(), 0.95);
}

}  // namespace
}  // namespace dlvr
