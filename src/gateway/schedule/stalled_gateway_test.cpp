// A gateway that stalls, lags or is short of processor time.
#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

class StalledGateway : public ScriptedScheduler {
 protected:
  // The loop gets a turn only this often.
  void lag(Duration gap, int turns) {
    for (int turn = 0; turn < turns; ++turn) scheduler.tick(now += gap);
  }
  StreamId other_user() { return scheduler.open("", *this, now); }
};

TEST_F(StalledGateway, ItJudgesNoHolderUntilItHasReadWhatCameMeanwhile) {
  request(std::nullopt, 1000);
  scheduler.fleet().note_read(now);
  const size_t tasks = sent.size();
  lag(1150ms, 1);
  run_for(10ms, none_answers);
  EXPECT_THAT(delivered, IsEmpty());
  EXPECT_EQ(sent.size(), tasks);

  run_for(5ms, all_draw);
  scheduler.fleet().note_read(now);
  run_for(5ms, none_answers);
  ASSERT_THAT(kinds_for(std::nullopt), ElementsAre(Received::final));
  EXPECT_THAT(delivered[0].manifest.levels, Each(kCoarsest));
  EXPECT_THAT(delivered[0].manifest.events, IsEmpty());
}

TEST_F(StalledGateway, ItsLagRefusesNoFrameThatHasTimeForIt) {
  for (int user = 0; user < 5; ++user) request_on(other_user(), std::nullopt, 60'000, 320);
  run_for(20ms, only_draw([](const SentTask& task) { return task.finest() == kCoarsest; }));
  lag(100ms, 10);
  request(1, 4000);
  run_for(4200ms, all_draw);
  EXPECT_THAT(kinds_for(1), Contains(Received::final));
}

TEST_F(StalledGateway, ALoopThatIsFullSendsEachSketchOnceAndRefinesNothing) {
  for (int user = 0; user < 5; ++user) request_on(other_user(), std::nullopt, 2000, 320);
  lag(60ms, 10);
  request(1, 1500);
  const FrameId own = std::ranges::max(sent, {}, &SentTask::frame).frame;
  run_for(10ms, all_draw);
  EXPECT_THAT(kinds_for(1), ElementsAre(Received::final));
  for (const SentTask& task : sent) EXPECT_TRUE(task.frame != own || task.finest() == kCoarsest);
}

TEST_F(StalledGateway, AFrameThatOutlastsAnOverloadIsRefined) {
  for (int user = 0; user < 5; ++user) request_on(other_user(), std::nullopt, 2000, 320);
  lag(60ms, 10);
  request(1, 5000);
  run_for(5200ms, all_draw);
  ASSERT_THAT(kinds_for(1), Contains(Received::final));
  EXPECT_THAT(std::ranges::find(delivered.rbegin(), delivered.rend(), 1, &Received::seq)->manifest.levels, Each(0));
}

TEST_F(StalledGateway, ALoopThatIsOnlyStoppedNowAndThenStillRefines) {
  for (int user = 0; user < 5; ++user) request_on(other_user(), std::nullopt, 60'000, 320);
  for (int stop = 0; stop < 10; ++stop) lag(65ms, 1), lag(5ms, 3);
  request(1);
  run_for(2200ms, all_draw);
  ASSERT_THAT(kinds_for(1), Contains(Received::final));
  EXPECT_LT(std::ranges::find(delivered.rbegin(), delivered.rend(), 1, &Received::seq)->manifest.levels[0], kCoarsest);
}

TEST_F(StalledGateway, ALoopThatIsFullDrawsOnlyTheEndsOfADrag) {
  for (int user = 0; user < 5; ++user) request_on(other_user(), std::nullopt, 60'000, 320);
  lag(60ms, 10);
  const size_t others = sent.size();
  for (int seq = 1; seq <= 6; ++seq) request(seq), lag(50ms, 2);
  run_for(200ms, none_answers);
  std::set<FrameId> drawn;
  for (const SentTask& task : std::span(sent).subspan(others)) {
    if (task.frame > sent[others - 1].frame + 1 || task.frame == sent[others].frame) drawn.insert(task.frame);
  }
  EXPECT_EQ(drawn.size(), 2);
}

TEST_F(StalledGateway, FramesForWhichTheEncoderHasNoTimeAreRefusedAtOnce) {
  add_test_holders(scheduler.fleet(), 1e10);
  scheduler.fleet().link.set_peak(1e10);
  for (int user = 0; user < 45; ++user) request_on(other_user(), std::nullopt, 2000, 3072);
  EXPECT_THAT(delivered.size(), testing::AllOf(testing::Gt(10), testing::Lt(35)));
  EXPECT_THAT(delivered, Each(testing::Field(&Received::kind, Received::refusal)));
  request(1, 1000);
  EXPECT_THAT(kinds_for(1), IsEmpty()) << "it is due first";
}

TEST_F(StalledGateway, PatientPicturesThatQueueForTheEncoderCostAnInteractiveFrameNoDetail) {
  composes = false;
  for (int user = 0; user < 10; ++user) request_on(other_user(), std::nullopt, 60'000, 4096);
  run_for(20ms, all_draw);
  composes = true;
  request(1);
  run_for(100ms, all_draw);
  ASSERT_THAT(kinds_for(1), Contains(Received::final));
  EXPECT_THAT(delivered.back().manifest.levels, Each(0));
}

TEST_F(StalledGateway, AnOutdatedViewIsSupersededInTimeForADistantClient) {
  send_time = 90ms;
  ranks = false;
  request(1);
  request(2);
  run_for(2200ms, none_answers);
  ASSERT_EQ(delivered.at(0).kind, Received::superseded);
  EXPECT_LE(delivered[0].at + send_time, kTestStart + 2200ms);
}

}  // namespace
}  // namespace dlvr
