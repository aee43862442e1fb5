// How exports, and the several frames of one user, share a gateway with other frames.
#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::Each;

class Shares : public ScriptedScheduler {
 protected:
  Shares() { add_test_holders(scheduler.fleet(), 1e8); }

  // Gives the priority of its sketch.
  Priority ask(const std::string& user, int64_t seq, int limit_ms = 2000) {
    const size_t first = sent.size();
    request_on(scheduler.open(user, *this, now), seq, limit_ms, 320);
    Priority sketch = Priority::patient;
    for (const SentTask& task : std::span(sent).subspan(first)) sketch = std::min(sketch, task.task.priority);
    return sketch;
  }

  const Manifest& final_of(int64_t seq) const {
    const auto is_it = [&](const Received& one) { return one.seq == seq && one.kind == Received::final; };
    return delivered.at(std::ranges::find_if(delivered, is_it) - delivered.begin()).manifest;
  }
};

TEST_F(Shares, AnExportDoesNotTakeTheShareOfItsUsersInteractiveFrame) {
  ask("ada", 1, 600'000);
  EXPECT_EQ(ask("ada", 2), Priority::urgent);
  EXPECT_EQ(ask("ada", 3, 600'000), Priority::background);
}

TEST_F(Shares, OnlyAFloodsSketchesWaitForOtherUsersDetail) {
  EXPECT_EQ(ask("ada", 1), Priority::urgent);
  EXPECT_EQ(ask("ada", 2), Priority::urgent);
  EXPECT_EQ(ask("ada", 3), Priority::urgent);
  EXPECT_EQ(ask("ada", 4), Priority::background);
  EXPECT_EQ(ask("bob", 5), Priority::urgent);
}

TEST_F(Shares, AFurtherFrameThatWasAdmittedComesWholeThoughOnlyUrgentWorkGetsATurn) {
  for (const int64_t seq : {1, 2, 3, 4}) ask("ada", seq);
  run_for(150ms, none_answers);
  run_for(2050ms, only_draw([](const SentTask& task) { return task.task.priority == Priority::urgent; }));
  for (const int64_t seq : {1, 2, 3, 4}) EXPECT_THAT(final_of(seq).levels, Each(testing::Ne(kMissing))) << seq;
}

TEST_F(Shares, TasksThatAreNotDueSoonAreInNoInteractiveFramesWay) {
  for (int task = 0; task < 30'000; ++task) scheduler.fleet().loop.open(Priority::patient);
  for (HolderId id = 0; id < kTestHolders; ++id)
    scheduler.fleet().note_load(id, {.speed = 1e8, .backlog_s = {0, 0, 0, 0, 60}}, now);
  for (const int64_t seq : {1, 2, 3, 4}) ask("ada", seq, 500);
  run_for(700ms, all_draw);
  for (const int64_t seq : {1, 2, 3, 4}) EXPECT_THAT(kinds_for(seq), Contains(Received::final)) << seq;
  EXPECT_THAT(final_of(1).levels, Each(0));
}

TEST_F(Shares, TheDetailOfAnExportIsNoBacklogOfTheLoopForOthers) {
  ask("ada", 1, 600'000);
  run_for(20ms, only_draw([](const SentTask& task) { return task.task.priority == Priority::urgent; }));
  ASSERT_THAT(open_tasks(), testing::Not(testing::IsEmpty()));
  EXPECT_EQ(scheduler.fleet().backlog(Priority::normal, now)[kGatewayLoop], 0);
}

TEST_F(Shares, ExportsThatStartTogetherGetNoShortFrameRefused) {
  add_test_holders(scheduler.fleet(), 1e6);
  int64_t seq = 0;
  for (const int limit_ms : {600'000, 8000}) {
    for (int user = 0; user < 24; ++user) ask("film" + std::to_string(user), ++seq, limit_ms);
    ASSERT_GT(scheduler.fleet().backlog(Priority::patient, now)[kHolders], 1.9);
    EXPECT_EQ(ask("ada", ++seq, 500), Priority::urgent);
    run_for(700ms, only_draw([](const SentTask& task) { return task.task.priority == Priority::urgent; }));
    EXPECT_THAT(final_of(seq).levels, Each(testing::Ne(kMissing)));
    run_for(10s, all_draw);
    ASSERT_EQ(scheduler.frame_count(), 0);
    add_test_holders(scheduler.fleet(), 1e6);
  }
}

TEST_F(Shares, ASketchWithALongLimitStillPassesOthersDetail) {
  add_test_holders(scheduler.fleet(), 2e6);
  for (HolderModel& holder : scheduler.fleet().holders()) holder.processor.book(Priority::urgent, 0.1, now);
  EXPECT_EQ(ask("ada", 1, 10'000), Priority::pressing);
}

}  // namespace
}  // namespace dlvr
