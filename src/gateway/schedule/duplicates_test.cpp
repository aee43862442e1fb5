// What a busy fleet is not asked to draw twice.
#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

class Duplicates : public ScriptedScheduler {
 protected:
  void raise_the_price() {
    Prices& prices = scheduler.fleet().prices;
    prices.note_arrival({1});
    prices.note_declined(0.4, {});
  }
  double hedged() const { return scheduler.totals().hedged; }
  static bool is_of_sketch(const SentTask& task) { return pass_of(task.task.id) == 0; }
};

TEST_F(Duplicates, ASketchGoesToTwoGroupsOnlyWhileHoldersAreCheap) {
  add_test_holders(scheduler.fleet(), 1e8);
  request(1);
  run_to_end(all_draw);
  const double of_idle_fleet = hedged();
  EXPECT_GT(of_idle_fleet, 0);
  raise_the_price();
  request(2);
  EXPECT_EQ(hedged(), of_idle_fleet);
}

TEST_F(Duplicates, AnOverdueSketchIsLeftToHoldersThatReportThatTheyAreNearlyThrough) {
  raise_the_price();
  request(1);
  for (int tick = 0; tick < 40; ++tick) {
    for (HolderId id = 0; id < kTestHolders; ++id) scheduler.fleet().note_load(id, {.backlog_s = {0.005}}, now);
    run_for(Scheduler::kTick, none_answers);
  }
  EXPECT_EQ(hedged(), 0);
  run_for(200ms, none_answers);
  EXPECT_GT(hedged(), 0);
}

TEST_F(Duplicates, OverdueDetailIsLeftToItsHoldersWhileHoldersAreDearUnlessTheySlowDown) {
  add_test_holders(scheduler.fleet(), 1e8);
  request(1, 4000);
  run_for(20ms, only_draw(is_of_sketch));
  const double of_sketch = hedged();
  ASSERT_FALSE(open_tasks().empty());
  for (int step = 0; step < 10; ++step) {
    raise_the_price();
    for (HolderId id = 0; id < kTestHolders; ++id) scheduler.fleet().note_load(id, {}, now);
    run_for(100ms, none_answers);
  }
  EXPECT_EQ(hedged(), of_sketch);
  scheduler.fleet().note_load(open_tasks().front().holder, {.speed = 1e7}, now);
  run_for(100ms, none_answers);
  EXPECT_GT(hedged(), of_sketch);
}

TEST_F(Duplicates, APassThatIsMostlyDoneIsMendedHoweverMuchWasHandedBack) {
  request(1);
  run_for(20ms, only_draw(is_of_sketch));
  for (const SentTask& task : open_tasks())
    answer(task, task.holder / kCopies == 1 ? ResultKind::declined : ResultKind::drawn);
  EXPECT_THAT(run_to_end(all_draw).levels, testing::Each(0));
  EXPECT_EQ(pass_of(sent.back().task.id), 1);
}

}  // namespace
}  // namespace dlvr
