#include "holder/queue/draw_queue.h"

#include <gmock/gmock.h>

#include <bit>

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr double kSpeed = 1e7;
constexpr StripeMask kAllStripes = ~StripeMask{0};

class DrawQueueTest : public testing::Test {
 protected:
  explicit DrawQueueTest(int threads = 1)
      : queue(threads, brick_cache, [this](const Job&, Fetch&) { return FetchState{0, decoded_bytes}; }) {
    queue.probed(kSpeed, 1);
  }

  // A task that takes `work` at the usual speed.
  void add(TaskId id, Duration work, Duration time_left, Priority priority = Priority::normal, Requester from = 1,
           FrameId frame = 1, uint32_t repeat = 0) {
    const Task task{.id = id,
                    .priority = priority,
                    .time_left = time_left,
                    .scenes = {TreeRange::of({})},
                    .levels = std::make_shared<const std::vector<Level>>(1, 0),
                    .fingerprints = {0},
                    .stripes = kAllStripes,
                    .end_stripe = kStripePeriod,
                    .effort = static_cast<float>(kSpeed * to_seconds(work)),
                    .bytes = static_cast<float>(kStripePeriod * stripe_bytes),
                    .repeat = repeat};
    queue.enqueue(from, {frame, subject, {task}}, now);
    if (reviews) queue.decline_late(now);
  }

  // Each stripe is packed as bytes that hold its index.
  void finish(Turn turn) {
    for (Slice& slice : turn.slices) {
      slice.effort = slice.job->task.effort * std::popcount(slice.stripes) / kStripePeriod;
      slice.packed = packed(slice.stripes);
      turn.draw_seconds += slice.effort / speed;
    }
    now += from_seconds(turn.draw_seconds);
    queue.finish_turn(std::move(turn), now);
  }

  std::string packed(StripeMask stripes) const {
    std::string bytes;
    for (; stripes; stripes &= stripes - 1) bytes.append(stripe_bytes, std::countr_zero(stripes));
    return bytes;
  }

  void work_until_idle() {
    while (queue.has_work()) finish(queue.start_turn());
  }

  // The tasks that have ended this way, in order.
  std::vector<TaskId> ended(ResultKind kind) {
    for (QueueAnswer& answer : queue.take_answers()) results.push_back(std::move(answer.result));
    std::vector<TaskId> tasks;
    for (const TaskResult& result : results) {
      if (result.kind == kind) tasks.push_back(result.task);
    }
    return tasks;
  }

  const std::shared_ptr<const Subject> subject = std::make_shared<const Subject>(TimestepKey{}, Geometry{{32, 32, 32}});
  BrickCache brick_cache{0};
  DrawQueue queue;
  Time now{1h};
  bool reviews = true;
  double speed = kSpeed;
  size_t stripe_bytes = 1;
  double decoded_bytes = 0;
  std::vector<TaskResult> results;
};

TEST_F(DrawQueueTest, DrawsByPriorityThenDeadlineThenArrival) {
  add(1, 100ms, 2s, Priority::background);
  add(2, 100ms, 9s);
  add(3, 100ms, 5s);
  add(4, 100ms, 5s, Priority::normal, 2);
  add(5, 100ms, 60s, Priority::urgent);
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(5, 3, 4, 2, 1));
  EXPECT_TRUE(queue.is_idle());
}

TEST_F(DrawQueueTest, AWaitForACoreIsToldAndHandsBackEvenWhatIsUnderWay) {
  add(1, 1ms, 2s);
  const Turn stuck = queue.start_turn();
  add(2, 1ms, 2s);
  add(3, 1ms, 60s);
  queue.set_starvation({.wait_s = 3, .most_speed = 10});
  queue.decline_late(now);
  EXPECT_THAT(ended(ResultKind::declined), ElementsAre(1, 2));
  EXPECT_THAT(queue.load().backlog_s, testing::Each(testing::Ge(3)));
  EXPECT_EQ(queue.load().speed, 10);
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(3));
}

TEST_F(DrawQueueTest, TasksTakeTurnsInLimitedMemoryAndOneThatCanNeverFitGoesBack) {
  queue.limit_drawing_bytes(1000);
  decoded_bytes = 600;
  add(1, 1ms, 2s);
  add(2, 1ms, 2s);
  decoded_bytes = 1001;
  add(3, 1ms, 2s);
  EXPECT_THAT(ended(ResultKind::declined), ElementsAre(3));
  Turn first = queue.start_turn();
  EXPECT_EQ(first.slices.size(), 1);
  EXPECT_FALSE(queue.has_work());
  finish(std::move(first));
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(1, 2));
}

TEST_F(DrawQueueTest, UrgentWorkOvertakesALongTaskThatHasBegun) {
  add(1, 5s, 60s);
  const Time begun = now;
  Turn turn = queue.start_turn();
  add(2, 10ms, 1s, Priority::urgent);
  finish(std::move(turn));
  while (ended(ResultKind::drawn).empty()) finish(queue.start_turn());
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(2));
  EXPECT_LT(now - begun, 500ms);
}

TEST_F(DrawQueueTest, ALongStripeGivesWayToAnotherFrameAndNeverSharesItsTurn) {
  add(1, 64s, 600s);
  const Turn long_turn = queue.start_turn();
  const Job& long_job = *long_turn.slices.at(0).job;
  add(2, 10ms, 700s, Priority::normal, 1, 2);
  EXPECT_FALSE(queue.has_work_before(long_job));
  add(3, 10ms, 10s, Priority::normal, 1, 3);
  EXPECT_TRUE(queue.has_work_before(long_job));
  finish(queue.start_turn());
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(3));
  EXPECT_LT(now - Time{1h}, 100ms);
  EXPECT_FALSE(queue.has_work_before(long_job));
}

TEST_F(DrawQueueTest, DeclinesAtOnceWhatCannotBeDoneInTimeAndKeepsTheRest) {
  add(1, 600ms, 1s);
  add(2, 600ms, 1s);
  add(3, 200ms, 1s);
  EXPECT_THAT(ended(ResultKind::declined), ElementsAre(2));
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(1, 3));
  EXPECT_EQ(queue.totals().tasks_declined, 1);
}

TEST_F(DrawQueueTest, HandsBackWhatUrgentWorkOrPassingTimeHasMadeLate) {
  add(1, 600ms, 1s);
  add(2, 600ms, 5s);
  add(3, 600ms, 1s, Priority::urgent);
  EXPECT_THAT(ended(ResultKind::declined), ElementsAre(1));
  queue.decline_late(now + 4800ms);
  EXPECT_THAT(ended(ResultKind::declined), ElementsAre(1, 3, 2));
}

TEST_F(DrawQueueTest, ASuddenSlowdownHandsWorkBackEarlyWithTheStripesThatAreDone) {
  add(1, 1s, 10s);
  const Time begun = now;
  speed /= 20;
  work_until_idle();
  ASSERT_THAT(ended(ResultKind::declined), ElementsAre(1));
  EXPECT_LT(now - begun, 5s);
  EXPECT_NE(results.back().stripes, 0);
  EXPECT_EQ(results.back().packed, packed(results.back().stripes));
  EXPECT_LT(queue.load().speed, kSpeed / 10);
  EXPECT_GT(queue.load().usual_speed, kSpeed / 2);
}

TEST_F(DrawQueueTest, TakesWorkAgainOnceASlowdownIsOver) {
  speed /= 20;
  add(1, 100ms, 60s);
  work_until_idle();
  add(2, 500ms, 1s);
  speed = kSpeed;
  add(3, 500ms, 60s);
  work_until_idle();
  add(4, 500ms, 1s);
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::declined), ElementsAre(2));
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(1, 3, 4));
}

TEST_F(DrawQueueTest, ACancelStopsOnlyTheNamedTaskOfThatFrameAndRequester) {
  add(1, 1s, 60s, Priority::urgent);
  add(2, 1s, 60s);
  add(1, 1s, 60s, Priority::normal, 2, 1);
  add(1, 1s, 60s, Priority::normal, 1, 2);
  Turn turn = queue.start_turn();
  queue.cancel(1, 1, std::vector<TaskId>{1});
  EXPECT_TRUE(turn.slices[0].job->cancelled);
  finish(std::move(turn));
  work_until_idle();
  std::vector<std::tuple<Requester, FrameId, TaskId>> answered;
  for (const QueueAnswer& answer : queue.take_answers())
    answered.emplace_back(answer.requester, answer.result.frame, answer.result.task);
  EXPECT_THAT(answered, ElementsAre(std::tuple(1, 1, 2), std::tuple(2, 1, 1), std::tuple(1, 2, 1)));
  EXPECT_GT(queue.totals().cancelled, 0);
  EXPECT_NEAR(queue.totals().answered, 3 * kSpeed, 100);
}

TEST_F(DrawQueueTest, ALostRequesterLeavesNoWorkBehind) {
  add(1, 1s, 60s);
  add(2, 1s, 60s, Priority::normal, 2);
  add(3, 1s, 60s, Priority::normal, 1, 2);
  queue.cancel_all(1);
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(2));
}

TEST_F(DrawQueueTest, AnAbsentCopyEndsItsTask) {
  add(1, 1s, 60s);
  Turn turn = queue.start_turn();
  turn.slices[0].failure = ResultKind::absent;
  finish(std::move(turn));
  EXPECT_THAT(ended(ResultKind::absent), ElementsAre(1));
  EXPECT_EQ(results[0].stripes, 0);
  EXPECT_TRUE(queue.is_idle());
}

TEST_F(DrawQueueTest, HandsBackWhatItsLinkCannotDeliverInTime) {
  queue.set_uplink({.bytes_per_s = 1e6, .unsent_bytes = 300'000});
  stripe_bytes = 400'000 / kStripePeriod;
  add(1, 10ms, 1s);
  add(2, 10ms, 1s);
  add(3, 10ms, 2s, Priority::background);
  EXPECT_THAT(ended(ResultKind::declined), ElementsAre(2));
  EXPECT_THAT(queue.load().backlog_bytes, ElementsAre(0, 0, 400'000, 800'000, 800'000));
}

TEST_F(DrawQueueTest, HandsBackEarlyWhatTurnsOutTooLargeForItsLink) {
  queue.set_uplink({.bytes_per_s = 1e6});
  add(1, 500ms, 1s);
  stripe_bytes = 100'000;
  finish(queue.start_turn());
  queue.decline_late(now);
  EXPECT_THAT(ended(ResultKind::declined), ElementsAre(1));
}

TEST_F(DrawQueueTest, ARequesterThatDoesNotReadHoldsUpOnlyItsOwnWorkAndLittleIsDrawnForIt) {
  queue.set_uplink({.bytes_per_s = 1e6});
  stripe_bytes = 20'000;
  add(1, 10ms, 60s);
  work_until_idle();
  stripe_bytes = 1;
  add(2, 10ms, 60s, Priority::normal, 2);
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(2));
  size_t bytes = 0;
  for (const TaskResult& result : results) bytes += result.task == 1 ? result.packed.size() : 0;
  EXPECT_LT(bytes, 200'000);
  EXPECT_TRUE(queue.waits_for_uplink());
  queue.set_uplink({.bytes_per_s = 1e6});
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(2, 1));
}

TEST_F(DrawQueueTest, AnUrgentTaskPassesResultsThatWaitForTheLink) {
  queue.set_uplink({.bytes_per_s = 1e6, .unsent_bytes = 2e7, .unsent_for = {{1, 2e7}}});
  add(1, 10ms, 60s);
  add(2, 10ms, 1s, Priority::urgent);
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(2));
}

class SharedDrawQueueTest : public DrawQueueTest {
 protected:
  SharedDrawQueueTest() : DrawQueueTest(2) {}
};

TEST_F(SharedDrawQueueTest, ThreadsShareATaskAndEachStripeIsSentOnceAsItGoes) {
  stripe_bytes = 100'000;
  add(1, 1s, 60s);
  while (queue.has_work()) {
    Turn first = queue.start_turn();
    finish(queue.start_turn());
    EXPECT_THAT(ended(ResultKind::drawn), IsEmpty());
    finish(std::move(first));
  }
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(1));
  EXPECT_GT(results.size(), 1);
  StripeMask sent = 0;
  for (TaskResult& result : results) {
    EXPECT_EQ(sent & result.stripes, 0);
    sent |= result.stripes;
    EXPECT_EQ(result.packed.size(), packed(result.stripes).size());
  }
  EXPECT_EQ(sent, kAllStripes);
}

TEST_F(DrawQueueTest, EachBacklogCountsTheEarlierPrioritiesToo) {
  add(1, 1s, 60s, Priority::urgent);
  add(2, 2s, 60s, Priority::normal);
  add(3, 4s, 60s, Priority::background);
  add(4, 1s, 4500ms, Priority::background);
  EXPECT_THAT(queue.load().backlog_s, testing::Pointwise(testing::DoubleNear(0.1), {1, 1, 3, 4, 8}));
}

TEST_F(DrawQueueTest, OnlyAsManyNewTasksAreHandedBackAsAnAcceptedOneNeeds) {
  add(1, 800ms, 1s);
  reviews = false;
  for (const TaskId id : {2, 3, 4}) add(id, 70ms, 500ms);
  queue.decline_late(now);
  EXPECT_THAT(ended(ResultKind::declined), ElementsAre(4));
}

TEST_F(DrawQueueTest, AnAcceptedTaskGivesWayToUrgentWorkAlone) {
  add(1, 900ms, 1s);
  add(2, 50ms, 300ms);
  add(3, 100ms, 300ms);
  EXPECT_THAT(ended(ResultKind::declined), ElementsAre(3));
  add(4, 100ms, 300ms, Priority::urgent);
  EXPECT_THAT(ended(ResultKind::declined), ElementsAre(3, 1));
}

TEST_F(DrawQueueTest, OnlyASketchHoldsUpStorageWork) {
  add(1, 10ms, 1s);
  add(2, 10ms, 1s, Priority::pressing);
  EXPECT_FALSE(queue.has_sketch());
  add(3, 10ms, 2s, Priority::urgent);
  EXPECT_TRUE(queue.has_sketch());
}

TEST_F(DrawQueueTest, ABackupDisplacesDetailButNoSketch) {
  add(1, 200ms, 250ms, Priority::urgent);
  add(2, 700ms, 1s);
  add(3, 200ms, 220ms, Priority::pressing);
  EXPECT_THAT(ended(ResultKind::declined), ElementsAre(3));
  add(4, 200ms, 500ms, Priority::pressing);
  EXPECT_THAT(ended(ResultKind::declined), ElementsAre(3, 2));
}

TEST_F(DrawQueueTest, RepeatsOfSketchesWaitForEarlierTriesAndAreNoBacklogOfThose) {
  add(1, 200ms, 1500ms, Priority::pressing);
  add(2, 200ms, 2s, Priority::urgent, 1, 2, 2);
  add(3, 200ms, 3s, Priority::urgent, 1, 3, 1);
  add(4, 200ms, 4s, Priority::urgent, 1, 4, 0);
  EXPECT_NEAR(queue.load().backlog_s[static_cast<int>(Priority::urgent)], 0.2, 0.05);
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(4, 3, 2, 1));
}

TEST_F(DrawQueueTest, OneFramesSketchDoesNotWaitForAnothersInItsTurn) {
  for (const FrameId frame : {1, 1, 2}) add(0, 5ms, 2s, Priority::urgent, 1, frame);
  EXPECT_EQ(queue.start_turn().slices.size(), 2);
}

}  // namespace
}  // namespace dlvr
