// Plans are made off the loop, so the world goes on between a snapshot and its plan.
#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Ne;

using Plans = ScriptedScheduler;

TEST_F(Plans, NothingIsOrderedOfAHolderThatHasFailedSinceTheSnapshot) {
  plans = false;
  request(1);
  kill(0);
  plans = true;
  EXPECT_THAT(run_to_end(all_draw).levels, Each(0));
  EXPECT_THAT(sent, Each(testing::Field(&SentTask::holder, Ne(0))));
}

TEST_F(Plans, AdmissionCountsWhatWasBookedSinceTheSnapshot) {
  plans = false;
  request(1);
  for (const HolderId id : {0, 1, 2, 3, 4}) scheduler.fleet().holders()[id].processor.book(Priority::urgent, 2.5, now);
  plans = true;
  run_for(5ms, none_answers);
  EXPECT_THAT(kinds_for(1), ElementsAre(Received::refusal));
  EXPECT_THAT(sent, IsEmpty());
}

TEST_F(Plans, APlanForAViewThatHasBeenLeftOrdersNothing) {
  request(1);
  plans = false;
  run_for(50ms, all_draw);
  ASSERT_THAT(kinds_for(1), ElementsAre(Received::preview));
  const size_t tasks = sent.size();
  ranks = false;
  request(2);
  plans = true;
  run_for(50ms, all_draw);
  EXPECT_EQ(sent.size(), tasks);
  EXPECT_THAT(kinds_for(1), ElementsAre(Received::preview, Received::superseded));
}

TEST_F(Plans, AFrameDoesNotWaitForAFinerPlanThatNeverComes) {
  request(std::nullopt);
  plans = false;
  EXPECT_THAT(run_to_end(all_draw).levels, Each(kCoarsest));
  EXPECT_LE(delivered.back().at, kTestStart + 2200ms);
}

TEST_F(Plans, ASnapshotKeepsItsRatesWhileTheModelLearns) {
  FleetModel& fleet = scheduler.fleet();
  fleet.rates.meet(7);
  const FleetModel snapshot = fleet.snapshot(7);
  fleet.rates.observe(7, 0, 0, {.effort = 5e8, .effort_expected = 1e8, .bytes = 1, .pixels = 1});
  EXPECT_GT((*fleet.rates.of(7))[0][0].effort.factor(), 4);
  EXPECT_EQ((*snapshot.rates.of(7))[0][0].effort.factor(), 1);
}

FrameId next_of(PlanQueue& queue, Duration after = {}) {
  const std::optional<PlanQueue::Wish> wish = queue.begin_next(kTestStart + after);
  return wish ? wish->frame : 0;
}

TEST(PlanQueue, SketchesGoFirstAndPatientFramesLast) {
  PlanQueue queue;
  queue.add({PlanKind::finer, true, kTestStart, 1, "a"});
  queue.add({PlanKind::finer, false, kTestStart, 2, "b"});
  queue.add({PlanKind::sketch, false, kTestStart, 3, "c"});
  EXPECT_EQ(next_of(queue), 3);
  EXPECT_EQ(next_of(queue), 2);
  EXPECT_EQ(next_of(queue), 0);
  queue.end(2, PlanKind::finer);
  EXPECT_EQ(next_of(queue), 1);
}

TEST(PlanQueue, ALongPlanHoldsUpOnlyItsOwnUser) {
  PlanQueue queue;
  for (FrameId frame = 1; frame <= 3; ++frame)
    queue.add({PlanKind::finer, false, kTestStart, frame, frame < 3 ? "heavy" : "light"});
  EXPECT_EQ(next_of(queue), 1);
  EXPECT_EQ(next_of(queue, 20ms), 3);
  EXPECT_EQ(next_of(queue, 1s), 0);
  queue.end(1, PlanKind::finer);
  EXPECT_EQ(next_of(queue, 1s), 2);
}

}  // namespace
}  // namespace dlvr
