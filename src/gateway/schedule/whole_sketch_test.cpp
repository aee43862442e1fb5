// A frame's first whole picture comes before all else, and has holders in reserve.
#include <map>

#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::Not;

using WholeSketch = ScriptedScheduler;

TEST_F(WholeSketch, AShortFrameOrdersNoDetailUntilItHasAPicture) {
  request(std::nullopt, 500);
  run_for(400ms, none_answers);
  ASSERT_FALSE(sent.empty());
  for (const SentTask& task : sent) EXPECT_EQ(task.finest(), kCoarsest);
}

TEST_F(WholeSketch, APostsSketchHasAHeadStartToo) {
  request(std::nullopt);
  run_for(200ms, none_answers);
  for (const SentTask& task : sent) EXPECT_EQ(task.finest(), kCoarsest);
  run_for(100ms, none_answers);
  EXPECT_TRUE(std::ranges::any_of(sent, [](const SentTask& task) { return task.finest() < kCoarsest; }));
}

TEST_F(WholeSketch, AFrameWithNoTimeForAHiccupBeginsWithTheFewestRays) {
  Ranking ranking = made_up_ranking(timestep.facts->geometry, 64, 1);
  for (RankedBlock& block : ranking) block.pitch = 8, block.thinness = 1, block.is_on_edge = true;
  ranked_view =
      std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, ranking, 0, 0, Size{320, 320});
  ASSERT_LT(ranked_view->sketch_grid(), ranked_view->sparsest_grid());
  request(std::nullopt, 300);
  EXPECT_EQ(sent.at(0).rays, (Size{80, 80}));
}

TEST_F(WholeSketch, ALaterPassesBackupsNeverRankWithSketches) {
  request(1);
  run_for(Scheduler::kTick, all_draw);
  const auto first_finer = std::ranges::find_if(sent, [](const SentTask& task) { return task.finest() < kCoarsest; });
  const size_t of_sketch = first_finer - sent.begin();
  run_to_end(none_answers);
  std::set<Priority> priorities;
  for (const SentTask& task : std::span(sent).subspan(of_sketch)) priorities.insert(task.task.priority);
  EXPECT_THAT(priorities, Contains(Priority::pressing));
  EXPECT_THAT(priorities, Not(Contains(Priority::urgent)));
}

TEST_F(WholeSketch, AllOfASmallSketchIsRepeatedWhileItsThirdHoldersHaveTime) {
  request(std::nullopt, 1000);
  std::set<std::pair<HolderId, Index3>> stuck;
  for (const SentTask& task : sent) {
    if (task.finest() == kCoarsest) stuck.emplace(task.holder, task.task.scenes[0].places.low);
  }
  std::map<size_t, Time> first_seen;
  const Manifest& manifest = run_to_end(only_draw([&](const SentTask& task) {
    return task.finest() == kCoarsest && !stuck.contains({task.holder, task.task.scenes[0].places.low}) &&
           now >= first_seen.try_emplace(task.index, now).first->second + 500ms;
  }));
  EXPECT_THAT(manifest.levels, Not(Contains(kMissing)));
}

TEST_F(WholeSketch, ASketchThatWaitsBehindDetailPassesItWhileThereIsTime) {
  add_test_holders(scheduler.fleet(), 3e5);
  request(std::nullopt, 8000);
  ASSERT_EQ(sent.at(0).task.priority, Priority::background);
  std::map<size_t, Time> first_seen;
  const Script script = only_draw([&](const SentTask& task) {
    return task.task.priority == Priority::urgent &&
           now >= first_seen.try_emplace(task.index, now).first->second + 1500ms;
  });
  run_for(6s, script);
  EXPECT_THAT(run_to_end(script).levels, Not(Contains(kMissing)));
}

TEST_F(WholeSketch, ASketchThatIsLateInEveryGroupIsNotRepeatedInOneAlone) {
  add_test_holders(scheduler.fleet(), 1e5);
  for (HolderId id = 0; id < kTestHolders; ++id) {
    scheduler.fleet().set_group(id, std::to_string(id));
    scheduler.fleet().add_region(timestep.facts->region(kCoarsest, 0), id);
  }
  Ranking ranking = made_up_ranking(timestep.facts->geometry, 64, 1);
  for (RankedBlock& block : ranking) block.effort.back() = 1e4;
  ranked_view = std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, ranking);
  request(std::nullopt, 12'000);
  run_for(9s, none_answers);
  std::set<HolderId> hurried;
  for (const SentTask& task : sent) {
    if (task.task.priority == Priority::urgent) hurried.insert(task.holder);
  }
  EXPECT_GT(hurried.size(), kTestHolders / 2);
}

TEST_F(WholeSketch, AFrameWhoseLimitPassesWithNoSketchIsRefusedWhileThatIsAllowed) {
  request(std::nullopt, 100);
  run_for(300ms, none_answers);
  ASSERT_THAT(kinds_for(std::nullopt), ElementsAre(Received::refusal));
  EXPECT_GT(delivered[0].at, kTestStart + 100ms);
  EXPECT_LE(delivered[0].at, kTestStart + 200ms);
}

TEST_F(WholeSketch, OneThatIsALittleLateTakesSomeOfTheMarginForTheWayOut) {
  request(std::nullopt, 500);
  run_for(500ms, none_answers);
  for (HolderModel& holder : scheduler.fleet().holders()) holder.last_heard = now;
  run_for(105ms, none_answers);
  EXPECT_THAT(run_to_end(all_draw).levels, Not(Contains(kMissing)));
  EXPECT_LT(delivered.back().at, kTestStart + 650ms);
}

TEST_F(WholeSketch, OneWithEveryRayThatHasTakenOverHalfOfItsLimitIsRefusedOnlyIfItIsBehind) {
  FrameRequest asked{.limit_ms = 200, .view = {.width = 320, .height = 320, .camera = kTestCamera}};
  asked.every_ray = true;
  scheduler.request(stream, asked, timestep, 1, now, now);
  run_for(200ms, none_answers);
  EXPECT_THAT(kinds_for(1), ElementsAre(Received::refusal));
  run_for(1s, none_answers);
  const BlockId late = ranked_view->ranking().back().id;
  scheduler.request(stream, asked, timestep, 2, now, now);
  run_for(200ms, only_draw([&](const SentTask& task) { return level_in(task, late) == kMissing; }));
  EXPECT_THAT(run_to_end(all_draw).levels, Not(Contains(kMissing)));
}

TEST(FirstForecasts, OfSurfacesAreCautiousWhateverVolumesHaveTaken) {
  RateBook book;
  for (int task = 0; task < 100; ++task) book.observe(1, 0, kCoarsest, {0.5e6, 1e6, 1e5, 1e5});
  const Style surfaces = Style{1} << kStyleKindShift;
  book.meet(surfaces);
  EXPECT_GT((*book.of(surfaces))[0][kCoarsest].effort.factor(), 1);
}

// One long gap in a short turn makes a holder report a tiny speed, until it has probed again.
TEST_F(WholeSketch, ALongFrameOutwaitsHoldersThatLostTheirCoresForAMoment) {
  const auto report = [&](double speed) {
    for (HolderId id = 0; id < kCopies; ++id)
      scheduler.fleet().note_load(id, {.speed = speed, .usual_speed = 1e7}, now);
  };
  request(1, 7450);
  run_for(50ms, none_answers);
  report(1e4);
  run_for(400ms, [](const SentTask& task) { return task.holder < kCopies ? ResultKind::declined : ResultKind::drawn; });
  for (const Received& one : delivered) ASSERT_NE(one.kind, Received::refusal) << one.retry_limit_ms;
  report(1e7);
  run_for(5s, all_draw);
  EXPECT_THAT(run_to_end(all_draw).levels, testing::Each(0));
}

}  // namespace
}  // namespace dlvr
