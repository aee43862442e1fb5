// How the queue orders, shares and foresees the reading of bricks.
#include <gmock/gmock.h>

#include "holder/queue/draw_queue.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr double kSpeed = 1e8, kFloatBytes = 258.0 * 258 * 257 * 4;
constexpr size_t kBrickBytes = 0.3 * kFloatBytes;
const Geometry kGeometry{{8192, 1024, 1024}, 256};

class ReadingTest : public testing::Test {
 protected:
  ReadingTest() { queue.probed(kSpeed, 1); }

  static Index3 place(int brick) { return {brick, 1, 0}; }
  static BrickTag tag(int brick) { return tag_of(brick_around({}, kGeometry, {place(brick)}, 0, 0)); }

  // A task that is quick to draw. Bricks count from 1.
  void add(TaskId id, int brick, Duration time_left = 60s, Priority priority = Priority::normal, Level region = 0) {
    const Task task{.id = id,
                    .priority = priority,
                    .time_left = time_left,
                    .scenes = {{IndexBox::of(place(brick))}},
                    .levels = std::make_shared<const std::vector<Level>>(1, region),
                    .region = region,
                    .fingerprints = {0},
                    .stripes = 1,
                    .end_stripe = 1,
                    .effort = 1000};
    queue.add(requester, {1, subject, {task}, reads_ahead}, now);
  }

  void read_ahead(int brick) {
    reads_ahead = true;
    add(0, brick, 5s);
    reads_ahead = false;
  }

  bool has(int brick) const {
    return brick_cache.find(brick_around({}, kGeometry, {place(brick)}, 0, 0), BrickForm::coded).has_value();
  }

  void read_step() {
    ReadStep step = queue.start_read();
    const Fetch& fetch = *step.fetch;
    size_t& done = held[fetch.key];
    step.bytes = std::min(step.most_bytes, kBrickBytes - done);
    step.state = {kBrickBytes - (done += step.bytes)};
    step.wait_seconds = brick_seconds * step.bytes / kBrickBytes;
    bytes_read += step.bytes;
    now += from_seconds(step.wait_seconds);
    if (step.state.is_loaded()) brick_cache.offer(fetch.key, BrickForm::coded, {nullptr, kBrickBytes, true});
    queue.finish_read(step, now);
  }

  void read_all() {
    while (queue.has_reading()) read_step();
  }

  void work_until_idle() {
    while (queue.has_work() || queue.has_reading()) {
      queue.has_work() ? queue.finish_turn(queue.start_turn(), now) : read_step();
    }
  }

  std::vector<TaskId> ended(ResultKind kind) {
    std::vector<TaskId> tasks;
    for (const QueueAnswer& answer : queue.take_answers()) {
      if (answer.result.kind == kind) tasks.push_back(answer.result.task);
    }
    return tasks;
  }

  // Leaves brick 20 in memory, and the disk measured.
  void warm_up() {
    add(99, 20);
    work_until_idle();
    queue.take_answers();
    bytes_read = 0;
  }

  const std::shared_ptr<const Subject> subject = std::make_shared<const Subject>(TimestepKey{}, kGeometry);
  BrickCache brick_cache{7 * kBrickBytes};
  DrawQueue queue{1, brick_cache};
  std::map<BrickKey, size_t> held;
  Requester requester = 1;
  bool reads_ahead = false;
  Time now{1h};
  double bytes_read = 0, brick_seconds = 0.5;
};

TEST_F(ReadingTest, WarmWorkIsDrawnWhileAnEarlierTaskWaitsForTheDisk) {
  warm_up();
  add(1, 1, 1s, Priority::urgent);
  EXPECT_FALSE(queue.has_work());
  add(2, 20);
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(2, 1));
}

// Room for two bricks' floats, and no cache.
class ShortOfMemoryTest : public ReadingTest {
 protected:
  ShortOfMemoryTest() {
    small.probed(kSpeed, 1);
    small.limit_drawing_bytes(2 * kFloatBytes);
  }

  void order(TaskId id, int first_brick, int bricks, Duration time_left = 60s) {
    const Task task{.id = id,
                    .time_left = time_left,
                    .scenes = {{{place(first_brick), {first_brick + bricks, 2, 1}}}},
                    .levels = std::make_shared<const std::vector<Level>>(bricks, 0),
                    .fingerprints = std::vector<Fingerprint>(bricks),
                    .stripes = 1,
                    .end_stripe = 1,
                    .effort = 1000};
    small.add(requester, {1, subject, {task}, reads_ahead}, now);
  }

  // With as many readers as there is work for. A fetch's first step reads only its index.
  void read_side_by_side() {
    while (small.has_reading()) {
      std::vector<ReadStep> steps;
      while (small.has_reading()) steps.push_back(small.start_read());
      for (ReadStep& step : steps) {
        const std::optional<size_t> left = step.fetch->state.bytes_left;
        step.bytes = std::min(step.most_bytes, left.value_or(0));
        step.state = {left.value_or(kBrickBytes) - step.bytes, kFloatBytes};
        bytes_read += step.bytes;
        small.finish_read(step, now);
      }
    }
  }

  BrickCache no_cache{0};
  DrawQueue small{4, no_cache};
};

TEST_F(ShortOfMemoryTest, ATaskThatCanNeverFitGoesBackBeforeItsTilesAreRead) {
  order(1, 1, 3);
  order(2, 4, 2);  // Its floats alone would fit.
  read_side_by_side();
  EXPECT_EQ(small.totals().tasks_declined, 2);
  EXPECT_EQ(bytes_read, 0);
}

TEST_F(ShortOfMemoryTest, ManyReadersGoNoFurtherAheadThanOne) {
  for (int n = 1; n <= 4; ++n) order(n, n, 1);
  read_side_by_side();
  EXPECT_EQ(bytes_read, kBrickBytes);
  EXPECT_TRUE(small.has_work());
}

TEST_F(ShortOfMemoryTest, ATaskThatIsDueSoonerIsReadOnceTheLoadedOneHasGone) {
  order(1, 1, 1);
  read_side_by_side();
  order(2, 2, 1, 30s);
  read_side_by_side();
  EXPECT_EQ(bytes_read, kBrickBytes);
  small.finish_turn(small.start_turn(), now);
  read_side_by_side();
  EXPECT_EQ(bytes_read, 2 * kBrickBytes);
}

TEST_F(ShortOfMemoryTest, NothingIsReadAheadThatTheCacheCannotKeep) {
  reads_ahead = true;
  order(1, 1, 3);
  EXPECT_FALSE(small.has_reading());
}

TEST_F(ReadingTest, AnUrgentReadPassesOneThatHasBegunAndNeitherIsRepeated) {
  warm_up();
  add(1, 1);
  read_step();
  EXPECT_LT(bytes_read, kBrickBytes / 10.0);
  add(2, 2, 60s, Priority::urgent);
  add(3, 1);
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(2, 1, 3));
  EXPECT_EQ(bytes_read, 2 * kBrickBytes);
}

TEST_F(ReadingTest, AStalledRequestersWorkNeitherStopsTheReadingNorCountsAsBacklog) {
  warm_up();
  for (TaskId id = 1; id <= 10; ++id) add(id, id);
  read_all();
  queue.set_uplink({.bytes_per_s = 1e6, .unsent_for = {{1, 1e6}}, .stalled = {1}});
  EXPECT_THAT(queue.load().read_backlog_s, testing::Each(0));

  requester = 2;
  bytes_read = 0;
  add(11, 11);
  add(12, 12);
  read_all();
  EXPECT_EQ(bytes_read, kBrickBytes) << "the memory for reading ahead is taken";
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(11, 12));

  queue.set_uplink({.bytes_per_s = 1e6});
  work_until_idle();
  EXPECT_EQ(ended(ResultKind::drawn).size(), 10);
}

TEST_F(ReadingTest, AFloorIsReadBeforeAFineBackupThatIsDueSooner) {
  add(1, 1, 10s, Priority::pressing);
  EXPECT_EQ(queue.load().read_backlog_s[0], 0);
  add(2, 1, 20s, Priority::urgent, kCoarsest);
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(2, 1));
}

TEST_F(ReadingTest, AStallingDiskHandsWorkBackEarlyAndIsTriedAgainAfterARest) {
  warm_up();
  add(1, 1, 3s);
  const Time begun = now;
  brick_seconds = 20;
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::declined), ElementsAre(1));
  EXPECT_LT(now - begun, 2s);
  brick_seconds = 0.5;
  now += 5s;
  add(2, 2, 3s);
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(2));
}

TEST_F(ReadingTest, ReadingAloneRevealsASlowedProcessor) {
  add(1, 1);
  ReadStep step = queue.start_read();
  step.effort = kSpeed / 100;
  step.processor_seconds = 0.1;
  queue.finish_read(step, now);
  EXPECT_LT(queue.load().speed, kSpeed / 5);
}

TEST_F(ReadingTest, AReadStopsWithTheLastTaskThatNeedsIt) {
  add(1, 1);
  add(2, 1);
  read_step();
  queue.cancel(1, 1, std::vector<TaskId>{1});
  EXPECT_TRUE(queue.has_reading());
  queue.cancel(1, 1, std::vector<TaskId>{2});
  EXPECT_FALSE(queue.has_reading());
  EXPECT_THAT(queue.load().bricks.coming, IsEmpty());
}

TEST_F(ReadingTest, DeclinesWhatTheDiskCannotDeliverButNotTheWarmWorkBehindIt) {
  warm_up();
  for (const auto& [id, brick] : {std::pair(1, 1), {2, 2}, {3, 3}, {4, 2}, {5, 20}}) add(id, brick, 1200ms);
  EXPECT_THAT(ended(ResultKind::declined), ElementsAre(3));
  const HolderLoad load = queue.load();
  EXPECT_THAT(load.read_backlog_s, testing::Pointwise(testing::DoubleNear(0.05), {0, 0, 1, 1, 1}));
  EXPECT_LT(load.backlog_s.back(), 0.05);
  EXPECT_THAT(load.bricks, testing::FieldsAre(ElementsAre(tag(20)), testing::UnorderedElementsAre(tag(1), tag(2))));
}

TEST_F(ReadingTest, ReadsOnlySoFarAheadOfTheDrawing) {
  for (int n = 1; n <= 15; ++n) add(n, n);
  read_all();
  EXPECT_GT(bytes_read, kBrickBytes);
  EXPECT_LT(bytes_read, brick_cache.limit_bytes());
  work_until_idle();
  EXPECT_EQ(ended(ResultKind::drawn).size(), 15);
}

TEST_F(ReadingTest, AnAbsentBrickEndsAllItsTasksAndIsTriedAfreshLater) {
  add(1, 1);
  add(2, 2);
  add(3, 1);
  ReadStep step = queue.start_read();
  step.failure = ResultKind::absent;
  queue.finish_read(step, now);
  EXPECT_THAT(ended(ResultKind::absent), ElementsAre(1, 3));
  add(4, 1);
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(2, 4));
}

TEST_F(ReadingTest, ATaskWhoseCopyIsAbsentNamesTheBlocksThatItReads) {
  add(1, 1);
  ReadStep step = queue.start_read();
  step.failure = ResultKind::absent;
  queue.finish_read(step, now);
  EXPECT_THAT(queue.take_answers().at(0).suspects,
              ElementsAre(testing::Field(&BlockKey::block, step.fetch->key.corner)));
}

// Each task has a row of 256 blocks at level 3.
class TinyBricksTest : public ReadingTest {
 protected:
  static constexpr int kBricks = 256;
  static constexpr double kEffortPerBrick = 2000;

  void add_row(TaskId id, int row) {
    const Task task{.id = id,
                    .time_left = 60s,
                    .scenes = {{{{0, row, 0}, {kBricks, row + 1, 1}}}},
                    .levels = std::make_shared<const std::vector<Level>>(kBricks, kCoarsest),
                    .fingerprints = std::vector<Fingerprint>(kBricks),
                    .stripes = 1,
                    .end_stripe = 1,
                    .effort = 1000};
    queue.add(requester, {1, std::make_shared<const Subject>(TimestepKey{}, Geometry{{4096, 4096, 16}, 16}), {task}},
              now);
  }

  ReadStep read_up_to(size_t bricks) {
    ReadStep step = queue.start_read();
    step.further_read = std::min(step.further.size(), bricks - 1);
    step.bytes = 300, step.state = {0};
    for (BrickRead& read : step.further) read.bytes = 300, read.state = {0};
    step.effort = kEffortPerBrick * (1 + step.further_read);
    return step;
  }
};

TEST_F(TinyBricksTest, WhatAStepHadNoTimeForIsLeftToTheNext) {
  add_row(1, 0);
  int steps = 0;
  for (; queue.has_reading(); ++steps) queue.finish_read(read_up_to(100), now);
  EXPECT_EQ(steps, 3);
  EXPECT_EQ(queue.fetch_totals().misses, kBricks);
  work_until_idle();
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(1));
}

TEST_F(TinyBricksTest, AnAbsentOneInTheMiddleOfAStepEndsTheTasksThatNeedIt) {
  add_row(1, 0);
  add_row(2, 1);
  add_row(3, 0);
  ReadStep step = read_up_to(10);
  step.further[8].failure = ResultKind::absent;
  queue.finish_read(step, now);
  EXPECT_THAT(ended(ResultKind::absent), ElementsAre(1, 3));
}

TEST_F(TinyBricksTest, TheirCostIsForecastByTheirNumber) {
  for (int row = 0; row < 40; ++row) {
    add_row(row, row);
    while (queue.has_reading()) queue.finish_read(read_up_to(kBricks), now);
    work_until_idle();
  }
  const double brick_bytes = sizeof(float) * 4 * 4 * 2;
  EXPECT_NEAR(queue.load().reads.cold[read_class(0, kCoarsest)].effort * brick_bytes, kEffortPerBrick,
              kEffortPerBrick / 10);
  add_row(99, 99);
  EXPECT_NEAR(queue.load().backlog_s.back(), kBricks * kEffortPerBrick / kSpeed,
              kBricks * kEffortPerBrick / kSpeed / 2);
}

TEST_F(ReadingTest, ReportsWhatBricksHaveReallyCost) {
  warm_up();
  add(1, 20);
  const ReadCosts costs = queue.load().reads;
  EXPECT_NEAR(costs.cold[0].disk_s * kFloatBytes, brick_seconds, 0.03);
  EXPECT_EQ(costs.cold[0].misses, 1);
  EXPECT_THAT(costs.warm[0], testing::FieldsAre(0, testing::_, 0));
}

TEST_F(ReadingTest, ReadingAheadGivesWayToTasksAndIsNeitherBacklogNorAnswered) {
  warm_up();
  read_ahead(1);
  read_step();
  EXPECT_EQ(queue.load().read_backlog_s.back(), 0);
  add(7, 2, 60s, Priority::background);
  while (!queue.has_work()) read_step();
  EXPECT_FALSE(has(1));
  work_until_idle();
  EXPECT_TRUE(has(1));
  EXPECT_THAT(ended(ResultKind::drawn), ElementsAre(7));
}

TEST_F(ReadingTest, ReadingAheadEndsWithANewerOrderOrItsTime) {
  read_ahead(1);
  read_ahead(2);
  read_all();
  read_ahead(3);
  queue.decline_late(now + 6s);
  read_all();
  EXPECT_THAT((std::array{has(1), has(2), has(3)}), ElementsAre(false, true, false));
}

TEST_F(ReadingTest, ADiskShowsAtOnceBehindManyReadsFromTheSystemsCache) {
  brick_seconds = 0.001;
  for (int brick = 1; brick < 20; ++brick) add(brick, brick);
  work_until_idle();
  brick_seconds = 0.5;
  add(21, 21);
  add(22, 22);
  read_step();
  EXPECT_GT(queue.load().read_backlog_s.back(), 0.2);
}

TEST_F(ReadingTest, PrefetchesComeAfterTasksAndFillAtMostAboutHalfOfTheBrickCache) {
  const auto region = [](BlockId n) { return RegionKey{{0, n}, kCoarsest, 0}; };
  for (BlockId n = 0; n < 20; ++n) queue.prefetch_region(kGeometry, region(n));
  read_step();
  add(1, 1);
  while (!queue.has_work()) read_step();
  EXPECT_FALSE(brick_cache.find(brick_of(region(0), kCoarsest), BrickForm::coded));
  work_until_idle();
  EXPECT_TRUE(brick_cache.find(brick_of(region(0), kCoarsest), BrickForm::coded));
  EXPECT_NEAR(brick_cache.used_bytes(), brick_cache.limit_bytes() / 2.0, kBrickBytes);
}

TEST_F(ReadingTest, ATaskThatIsCancelledAsItIsDecodedDoesNotMakeDecodingSeemSlow) {
  add(1, 1);
  read_all();
  const auto decoding_cost = [&] { return queue.load().reads.warm[read_class(0, 0)].effort; };
  const float before = decoding_cost();
  Turn turn = queue.start_turn();
  turn.decode_seconds = 0.2;
  queue.cancel_all(requester);
  queue.finish_turn(std::move(turn), now);
  EXPECT_EQ(decoding_cost(), before);
}

}  // namespace
}  // namespace dlvr
