// Breaches that docs/known-issues.md lists. Each promise here is expected to fail, so a fix shows as a failed test.
#include <gtest/gtest-spi.h>

#include <map>

#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

using KnownIssues = ScriptedScheduler;

TEST_F(KnownIssues, AHopelessSketchThatHasMissedItsRefusalIsRefusedLate) {
  ask_time = 200ms;
  add_test_holders(scheduler.fleet(), 1e3);
  request(std::nullopt);
  run_for(2200ms, [](const SentTask&) { return ResultKind::declined; });
  const Time refused_at = delivered.at(0).at + ask_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(refused_at, kTestStart + 200ms), "refused_at");
}

TEST_F(KnownIssues, AFrameThatEndsBeforeDistantHoldersSilenceTellsIsRefusedLate) {
  for (HolderModel& holder : scheduler.fleet().holders()) {
    holder.unconfirmed_from = holder.last_heard = now;
    holder.round_trip = 200ms;
  }
  request(std::nullopt, 300);
  run_for(500ms, none_answers);
  const Time refused_at = delivered.at(0).at;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(refused_at, kTestStart + 200ms), "refused_at");
}

// Admission counts the lag that has been seen, and not what the frames that it has admitted will add.
TEST_F(KnownIssues, AnOverloadedGatewayComposesTooLate) {
  request(std::nullopt);
  next_compose_time = 400ms;
  run_to_end(none_answers);
  const Time sent_at = delivered.back().at;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(sent_at, kTestStart + 2200ms), "sent_at");
}

TEST_F(KnownIssues, AnUnseenLooksSketchThatProvesTooLargeIsRefusedLate) {
  client_bytes_per_s = 625e3;
  png_bytes = 2'000'000;
  request_on(stream, std::nullopt, 2000, 1000);
  run_for(200ms, none_answers);
  run_for(2s, all_draw);
  ASSERT_THAT(kinds_for(std::nullopt), testing::ElementsAre(Received::refusal));
  const Time refused_at = delivered[0].at;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(refused_at, kTestStart + 200ms), "refused_at");
}

TEST_F(KnownIssues, ALinkThatNarrowsAfterAdmissionMakesARefusalLate) {
  client_bytes_per_s = 12.5e6;
  png_bytes = 800'000;
  request_on(stream, std::nullopt, 1000, 1000);
  run_for(200ms, none_answers);
  client_bytes_per_s = 625e3;
  run_for(1s, all_draw);
  ASSERT_THAT(kinds_for(std::nullopt), testing::ElementsAre(Received::refusal));
  const Time refused_at = delivered[0].at;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(refused_at, kTestStart + 200ms), "refused_at");
}

TEST_F(KnownIssues, AnUnseenLooksSketchThatCompressesWellButComesSlowlyIsRefusedNeedlessly) {
  client_bytes_per_s = 625e3;
  png_bytes = 10'000;
  request_on(stream, std::nullopt, 1000, 1000);
  run_for(200ms, none_answers);
  run_for(1s, all_draw);
  const Received::Kind ending = delivered.at(0).kind;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ending, Received::final), "ending");
}

TEST_F(KnownIssues, ASketchThatSlowsDownAfterAdmissionLeavesHolesWithNoFault) {
  request(std::nullopt);
  run_for(200ms, none_answers);
  const auto holes =
      std::ranges::count(run_to_end([](const SentTask&) { return ResultKind::declined; }).levels, kMissing);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(holes, 0), "holes");
}

TEST_F(KnownIssues, AnOutdatedViewWhoseSketchIsLateComesBlack) {
  request(1, 500);
  run_for(400ms, none_answers);
  request(2, 500);
  run_for(300ms, none_answers);
  ASSERT_EQ(delivered.at(0).seq, 1);
  const auto holes = std::ranges::count(delivered[0].manifest.levels, kMissing);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(holes, 0), "holes");
}

TEST_F(KnownIssues, HoldersThatAreAlwaysSlowerThanTheyReportGetEverySketchAdmitted) {
  int64_t holes = 0;
  for (int frame = 0; frame < 5; ++frame) {
    add_test_holders(scheduler.fleet(), 2e5);
    request(std::nullopt);
    run_for(2200ms, none_answers);
    for (HolderId id = 0; id < kTestHolders; ++id) scheduler.fleet().note_load(id, {}, now);
    holes = std::ranges::count(delivered.back().manifest.levels, kMissing);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(holes, 0), "holes");
}

// All of an export's detail is ordered at once, and its answers queue on the way in, where no sketch can pass them.
TEST_F(KnownIssues, AnExportThatFillsTheGatewaysLinkGetsAShortFrameRefused) {
  constexpr double kBytesPerSecond = 1.25e6;
  LinkModel& link = scheduler.fleet().link;
  link.set_peak(kBytesPerSecond);
  Ranking ranking = ranked_view->ranking();
  for (RankedBlock& block : ranking) block.pixels = 50'000;
  const auto small_view = std::exchange(
      ranked_view,
      std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, ranking, 0, 0, Size{320, 320}));
  const FrameRequest wish{
      .limit_ms = 600'000, .view = {.width = 320, .height = 320, .camera = kTestCamera}, .full_detail = true};
  scheduler.request(scheduler.open("", *this, now), wish, timestep, 1, now, now);

  // Holders answer at once, and the link carries their answers in turn.
  Time free_at = now;
  std::vector<std::pair<Time, Time>> ways;  // By task: from when to when.
  const auto carry_for = [&](Duration duration) {
    for (const Time end = now + duration; now < end; run_for(Scheduler::kTick, none_answers)) {
      for (const SentTask& task : std::span(sent).subspan(ways.size()))
        ways.emplace_back(now, free_at = std::max(free_at, now) + from_seconds(task.task.bytes / kBytesPerSecond));
      if (now < free_at) link.note_bytes(kBytesPerSecond * to_seconds(Scheduler::kTick), now);
      for (const SentTask& task : open_tasks()) {
        if (now < ways[task.index].second) continue;
        link.note_queue(task.holder, now - ways[task.index].first, now);
        answer(task);
      }
    }
  };
  while (std::ranges::count(sent, true, [](const SentTask& task) { return task.answered && task.finest() == 0; }) < 2)
    carry_for(50ms);
  ranked_view = small_view;
  request(2, 200);
  carry_for(400ms);
  ASSERT_FALSE(kinds_for(2).empty());
  const Received::Kind ending = kinds_for(2).back();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ending, Received::final), "ending");
}

}  // namespace
}  // namespace dlvr
