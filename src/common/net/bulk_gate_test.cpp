#include "common/net/bulk_gate.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Of 1,000 tries, a millisecond apart.
int records_passed(bool frames_wait, bool is_background) {
  BulkGate gate;
  int passed = 0;
  for (Time now(1h); now < Time(1h + 1s); now += 1ms) {
    gate.note_frame_record(frames_wait, now);
    passed += gate.lets_pass(now, is_background) ? 1 : 0;
  }
  return passed;
}

TEST(BulkGate, CopiesOnlyTrickleWhileFramesWait) {
  EXPECT_EQ(records_passed(true, true), 7);
  EXPECT_EQ(records_passed(true, false), 67);
  EXPECT_EQ(records_passed(false, true), 1000);
}

}  // namespace
}  // namespace dlvr
