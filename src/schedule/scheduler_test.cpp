// A request's way to its one ending.
#include "schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

using Endings = ScriptedScheduler;

bool is_floor(const SentTask& task) { return task.finest() == kCoarsest; }

TEST_F(Endings, AStreamGetsAPreviewAndThenFullDetail) {
  request(1);
  run_for(100ms, only_draw(is_floor));
  ASSERT_THAT(kinds_for(1), ElementsAre(Delivery::preview));
  EXPECT_THAT(delivered[0].manifest.levels, Each(kCoarsest));
  EXPECT_THAT(run_to_end(all_draw).levels, Each(0));
  EXPECT_THAT(kinds_for(1), ElementsAre(Delivery::preview, Delivery::final));
  EXPECT_THAT(delivered[1].manifest.events, IsEmpty());
  EXPECT_LT(delivered[1].at, kTestStart + 500ms) << "it waited for the limit with nothing left to draw";
}

TEST_F(Endings, APostGetsOnlyAFinalFrame) {
  request(std::nullopt);
  EXPECT_THAT(run_to_end(all_draw).levels, Each(0));
  EXPECT_EQ(delivered.size(), 1);
}

TEST_F(Endings, AnEmptyViewIsAFrameToo) {
  lineup = std::make_shared<const Lineup>(test_lineup(timestep, 0));
  request(1);
  EXPECT_THAT(run_to_end(none_answers).ids, IsEmpty());
  EXPECT_THAT(sent, IsEmpty());
}

TEST_F(Endings, AFrameLeavesInTimeForASlowClientThoughNoHolderAnswers) {
  send_time = 600ms;
  request(1);
  EXPECT_THAT(run_to_end(none_answers).levels, Each(kMissing));
  EXPECT_LE(delivered.back().at + send_time, kTestStart + 2000ms + kGraceMs * 1ms);
}

TEST_F(Endings, ATinyPicturesManifestDoesNotCutShortTheNextLargeOne) {
  client_bytes_per_s = 3e6;
  png_bytes = 40'000;
  request_on(stream, 1, 2000, 8);
  run_to_end(all_draw);
  const Time asked = now;
  request_on(stream, 2, 2000, 1024);
  run_to_end(none_answers);
  EXPECT_NEAR(to_seconds(delivered.back().at - asked), 1.5, 0.05);
}

TEST_F(Endings, AFrameLeavesTimeToMendLossButAShortOneIsNotRefusedForIt) {
  mend_time = 240ms;
  request(1);
  run_to_end(none_answers);
  EXPECT_LE(delivered.back().at + mend_time, kTestStart + 2000ms + kGraceMs * 1ms);
  request(2, 200);
  run_to_end(all_draw);
}

TEST_F(Endings, ARefusalComesAtOnceCostsNoWorkAndNamesALimitThatWouldDo) {
  add_test_holders(scheduler.fleet(), 5e4);
  request(1, 200);
  ASSERT_THAT(kinds_for(1), ElementsAre(Delivery::refusal));
  EXPECT_THAT(sent, IsEmpty());
  const int retry_limit_ms = delivered[0].retry_limit_ms;
  EXPECT_GT(retry_limit_ms, 200);
  now += 1s;
  request(2, retry_limit_ms);
  run_for(retry_limit_ms * 1ms, all_draw);
  EXPECT_THAT(kinds_for(2), testing::Contains(Delivery::final));
}

TEST_F(Endings, ALargeRequestNeverEndsAnAdmittedFrameEarly) {
  scheduler.fleet().link.set_peak(12.5e6);
  // While it is ranked; too late for its own limit; with a slot that would displace the other; and long after it.
  for (const auto& [is_ranked, limit_ms] : {std::pair{false, 2000}, {true, 2000}, {true, 3000}, {true, 60'000}}) {
    ranks = true;
    const Time asked = now;
    request(std::nullopt);
    const StreamId other = scheduler.open("", *this, now);
    ranks = is_ranked;
    request_on(other, 1, limit_ms, 4096);
    run_for(2200ms, none_answers);
    const auto own = std::ranges::find(delivered, Delivery::final, &Delivery::kind);
    ASSERT_NE(own, delivered.end());
    EXPECT_GT(own->at - asked, 1900ms) << limit_ms;
    scheduler.close(other);
    delivered.clear();
    now += 60s;
  }
}

TEST_F(Endings, AHeavyFloorThatCanWaitDoesNotGetInteractiveFramesRefused) {
  add_test_holders(scheduler.fleet(), 5e4);
  request_on(scheduler.open("", *this, now), 7, 600'000, 4096);
  ASSERT_THAT(sent, testing::Not(IsEmpty()));
  for (const SentTask& task : sent) EXPECT_EQ(task.task.priority, Priority::background);
  run_for(100ms, none_answers);
  request(1, 5000);
  EXPECT_THAT(kinds_for(1), IsEmpty());
}

TEST_F(Endings, AClientFarAwayIsRefusedToo) {
  send_time = 250ms;
  request(1, 100);
  EXPECT_THAT(kinds_for(1), ElementsAre(Delivery::refusal));
}

TEST_F(Endings, AViewThatIsNotRankedInTimeIsRefusedWhileThatIsAllowed) {
  ranks = false;
  request(1, 100);
  run_for(200ms, all_draw);
  EXPECT_THAT(kinds_for(1), ElementsAre(Delivery::refusal));
}

TEST_F(Endings, ADragIsRefusedOnceTheFleetCannotKeepUp) {
  request(1, 1000);
  add_test_holders(scheduler.fleet(), 1e3);
  for (int seq = 2; seq <= 8; ++seq) {
    run_for(100ms, none_answers);
    request(seq, 1000);
  }
  EXPECT_THAT(kinds_for(8), ElementsAre(Delivery::refusal));
}

TEST_F(Endings, AStallOfTheGatewayDoesNotRefuseLaterFrames) {
  next_compose_time = 30s;
  request(std::nullopt);
  run_for(100ms, all_draw);
  ASSERT_GT(now, kTestStart + 30s);
  request(1);
  EXPECT_EQ(run_to_end(all_draw).seq, 1);
}

TEST_F(Endings, ANewViewSupersedesOneThatHasBeenShownAndCancelsItsWork) {
  request(1);
  run_for(400ms, only_draw(is_floor));
  const std::vector<SentTask> old_work = open_tasks();
  ASSERT_FALSE(old_work.empty());
  request(2);
  for (const SentTask& task : old_work) {
    EXPECT_TRUE(sent[task.index].cancelled);
    answer(task);  // It crossed the cancel on its way.
  }
  EXPECT_EQ(run_to_end(all_draw).seq, 2);
  EXPECT_THAT(kinds_for(1), ElementsAre(Delivery::preview, Delivery::superseded));
}

TEST_F(Endings, AnOutdatedViewThatHasShownNothingStillGivesItsFirstPicture) {
  request(1);
  run_for(20ms, none_answers);
  request(2);
  for (const SentTask& task : open_tasks()) EXPECT_TRUE(task.frame != sent[0].frame || is_floor(task));
  EXPECT_EQ(run_to_end(all_draw).seq, 2);
  EXPECT_THAT(kinds_for(1), ElementsAre(Delivery::preview, Delivery::superseded));
}

TEST_F(Endings, AnOlderViewsPictureIsNeverShownAfterANewerOnes) {
  request(1);
  const FrameId older = sent.at(0).frame;
  run_for(400ms, none_answers);
  request(2);
  run_for(400ms, only_draw([&](const SentTask& task) { return task.frame != older && is_floor(task); }));
  ASSERT_THAT(kinds_for(2), ElementsAre(Delivery::preview));
  run_to_end(all_draw);
  EXPECT_THAT(kinds_for(1), ElementsAre(Delivery::superseded));
}

TEST_F(Endings, ADragSeesPicturesInOrderAndOnlyItsLastViewIsRefined) {
  constexpr int kViews = 40;
  const auto draw_after_a_while = [this](const SentTask&) {
    return (now - kTestStart) % 150ms == 0ms ? std::optional(ResultKind::drawn) : std::nullopt;
  };
  for (int seq = 1; seq <= kViews; ++seq) {
    request(seq);
    run_for(50ms, draw_after_a_while);
  }
  const auto is_needless = [&](const SentTask& task) { return task.frame != sent[0].frame && !is_floor(task); };
  const auto is_of_last_view = [&](const SentTask& task) { return task.frame == sent.back().frame; };
  EXPECT_THAT(run_to_end(all_draw).levels, Each(0));
  for (const SentTask& task : sent) EXPECT_TRUE(is_of_last_view(task) || !is_needless(task));

  const Delivery* shown = nullptr;
  for (const Delivery& delivery : delivered) {
    if (delivery.kind == Delivery::superseded) continue;
    EXPECT_LT(delivery.at - (shown ? shown->at : kTestStart), 700ms);
    EXPECT_TRUE(!shown || shown->seq <= delivery.seq);
    shown = &delivery;
  }
  for (int seq = 1; seq <= kViews; ++seq) {
    const std::vector<Delivery::Kind> kinds = kinds_for(seq);
    ASSERT_EQ(std::ranges::count(kinds, Delivery::preview) + 1, kinds.size()) << seq;
    EXPECT_NE(kinds.back(), Delivery::preview) << seq;
  }
}

TEST_F(Endings, ClosingAStreamCancelsItsWorkAndSilencesIt) {
  request(1);
  run_for(20ms, none_answers);
  const SentTask task = open_tasks().at(0);
  scheduler.close(stream);
  EXPECT_THAT(open_tasks(), IsEmpty());
  answer(task);
  run_for(3s, all_draw);
  EXPECT_THAT(delivered, IsEmpty());
}

}  // namespace
}  // namespace dlvr
