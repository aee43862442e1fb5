// What counts against a new frame's sketch, and what does not.
#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

using Backlogs = ScriptedScheduler;

TEST_F(Backlogs, ASketchThatIsHandedBackAndRefusedLeavesNone) {
  add_test_holders(scheduler.fleet(), 9e4);
  request(1);
  run_for(200ms, [](const SentTask&) { return ResultKind::declined; });
  ASSERT_THAT(kinds_for(1), testing::ElementsAre(Received::refusal));
  EXPECT_LT(scheduler.fleet().backlog(Priority::urgent, now)[kHolders], 0.01);
}

TEST_F(Backlogs, AFrameOfThousandsOfTasksGetsNoShortOneRefused) {
  for (int task = 0; task < 5000; ++task) scheduler.fleet().loop.open(Priority::normal);
  request(std::nullopt, 300);
  run_for(500ms, all_draw);
  EXPECT_EQ(delivered.at(0).kind, Received::final);
}

TEST_F(Backlogs, AStarvedHoldersWaitCountsOnce) {
  HolderLoad starved{.speed = 2e6, .usual_speed = 1e8};
  starved.backlog_s.fill(1.2);
  for (HolderId id = 0; id < kTestHolders; ++id) scheduler.fleet().note_load(id, starved, now);
  request(std::nullopt);
  EXPECT_THAT(run_to_end(all_draw).levels, testing::Not(testing::Contains(kMissing)));
}

}  // namespace
}  // namespace dlvr
