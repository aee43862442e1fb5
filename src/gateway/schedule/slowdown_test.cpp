// Frames that are admitted just as every holder slows down.
#include <gtest/gtest-spi.h>

#include <map>

#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

class Slowdown : public ScriptedScheduler {
 protected:
  static constexpr int kFrames = 10, kLimitMs = 4000;
  static constexpr double kFactor = 60;

  // Afterwards, drawing each sketch once takes this share of the limit. Gives how many frames are not whole.
  int64_t broken_frames(double share) {
    double effort = 0;
    for (const RankedBlock& block : ranked_view->ranking()) effort += block.effort[kCoarsest];
    const double speed = kFrames * effort / kTestHolders / (share * kLimitMs / 1e3);
    add_test_holders(scheduler.fleet(), kFactor * speed);
    for (int user = 0; user < kFrames; ++user) request_on(scheduler.open("", *this, now), std::nullopt, kLimitMs, 320);
    while (scheduler.frame_count() > 0) {
      for (HolderId holder = 0; holder < kTestHolders; ++holder) work(holder, speed);
      run_for(Scheduler::kTick, none_answers);
    }
    return std::ranges::count_if(delivered, [](const Received& one) {
      return one.kind != Received::final || std::ranges::count(one.manifest.levels, kMissing) > 0;
    });
  }

 private:
  // For one tick, on the task that a real holder would take. It reports its new speed after 100 ms.
  void work(HolderId holder, double speed) {
    std::vector<SentTask> queue = open_tasks();
    std::erase_if(queue, [&](const SentTask& task) { return task.holder != holder; });
    std::ranges::stable_sort(
        queue, {}, [](const SentTask& task) { return std::tuple(task.task.priority, task.task.repeat, task.frame); });
    HolderLoad load{.speed = speed, .usual_speed = speed};
    for (const SentTask& task : queue) {
      for (int later = static_cast<int>(task.task.repeat ? Priority::pressing : task.task.priority);
           later < kPriorities; ++later)
        load.backlog_s[later] += (task.task.effort - done_[task.index]) / speed;
    }
    if (now >= kTestStart + 100ms) scheduler.fleet().note_load(holder, load, now);
    if (queue.empty()) return;
    done_[queue[0].index] += speed * to_seconds(Scheduler::kTick);
    if (done_[queue[0].index] >= queue[0].task.effort) answer(queue[0]);
  }

  std::map<size_t, double> done_;  // Effort, by task.
};

TEST_F(Slowdown, SketchesThatNeedHalfOfTheLimitAreAllWhole) { EXPECT_EQ(broken_frames(0.5), 0); }

// An expected failure. The first tries were shared out unevenly, since they seemed to cost next to nothing, and the
// holders that are done first all repeat the same piece.
TEST_F(Slowdown, KnownIssueSketchesThatFitOnlyIfSharedEvenlyAreAllWhole) {
  const int64_t broken = broken_frames(0.7);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(broken, 0), "broken");
}

TEST_F(Slowdown, SketchesThatAnyHolderCanDrawAreNotAllDrawnByEach) {
  for (HolderId id = 0; id < kTestHolders; ++id) scheduler.fleet().add_region(timestep.facts->region(kCoarsest, 0), id);
  EXPECT_EQ(broken_frames(0.3), 0);
}

// Their heartbeats still give the old speed.
TEST_F(Slowdown, NoFinerPassIsPlannedUntilHoldersThatAreFarBehindHaveReported) {
  const auto is_finer = [](const SentTask& task) { return task.task.priority != Priority::urgent; };
  request(std::nullopt, kLimitMs);
  run_for(150ms, none_answers);
  for (HolderId id = 0; id < kTestHolders; ++id) scheduler.fleet().note_load(id, {}, now);
  run_for(50ms, none_answers);
  run_for(200ms, all_draw);
  EXPECT_EQ(std::ranges::count_if(sent, is_finer), 0);
  EXPECT_THAT(run_to_end(all_draw).levels, testing::Each(0));
}

}  // namespace
}  // namespace dlvr
