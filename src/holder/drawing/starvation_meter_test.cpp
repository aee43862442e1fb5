#include "holder/drawing/starvation_meter.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

// One slice of 4 ms after each gap, seen in looks of 40 ms.
void get_slices(StarvationMeter& meter, int slices, int looks_per_gap) {
  for (int slice = 0; slice < slices; ++slice) {
    for (int look = 0; look < looks_per_gap; ++look) meter.watched(0.04, 0);
    meter.watched(0.04, 0.004);
  }
}

TEST(StarvationMeter, ASmallButSteadyShareIsNoStarvation) {
  StarvationMeter meter;
  get_slices(meter, 50, 2);
  EXPECT_EQ(meter.wait_s(), 0);
}

TEST(StarvationMeter, TellsOfAGapBeforeItEnds) {
  StarvationMeter meter;
  for (int look = 0; look < 10; ++look) meter.watched(0.04, 0);
  EXPECT_GT(meter.wait_s(), 1);
}

TEST(StarvationMeter, ASliceBetweenGapsDoesNotEndIt) {
  StarvationMeter meter;
  for (int round = 0; round < 10; ++round) {
    get_slices(meter, 1, 25);
    EXPECT_GT(meter.wait_s(), 2);
  }
  meter.watched(0.015, 0.015);
  EXPECT_EQ(meter.wait_s(), 0);
}

TEST(StarvationMeter, AMachineThatHasSleptIsNotThoughtStarvedForThatLong) {
  StarvationMeter meter;
  meter.watched(3600, 0);
  EXPECT_LT(meter.wait_s(), 2);
}

}  // namespace
}  // namespace dlvr
