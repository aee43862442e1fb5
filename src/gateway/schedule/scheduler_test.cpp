// A request's way to its one ending.
#include "common/protocol/frame_json.h"
#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

using Endings = ScriptedScheduler;

bool is_sketch(const SentTask& task) { return task.finest() == kCoarsest; }

TEST_F(Endings, AStreamGetsAPreviewAndThenFullDetail) {
  request(1);
  run_for(100ms, only_draw(is_sketch));
  ASSERT_THAT(kinds_for(1), ElementsAre(Received::preview));
  EXPECT_THAT(delivered[0].manifest.levels, Each(kCoarsest));
  EXPECT_THAT(run_to_end(all_draw).levels, Each(0));
  EXPECT_THAT(kinds_for(1), ElementsAre(Received::preview, Received::final));
  EXPECT_THAT(delivered[1].manifest.events, IsEmpty());
  EXPECT_LT(delivered[1].at, kTestStart + 500ms) << "it waited for the limit with nothing left to draw";
}

TEST_F(Endings, APostGetsOnlyAFinalFrame) {
  request(std::nullopt);
  EXPECT_THAT(run_to_end(all_draw).levels, Each(0));
  EXPECT_EQ(delivered.size(), 1);
}

TEST_F(Endings, ALoneFrameTakesTheDetailThatFitsThoughNoneIsWorthItsPrice) {
  add_test_holders(scheduler.fleet(), 1e5);
  Ranking ranking = made_up_ranking(timestep.facts->geometry, 8, 1);
  for (auto& block : ranking) block.error = {0, 1e-6F, 2e-6F, 3e-6F}, block.effort.fill(2e5F);
  ranked_view = std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, std::move(ranking));
  request(std::nullopt, 20'000);
  run_for(18s, all_draw);
  EXPECT_THAT(run_to_end(all_draw).levels, Each(0));
  EXPECT_LT(delivered.back().at, kTestStart + 10s) << "it waited for the limit with nothing left to draw";
}

TEST_F(Endings, ALoneFrameIsOfferedTheRestOnceItsOwnWorkHasLeftTheBacklog) {
  add_test_holders(scheduler.fleet(), 2e6);
  Ranking ranking = made_up_ranking(timestep.facts->geometry, 64, 1);
  for (auto& block : ranking) block.error = {0, 1e-6F, 2e-6F, 3e-6F}, block.effort.fill(2e5F);
  ranked_view = std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, std::move(ranking));
  request(std::nullopt, 4000);
  run_for(2s, all_draw);
  const auto coarsest = std::ranges::count(run_to_end(all_draw).levels, kCoarsest);
  EXPECT_EQ(coarsest, 0);
}

TEST_F(Endings, AnEmptyViewIsAFrameToo) {
  ranked_view = std::make_shared<const RankedView>(test_ranked_view(timestep, 0));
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
  EXPECT_NEAR(to_seconds(delivered.back().at - asked), 2.05, 0.05);
}

TEST_F(Endings, ASketchThatIsTooLargeForItsLinkIsNotBlamedOnHoldersThatDrewIt) {
  client_bytes_per_s = 625e3;
  request_on(stream, std::nullopt, 2000, 1024);
  run_for(600ms, none_answers);
  png_bytes = 3'000'000;
  run_for(1550ms, all_draw);
  ASSERT_THAT(kinds_for(std::nullopt), ElementsAre(Received::refusal));
  EXPECT_GT(delivered[0].retry_limit_ms, 1000 * png_bytes / client_bytes_per_s);
}

// The first keeps time for the other's PNG, at a size that it never reaches.
TEST_F(Endings, ASketchIsNotCutShortForAnothersPngThatProvesSmall) {
  scheduler.fleet().link.set_peak(4.5e6);
  png_bytes = 200'000;
  request_on(stream, 1, 2000, 1000);
  request_on(scheduler.open("", *this, now), 2, 2000, 1000);
  run_to_end(none_answers);
  ASSERT_EQ(delivered.size(), 2);
  for (const Received& received : delivered) {
    EXPECT_THAT(received.manifest.events,
                testing::AllOf(testing::Not(IsEmpty()), Each(testing::Field(&Event::ended_ms, testing::Ge(1950)))));
  }
}

// The large one's slot is a guess until its sketch has come.
TEST_F(Endings, DetailThatIsCutShortForAnothersPngIsDroppedAndBlamesNoHolder) {
  scheduler.fleet().link.set_peak(30e6);
  png_bytes = 200'000;
  request_on(stream, 1, 2000, 320);
  run_for(50ms, only_draw([](const SentTask& task) { return is_sketch(task) || task.holder > 2; }));
  request_on(scheduler.open("", *this, now), 2, 2000, 3000);
  run_to_end(none_answers);
  const auto small = std::ranges::find(delivered, Received::final, &Received::kind);
  ASSERT_EQ(small->seq, 1);
  EXPECT_THAT(small->manifest.levels, Each(kCoarsest));
  EXPECT_THAT(small->manifest.events, IsEmpty());
}

TEST_F(Endings, ASketchThatLeavesInPlaceOfALargerPictureSaysWhatLimitedIt) {
  client_bytes_per_s = 625e3;
  png_bytes = 500'000;
  request_on(stream, std::nullopt, 2000, 1024);
  run_for(50ms, only_draw(is_sketch));
  png_bytes = 3'000'000;
  const Manifest& manifest = run_to_end(all_draw);
  ASSERT_THAT(manifest.levels, Each(kCoarsest));
  EXPECT_TRUE(manifest.limited_by);
}

TEST_F(Endings, AnOutdatedViewWaitsForItsSketchRatherThanShowHoles) {
  client_bytes_per_s = 625e3;
  request_on(stream, 1, 2000, 1024);
  run_for(200ms, none_answers);
  request_on(stream, 2, 4000, 1024);
  run_for(600ms, none_answers);
  EXPECT_THAT(delivered, IsEmpty());
  run_to_end(all_draw);
  for (const Received& received : delivered) EXPECT_THAT(received.manifest.events, IsEmpty());
}

TEST_F(Endings, AFrameWithAPictureLeavesTimeForASendThatStallsButAShortOneIsNotRefusedForIt) {
  request(1);
  run_to_end(only_draw(is_sketch));
  EXPECT_LE(delivered.back().at + 240ms, kTestStart + 2000ms + kGraceMs * 1ms);
  request(2, 200);
  run_to_end(all_draw);
}

TEST_F(Endings, ARefusalComesAtOnceCostsNoWorkAndNamesALimitThatWouldDo) {
  add_test_holders(scheduler.fleet(), 5e4);
  request(1, 200);
  ASSERT_THAT(kinds_for(1), ElementsAre(Received::refusal));
  EXPECT_THAT(sent, IsEmpty());
  const int retry_limit_ms = delivered[0].retry_limit_ms;
  EXPECT_GT(retry_limit_ms, 200);
  now += 1s;
  request(2, retry_limit_ms);
  run_for(retry_limit_ms * 1ms, all_draw);
  EXPECT_THAT(kinds_for(2), testing::Contains(Received::final));
}

TEST_F(Endings, ASketchThatTakesMostOfItsLimitOnTheSlowestLinkIsAdmittedAndOnTime) {
  client_bytes_per_s = 0.95 * 625e3;
  png_bytes = 1'420'000;
  request_on(stream, 1, 4000, 1280);
  run_for(500ms, none_answers);
  run_for(100ms, only_draw(is_sketch));
  png_bytes = 4'930'000;
  run_for(3600ms, all_draw);
  ASSERT_THAT(kinds_for(1), ElementsAre(Received::final));
  EXPECT_THAT(delivered[0].manifest.levels, Each(kCoarsest));
  EXPECT_LT(drained, kTestStart + 4200ms);
}

TEST_F(Endings, TheSuggestedLimitDoesForASketchThatCompressesBadly) {
  client_bytes_per_s = 625e3;
  png_bytes = 1'800'000;
  request_on(stream, std::nullopt, 400, 1000);
  run_for(150ms, none_answers);
  EXPECT_THAT(open_tasks(), IsEmpty());
  const Duration suggested = delivered.at(0).retry_limit_ms * 1ms;
  const Time due = now + suggested + kGraceMs * 1ms;
  request_on(stream, std::nullopt, suggested / 1ms, 1000);
  run_for(due - now, all_draw);
  ASSERT_THAT(kinds_for(std::nullopt), ElementsAre(Received::refusal, Received::final));
  EXPECT_THAT(delivered[1].manifest.levels, Each(testing::Ne(kMissing)));
  EXPECT_LT(delivered[1].at + from_seconds(png_bytes / client_bytes_per_s), due);
}

TEST_F(Endings, ASketchThatCannotBeTriedInTimeIsRefusedAtOnceAndOrdersNothing) {
  client_bytes_per_s = 625e3;
  for (HolderModel& holder : scheduler.fleet().holders()) holder.round_trip = 160ms;
  request_on(stream, std::nullopt, 1000, 1000);
  EXPECT_THAT(kinds_for(std::nullopt), ElementsAre(Received::refusal));
  EXPECT_THAT(sent, IsEmpty());
}

TEST_F(Endings, AnUnseenLooksSketchIsJudgedByItsRealSizeIfItComesSoon) {
  client_bytes_per_s = 625e3;
  png_bytes = 10'000;
  request_on(stream, std::nullopt, 1000, 1000);
  EXPECT_THAT(run_to_end(all_draw).levels, Each(testing::Ne(kMissing)));
  EXPECT_THAT(kinds_for(std::nullopt), ElementsAre(Received::final));
}

TEST_F(Endings, ASketchThatFailsItsTrialIsRefusedInTimeWithALimitThatCarriesIt) {
  client_bytes_per_s = 625e3;
  png_bytes = 2'900'000;
  request_on(stream, std::nullopt, 1000, 1000);
  run_for(150ms, all_draw);
  ASSERT_THAT(kinds_for(std::nullopt), ElementsAre(Received::refusal));
  EXPECT_THAT(open_tasks(), IsEmpty());
  const Duration suggested = delivered[0].retry_limit_ms * 1ms;
  const Time due = now + suggested + kGraceMs * 1ms;
  request_on(stream, std::nullopt, suggested / 1ms, 1000);
  run_for(due - now, all_draw);
  ASSERT_THAT(kinds_for(std::nullopt), ElementsAre(Received::refusal, Received::final));
  EXPECT_THAT(delivered[1].manifest.levels, Each(testing::Ne(kMissing)));
  EXPECT_LT(delivered[1].at + from_seconds(png_bytes / client_bytes_per_s), due);
}

TEST_F(Endings, ASketchThatWouldWaitTooLongOnAFullLinkIsRefused) {
  LinkModel& link = scheduler.fleet().link;
  link.note_bytes(link.bytes_per_s(), now);
  for (const HolderId holder : {0, 1}) link.note_queue(holder, 3s, now);
  request(1);
  EXPECT_THAT(kinds_for(1), ElementsAre(Received::refusal));
}

TEST_F(Endings, ASketchThatWouldWaitTooLongBehindAProbesFillerIsRefused) {
  scheduler.fleet().link.expect_filler_until(now + 800ms);
  request(1, 500);
  EXPECT_THAT(kinds_for(1), ElementsAre(Received::refusal));
  now += 500ms;
  request(2, 500);
  run_for(300ms, none_answers);
  EXPECT_THAT(run_to_end(all_draw).levels, Each(testing::Ne(kMissing)));
}

TEST_F(Endings, AFrameThatMissedItsRefusalBlamesNoHolesOnHopelessWork) {
  ask_time = 200ms;
  int seq = 0;
  for (const Script& script : {Script(none_answers), Script([](const SentTask&) { return ResultKind::declined; })}) {
    add_test_holders(scheduler.fleet(), 1e3);
    const Time due = now + 2200ms;
    request(++seq);
    run_for(2200ms, script);
    ASSERT_THAT(kinds_for(seq), ElementsAre(Received::refusal));
    EXPECT_LT(delivered.back().at, due);
    EXPECT_GT(delivered.back().retry_limit_ms, 2000);
    EXPECT_THAT(open_tasks(), IsEmpty());
  }
  request(++seq);
  EXPECT_THAT(run_to_end(all_draw).levels, Each(kCoarsest)) << "a forecast alone refuses nothing late";
}

TEST_F(Endings, ASketchThatMissedItsRefusalIsHopelessAsAWholeThoughEachTaskWouldFit) {
  ask_time = 200ms;
  for (HolderModel& holder : scheduler.fleet().holders()) holder.processor.book(Priority::urgent, 20, now);
  request(1);
  run_for(2200ms, none_answers);
  EXPECT_THAT(kinds_for(1), ElementsAre(Received::refusal));
}

TEST_F(Endings, AHopelessViewOfADragIsSupersededOnlyIfItsStreamHasHadAnAnswerSince) {
  ask_time = 200ms;
  add_test_holders(scheduler.fleet(), 1e3);
  for (const int seq : {1, 2, 3}) {
    request(seq);
    run_for(500ms, none_answers);
  }
  run_for(1700ms, none_answers);
  EXPECT_THAT(kinds_for(1), ElementsAre(Received::refusal));
  EXPECT_THAT(kinds_for(2), ElementsAre(Received::superseded));
  EXPECT_THAT(kinds_for(3), ElementsAre(Received::refusal));
}

TEST_F(Endings, AFrameThatCompressesWellKeepsNoTimeForTheLargestPng) {
  client_bytes_per_s = 12.5e6;
  png_bytes = 100'000;
  request_on(stream, std::nullopt, 2000, 880);
  const Manifest& manifest = run_to_end(only_draw(is_sketch));
  EXPECT_GT(delivered.back().at, kTestStart + 1925ms);
  for (const Event& event : manifest.events) EXPECT_GT(event.ended_ms, 1925);
}

TEST_F(Endings, ARefusalOfTheLongestLimitSuggestsNone) {
  client_bytes_per_s = 1e3;
  request_on(stream, std::nullopt, kMaxLimitMs, 1000);
  run_for(150ms, none_answers);
  ASSERT_THAT(kinds_for(std::nullopt), ElementsAre(Received::refusal));
  const Json refusal = refusal_json(NoTime(delivered[0].retry_limit_ms));
  EXPECT_FALSE(refusal.contains("retry_limit_ms"));
  EXPECT_THAT(refusal["message"].get<std::string>(), testing::HasSubstr("ask again later"));
}

TEST_F(Endings, ASketchOfThousandsOfTasksIsRefusedUnlessItSurelyFits) {
  const Geometry geometry{{512, 512, 512}, 16};
  std::vector<Replicas> replicas;
  replicas.reserve(geometry.block_count());
  for (BlockId id = 0; id < geometry.block_count(); ++id)
    replicas.push_back(std::array{Replicas{0, 1, 2}, Replicas{3, 4, 5}, Replicas{6, 7, 8}}[id % 3]);
  timestep = {
      std::make_shared<const TimestepFacts>(TimestepKey{1, 0}, geometry, std::vector<Fingerprint>(replicas.size()),
                                            std::vector<Summary>(replicas.size())),
      std::make_shared<const std::vector<Replicas>>(replicas)};
  ranked_view = std::make_shared<const RankedView>(test_ranked_view(timestep, 20'000));
  add_test_holders(scheduler.fleet(), 1e9);
  // The loop alone needs about the whole limit for them.
  request(std::nullopt, static_cast<int>(20'000 * 1000 * scheduler.fleet().loop.task_s()));
  ASSERT_THAT(kinds_for(std::nullopt), ElementsAre(Received::refusal));
  EXPECT_THAT(sent, IsEmpty());
  request(std::nullopt, delivered[0].retry_limit_ms);
  EXPECT_EQ(scheduler.frame_count(), 1);
}

TEST_F(Endings, ALimitThatIsTooShortEvenForTheWayOutIsStillToldWhatTheSketchNeeds) {
  add_test_holders(scheduler.fleet(), 1e5);
  send_time = 250ms;
  ranks = false;
  request(1, 100);
  run_for(20ms, none_answers);
  ASSERT_THAT(delivered, IsEmpty());
  scheduler.ranked(stream + 1, ranked_view, now);
  settle();
  ASSERT_THAT(kinds_for(1), ElementsAre(Received::refusal));
  ranks = true;
  request(2, delivered[0].retry_limit_ms);
  run_for(delivered[0].retry_limit_ms * 1ms + 200ms, all_draw);
  EXPECT_THAT(kinds_for(2), testing::Contains(Received::final));
}

TEST_F(Endings, AnOutdatedViewEndsInTimeThoughItsPngIsStillBeingMade) {
  composes = false;
  const Time asked = now;
  request(1);
  run_for(100ms, all_draw);
  request(2);
  run_for(2100ms, all_draw);
  ASSERT_THAT(kinds_for(1), ElementsAre(Received::superseded));
  EXPECT_LT(delivered[0].at, asked + 2200ms);
}

TEST_F(Endings, ASketchThatTurnsOutFarCostlierThanItsEstimateIsRefusedInTime) {
  add_test_holders(scheduler.fleet(), 1e6);
  request(1, 600);
  run_for(50ms, none_answers);
  for (const SentTask& task : open_tasks()) {
    const StripeMask first = task.task.stripes & -task.task.stripes;
    if (is_sketch(task))
      scheduler.take(task.holder, {task.frame, task.task.id, ResultKind::progress, first, "", 3 * task.task.effort},
                     now);
  }
  run_for(100ms, none_answers);
  ASSERT_THAT(kinds_for(1), ElementsAre(Received::refusal));
  EXPECT_THAT(open_tasks(), IsEmpty());
}

TEST_F(Endings, TheSuggestedLimitDoesForASketchOfOverFourTimesItsForecast) {
  Ranking ranking = ranked_view->ranking();
  for (RankedBlock& block : ranking) block.effort.fill(5e5);
  ranked_view = std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, ranking);
  for (HolderId holder = 0; holder < kTestHolders; ++holder)
    scheduler.fleet().add_region(timestep.facts->region(kCoarsest, 0), holder);
  request(1, 100);
  ASSERT_THAT(kinds_for(1), ElementsAre(Received::refusal));
  request(2, delivered[0].retry_limit_ms);
  run_for(50ms, none_answers);
  for (const SentTask& task : open_tasks()) {
    if (!is_sketch(task)) continue;
    const StripeMask first = task.task.stripes & -task.task.stripes;
    const float effort = 4.4F * task.task.effort / std::popcount(task.task.stripes);
    // Its holder reports the longer backlog too.
    scheduler.fleet().holders()[task.holder].processor.book(Priority::urgent, 3.4 * task.task.effort / 1e7, now);
    scheduler.take(task.holder, {task.frame, task.task.id, ResultKind::progress, first, "", effort}, now);
  }
  run_for(100ms, none_answers);
  EXPECT_THAT(kinds_for(2), IsEmpty());
}

TEST_F(Endings, ASketchThatItsHoldersHandBackIsRefused) {
  add_test_holders(scheduler.fleet(), 1e6);
  request(1, 600);
  add_test_holders(scheduler.fleet(), 2e4);
  run_for(150ms, [this](const SentTask& task) {
    scheduler.fleet().holders()[task.holder].processor = {};
    return ResultKind::declined;
  });
  EXPECT_THAT(kinds_for(1), ElementsAre(Received::refusal));
}

TEST_F(Endings, AnEmptyViewIsNotRefusedOnASwampedFleet) {
  for (HolderModel& holder : scheduler.fleet().holders()) holder.processor.book(Priority::urgent, 60, now);
  ranked_view = std::make_shared<const RankedView>(test_ranked_view(timestep, 0));
  request(1, 100);
  EXPECT_THAT(run_to_end(none_answers).ids, IsEmpty());
  // The same, when it is ranked just before a refusal would be late.
  ranks = false;
  request(2, 400);
  run_for(125ms, none_answers);
  scheduler.ranked(stream + 2, ranked_view, now);
  EXPECT_EQ(run_to_end(none_answers).seq, 2);
}

TEST_F(Endings, ASketchThatNeedsMostOfItsTimeIsNotRefused) {
  add_test_holders(scheduler.fleet(), 4e5);
  request(1, 400);
  run_for(150ms, none_answers);
  run_for(450ms, all_draw);
  EXPECT_THAT(kinds_for(1), testing::Contains(Received::final));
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
    const auto own = std::ranges::find(delivered, Received::final, &Received::kind);
    ASSERT_NE(own, delivered.end());
    EXPECT_GT(own->at - asked, 1900ms) << limit_ms;
    scheduler.close(other);
    delivered.clear();
    now += 60s;
  }
}

TEST_F(Endings, ASketchesOwnWorkIsNotTakenForOtherGatewaysLoad) {
  add_test_holders(scheduler.fleet(), 1.5e5);
  request(std::nullopt);
  run_for(700ms, none_answers);
  run_to_end(all_draw);
}

TEST_F(Endings, AHeavySketchThatCanWaitDoesNotGetInteractiveFramesRefused) {
  add_test_holders(scheduler.fleet(), 5e4);
  request_on(scheduler.open("", *this, now), 7, 600'000, 4096);
  ASSERT_THAT(sent, testing::Not(IsEmpty()));
  for (const SentTask& task : sent) EXPECT_EQ(task.task.priority, Priority::background);
  run_for(100ms, none_answers);
  request(1, 5000);
  EXPECT_THAT(kinds_for(1), IsEmpty());
}

TEST_F(Endings, AHeavySketchThatCanWaitIsRefinedOnlyOnceItIsWhole) {
  add_test_holders(scheduler.fleet(), 5e4);
  request(1, 600'000);
  run_for(500ms, none_answers);
  EXPECT_TRUE(std::ranges::all_of(sent, is_sketch));
  run_for(10s, all_draw);
  ASSERT_THAT(kinds_for(1), ElementsAre(Received::preview, Received::final));
  EXPECT_THAT(delivered[1].manifest.levels, testing::Contains(0));
}

TEST_F(Endings, ASketchThatHasProvedTooCostlyIsRefusedWithoutWorkWhenItIsAskedForAgain) {
  Ranking ranking = ranked_view->ranking();
  for (RankedBlock& block : ranking) block.effort.fill(5e5);
  ranked_view = std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, ranking);
  request(1, 1000);
  const SentTask task = sent.at(0);
  const StripeMask half = task.task.stripes & 0x5555'5555'5555'5555;
  scheduler.take(task.holder, {task.frame, task.task.id, ResultKind::progress, half, "", 10 * task.task.effort}, now);
  run_for(2s, none_answers);
  sent.clear();
  request(2, 1000);
  for (const int seq : {1, 2}) EXPECT_THAT(kinds_for(seq), ElementsAre(Received::refusal));
  EXPECT_THAT(sent, IsEmpty());
}

TEST_F(Endings, ASketchThatProvesTooLargeForItsLinkIsRefusedWhileThatIsAllowed) {
  client_bytes_per_s = 625e3;
  png_bytes = 2'000'000;
  request_on(stream, std::nullopt, 2000, 1000);
  run_for(150ms, all_draw);
  ASSERT_THAT(kinds_for(std::nullopt), ElementsAre(Received::refusal));
  EXPECT_GT(delivered[0].retry_limit_ms, 1000 * png_bytes / client_bytes_per_s);
}

TEST_F(Endings, AFinalPictureThatCannotFollowItsPreviewGivesWayToIt) {
  client_bytes_per_s = 625e3;
  png_bytes = 800'000;
  request_on(stream, 1, 5500, 1000);
  run_for(100ms, only_draw(is_sketch));
  ASSERT_THAT(kinds_for(1), ElementsAre(Received::preview));
  png_bytes = 3'000'000;
  run_for(6s, all_draw);
  ASSERT_THAT(kinds_for(1), ElementsAre(Received::preview, Received::final));
  EXPECT_LT(drained, kTestStart + 5700ms);
}

TEST_F(Endings, ASketchWhoseTimeRunsOutWhileARefusalIsAllowedIsRefused) {
  request_on(stream, std::nullopt, 100, 32);
  run_for(20ms, none_answers);
  ASSERT_THAT(delivered, IsEmpty());
  send_time = 180ms;
  answer(sent.at(0));
  run_for(300ms, none_answers);
  EXPECT_THAT(kinds_for(std::nullopt), ElementsAre(Received::refusal));
}

TEST_F(Endings, AHugeFrameThatIsQuicklyComposedDrawsUntilItsTimeIsUp) {
  scheduler.fleet().link.set_peak(1e9);
  for (const bool has_sketch : {false, true}) {
    const Time asked = now;
    request_on(stream, std::nullopt, 2000, 4096);
    run_to_end(only_draw([&](const SentTask& task) { return has_sketch && is_sketch(task); }));
    EXPECT_GT(delivered.back().at - asked, 1900ms);
    EXPECT_LT(delivered.back().at - asked, 2200ms);
  }
}

TEST_F(Endings, ASketchThatNeedsHalfOfItsTimeOnAnIdleFleetIsDrawn) {
  add_test_holders(scheduler.fleet(), 1.65e5);
  request(std::nullopt);
  for (const HolderModel& holder : scheduler.fleet().holders())
    ASSERT_LT(holder.processor.wait_s(Priority::urgent, now), 1);
  run_for(1s, none_answers);
  run_for(1200ms, all_draw);
  const Received::Kind ending = delivered.at(0).kind;
  EXPECT_EQ(ending, Received::final);
}

TEST_F(Endings, AStalledGroupLeavesNoHolesInAFrameOfAFewRoundTrips) {
  constexpr Duration kRoundTrip = 150ms;
  FleetModel& fleet = scheduler.fleet();
  for (HolderId id = 0; id < kTestHolders; ++id) {
    fleet.set_group(id, std::to_string(id % 3));
    fleet.holders()[id].round_trip = kRoundTrip;
  }
  request(std::nullopt, 300);
  std::map<size_t, Time> first_seen;
  const Manifest& manifest = run_to_end([&](const SentTask& task) -> std::optional<ResultKind> {
    if (task.holder % 3 != 0) fleet.note_load(task.holder, {}, now);
    const bool is_back = now >= first_seen.try_emplace(task.index, now).first->second + kRoundTrip;
    return is_back && task.holder % 3 != 0 ? all_draw(task) : std::nullopt;
  });
  const auto holes = std::ranges::count(manifest.levels, kMissing);
  ASSERT_LT(holes, std::ssize(manifest.levels));
  EXPECT_EQ(holes, 0);
}

TEST_F(Endings, ASketchThatIsALittleLateUsesItsMargins) {
  request(std::nullopt, 500);
  run_for(540ms, none_answers);
  const auto holes = std::ranges::count(run_to_end(all_draw).levels, kMissing);
  EXPECT_EQ(holes, 0);
}

TEST_F(Endings, AClientFarAwayIsRefusedToo) {
  send_time = 250ms;
  request(1, 100);
  EXPECT_THAT(kinds_for(1), ElementsAre(Received::refusal));
}

TEST_F(Endings, AViewThatIsNotRankedInTimeIsRefusedWhileThatIsAllowed) {
  ranks = false;
  request(1, 100);
  run_for(200ms, all_draw);
  EXPECT_THAT(kinds_for(1), ElementsAre(Received::refusal));
}

TEST_F(Endings, ARefusalLeavesSoonerForARequestThatWasLongOnItsWay) {
  ask_time = 80ms;
  send_time = 120ms;
  ranks = false;
  request(1, 100);
  run_for(200ms, all_draw);
  ASSERT_THAT(kinds_for(1), ElementsAre(Received::refusal));
  EXPECT_LE(delivered[0].at + ask_time, kTestStart + 150ms);
}

TEST_F(Endings, ADragIsRefusedOnceTheFleetCannotKeepUp) {
  request(1, 1000);
  add_test_holders(scheduler.fleet(), 1e3);
  for (int seq = 2; seq <= 8; ++seq) {
    run_for(100ms, none_answers);
    request(seq, 1000);
  }
  EXPECT_THAT(kinds_for(8), ElementsAre(Received::refusal));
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
  run_for(400ms, only_draw(is_sketch));
  const std::vector<SentTask> old_work = open_tasks();
  ASSERT_FALSE(old_work.empty());
  request(2);
  for (const SentTask& task : old_work) {
    EXPECT_TRUE(sent[task.index].cancelled);
    answer(task);  // It crossed the cancel on its way.
  }
  EXPECT_EQ(run_to_end(all_draw).seq, 2);
  EXPECT_THAT(kinds_for(1), ElementsAre(Received::preview, Received::superseded));
}

TEST_F(Endings, AnOutdatedViewThatHasShownNothingStillGivesItsFirstPicture) {
  request(1);
  run_for(20ms, none_answers);
  request(2);
  for (const SentTask& task : open_tasks()) EXPECT_TRUE(task.frame != sent[0].frame || is_sketch(task));
  EXPECT_EQ(run_to_end(all_draw).seq, 2);
  EXPECT_THAT(kinds_for(1), ElementsAre(Received::preview, Received::superseded));
}

TEST_F(Endings, AnOlderViewsPictureIsNeverShownAfterANewerOnes) {
  request(1);
  const FrameId older = sent.at(0).frame;
  run_for(400ms, none_answers);
  request(2);
  run_for(400ms, only_draw([&](const SentTask& task) { return task.frame != older && is_sketch(task); }));
  ASSERT_THAT(kinds_for(2), ElementsAre(Received::preview));
  run_to_end(all_draw);
  EXPECT_THAT(kinds_for(1), ElementsAre(Received::superseded));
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
  const auto is_needless = [&](const SentTask& task) { return task.frame != sent[0].frame && !is_sketch(task); };
  const auto is_of_last_view = [&](const SentTask& task) { return task.frame == sent.back().frame; };
  EXPECT_THAT(run_to_end(all_draw).levels, Each(0));
  for (const SentTask& task : sent) EXPECT_TRUE(is_of_last_view(task) || !is_needless(task));

  const Received* shown = nullptr;
  for (const Received& delivery : delivered) {
    if (delivery.kind == Received::superseded) continue;
    EXPECT_LT(delivery.at - (shown ? shown->at : kTestStart), 700ms);
    EXPECT_TRUE(!shown || shown->seq <= delivery.seq);
    shown = &delivery;
  }
  for (int seq = 1; seq <= kViews; ++seq) {
    const std::vector<Received::Kind> kinds = kinds_for(seq);
    ASSERT_EQ(std::ranges::count(kinds, Received::preview) + 1, kinds.size()) << seq;
    EXPECT_NE(kinds.back(), Received::preview) << seq;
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
