// Work for a view that nobody wants ends at every stage, and costs the next view nothing.
#include "gateway/schedule/frame_handle.h"
#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;

class UnwantedViews : public ScriptedScheduler {
 protected:
  // Of the frame that was asked for as this number, counting from 1.
  std::stop_token ending_of(int number) { return FrameHandle::of(scheduler, stream + number).value().ending(); }

  // Even its sketch is good, so a frame that meets others buys no more.
  void make_detail_dear() {
    Ranking ranking = made_up_ranking(timestep.facts->geometry, 64, 1);
    for (RankedBlock& block : ranking) block.error = {0, 1e-2F, 2e-2F, 1}, block.effort = {8e5F, 2e5F, 5e4F, 1e4F};
    ranked_view = std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, std::move(ranking));
  }

  void draw_only_sketches(Duration duration) {
    run_for(duration, only_draw([](const SentTask& task) { return task.finest() == kCoarsest; }));
  }

  // As they do until a cancel has reached them, and again at their next heartbeat.
  void report_backlog(double seconds) {
    for (HolderId id = 0; id < kTestHolders; ++id)
      scheduler.fleet().note_load(id, {.speed = 1e7, .backlog_s = {0, 0, seconds, seconds, seconds}}, now);
  }

  const Manifest& final_frame_after_a_drag(StreamId on) {
    for (int seq = 2; seq <= 13; ++seq) {
      request_on(on, seq, 5000, 320);
      draw_only_sketches(60ms);
      report_backlog(0);
    }
    run_for(3s, all_draw);
    return run_to_end(all_draw);
  }
};

TEST_F(UnwantedViews, ClosingAStreamStopsItsRankings) {
  ranks = false;
  request(1);
  const std::stop_token ending = ending_of(1);
  EXPECT_FALSE(ending.stop_requested());
  scheduler.close(stream);
  EXPECT_TRUE(ending.stop_requested());
}

TEST_F(UnwantedViews, OfADragsViewsOnlyTheFirstAndTheLastAwaitTheirRankings) {
  ranks = false;
  std::vector<std::stop_token> endings;
  for (int seq = 1; seq <= 6; ++seq) {
    request(seq);
    endings.push_back(ending_of(seq));
    run_for(150ms, all_draw);
  }
  for (int seq = 1; seq <= 6; ++seq) EXPECT_EQ(endings[seq - 1].stop_requested(), seq > 1 && seq < 6) << seq;
  scheduler.ranked(stream + 1, ranked_view, now);
  run_for(50ms, all_draw);
  scheduler.ranked(stream + 6, ranked_view, now);
  EXPECT_THAT(run_to_end(all_draw).levels, Each(0));
  EXPECT_THAT(kinds_for(1), testing::Contains(Received::preview));
}

TEST_F(UnwantedViews, AFrameWhoseRankingNeverComesEndsByItsDeadline) {
  ranks = false;
  request(std::nullopt);
  const std::stop_token ending = ending_of(1);
  run_for(2200ms, all_draw);
  ASSERT_THAT(kinds_for(std::nullopt), ElementsAre(Received::refusal));
  EXPECT_LT(delivered[0].at, kTestStart + 2200ms);
  EXPECT_GT(delivered[0].retry_limit_ms, 2000);
  EXPECT_TRUE(ending.stop_requested());
}

TEST_F(UnwantedViews, ADragThatCancelsItsOwnFrameEndsInFullDetail) {
  make_detail_dear();
  request(1, 5000);
  draw_only_sketches(400ms);
  report_backlog(0.5);
  EXPECT_THAT(final_frame_after_a_drag(stream).levels, Each(0));
}

TEST_F(UnwantedViews, TheWorkOfAClosedStreamIsNoLoadEither) {
  make_detail_dear();
  request(1, 5000);
  draw_only_sketches(400ms);
  report_backlog(0.5);
  scheduler.close(stream);
  EXPECT_THAT(final_frame_after_a_drag(scheduler.open("", *this, now)).levels, Each(0));
}

TEST_F(UnwantedViews, AnotherUsersFrameIsStillLoad) {
  request(1, 5000);
  run_for(400ms, none_answers);
  ASSERT_FALSE(scheduler.fleet().prices.is_contended());
  report_backlog(0);
  request_on(scheduler.open("", *this, now), 1, 5000, 320);
  run_for(3s, none_answers);
  ASSERT_FALSE(scheduler.fleet().prices.is_contended());
  report_backlog(0.5);
  request(2, 5000);
  EXPECT_TRUE(scheduler.fleet().prices.is_contended());
}

}  // namespace
}  // namespace dlvr
