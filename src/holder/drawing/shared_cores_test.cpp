#include "holder/drawing/shared_cores.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

TEST(SharedCores, OtherWorkRestsOnlyWhileItsOwnClusterDraws) {
  const std::filesystem::path folder = "/run/test-" + std::to_string(getpid());
  SharedCores drawing(folder / "h0.pid"), beside(folder / "h1.pid"), apart(folder / "other/h0.pid"), alone("");
  const Time now = Clock::now();
  EXPECT_EQ(beside.next_turn(now + 1s, 1ms), now + 1s);
  // A cluster that runs meanwhile may have the same slot, and overwrite a note.
  Time turn = now;
  for (int tries = 0; tries < 100 && turn == now; ++tries) {
    drawing.note_drawing(now);
    turn = beside.next_turn(now, 1h);
  }
  EXPECT_EQ(turn, now + 250ms);
  EXPECT_EQ(apart.next_turn(now, 1ms), now);
  EXPECT_EQ(alone.next_turn(now, 1ms), now);
  EXPECT_EQ(beside.next_turn(now + 1s, 1ms), now + 1s);
}

}  // namespace
}  // namespace dlvr
