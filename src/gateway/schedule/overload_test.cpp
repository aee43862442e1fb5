#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

class Overload : public ScriptedScheduler {
 protected:
  void others_ask(int users, int limit_ms = 2000) {
    for (int user = 0; user < users; ++user) request_on(scheduler.open("", *this, now), std::nullopt, limit_ms, 320);
  }

  // No task is answered, and then every holder reports that it has no backlog.
  void run_behind(Duration duration) {
    run_for(duration, none_answers);
    for (HolderId id = 0; id < kTestHolders; ++id) scheduler.fleet().note_load(id, {}, now);
    run_for(100ms, none_answers);
  }

  // The loop gets a turn only this often.
  void lag(Duration gap, int turns) {
    for (int turn = 0; turn < turns; ++turn) scheduler.tick(now += gap);
  }
};

TEST_F(Overload, SketchesThatAreOverdueOnHoldersThatSeemIdleGetTheNextFrameRefused) {
  others_ask(3);
  run_behind(900ms);
  const size_t tasks = sent.size();
  request(1, 600);
  ASSERT_THAT(kinds_for(1), ElementsAre(Received::refusal));
  EXPECT_EQ(sent.size(), tasks);

  request(2, delivered.back().retry_limit_ms);
  run_for(200ms, none_answers);
  EXPECT_THAT(kinds_for(2), IsEmpty());
}

TEST_F(Overload, AHeavySketchHasTheHoldersToItselfUntilItIsDrawn) {
  add_test_holders(scheduler.fleet(), 6e5);
  request(std::nullopt);
  const auto is_finer = [](const SentTask& task) { return task.finest() < kCoarsest; };
  run_for(100ms, none_answers);
  EXPECT_TRUE(std::ranges::none_of(sent, is_finer));
  run_for(50ms, all_draw);
  EXPECT_TRUE(std::ranges::any_of(sent, is_finer));
}

TEST_F(Overload, FinerWorkThatIsOverdueGetsNobodyRefused) {
  scheduler.fleet().sample({.tasks = 1000, .seconds = 2000}, {}, now);
  request(1);
  run_to_end(all_draw);
  EXPECT_THAT(kinds_for(1), testing::Contains(Received::final));
}

TEST_F(Overload, TheRefusalsEndWithTheOverdueSketches) {
  others_ask(3);
  run_behind(900ms);
  run_for(500ms, all_draw);
  request(1, 600);
  EXPECT_LT(run_to_end(all_draw).levels.front(), kCoarsest);
}

TEST_F(Overload, TwoOverdueSketchesGetNobodyRefused) {
  others_ask(2);
  run_behind(900ms);
  request(1);
  run_to_end(all_draw);
  EXPECT_THAT(kinds_for(1), testing::Contains(Received::final));
}

TEST_F(Overload, SketchesThatWaitForSilentHoldersGetNobodyRefused) {
  others_ask(3);
  run_for(900ms, none_answers);
  request(1);
  run_to_end(all_draw);
  EXPECT_THAT(kinds_for(1), testing::Contains(Received::final));
}

TEST_F(Overload, FramesDrawOnlyTheirSketchesWhileOthersAreOverdue) {
  others_ask(3);
  run_behind(400ms);
  const size_t tasks = sent.size();
  request(1);
  ASSERT_GT(sent.size(), tasks);
  for (const SentTask& task : std::span(sent).subspan(tasks)) EXPECT_EQ(task.finest(), kCoarsest);
}

TEST_F(Overload, AFrameOnACrowdedFleetHasASketchForTheLoadThatMayFollow) {
  scheduler.fleet().tuning = {};
  for (HolderModel& holder : scheduler.fleet().holders()) holder.processor.book(Priority::normal, 0.3, now);
  request(1);
  run_for(20ms, only_draw([](const SentTask& task) { return task.task.priority == Priority::urgent; }));
  EXPECT_THAT(run_to_end(none_answers).levels, Each(testing::Ne(kMissing)));
}

TEST_F(Overload, AWholeSketchIsShownRatherThanAFinerPassThatTheCrowdHasLeftHolesIn) {
  Ranking ranking = ranked_view->ranking();
  for (RankedBlock& block : ranking) {
    if (is_home(0, block.id)) block.missing_error = 1e-6F;
  }
  ranked_view = std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, ranking);
  // The sketch is one region, so the finer pass's pieces inherit nothing from it.
  add_test_holders(scheduler.fleet(), 1e9);
  for (const HolderId holder : {6, 7, 8}) scheduler.fleet().add_region(timestep.facts->region(kCoarsest, 0), holder);
  for (const auto last_try : {std::optional(ResultKind::declined), std::optional<ResultKind>()}) {
    for (HolderModel& holder : scheduler.fleet().holders()) holder.processor.book(Priority::normal, 0.05, now);
    request(std::nullopt);
    run_for(20ms, only_draw([](const SentTask& task) { return task.finest() == kCoarsest; }));
    const Manifest& manifest = run_to_end(
        [&](const SentTask& task) { return task.holder <= 2 || task.finest() > 0 ? last_try : ResultKind::drawn; });
    EXPECT_THAT(manifest.levels, Each(testing::Ne(kMissing)));
  }
}

TEST_F(Overload, APassThatIsWidelyHandedBackGivesWayToASmallerOne) {
  request(1);
  run_for(20ms, only_draw([](const SentTask& task) { return task.finest() == kCoarsest; }));
  const size_t too_much = sent.size();
  const Manifest& manifest = run_to_end(
      [&](const SentTask& task) { return task.index < too_much ? ResultKind::declined : ResultKind::drawn; });
  const auto is_coarser = [](const SentTask& task) { return std::ranges::max(*task.task.levels) > 0; };
  EXPECT_TRUE(std::ranges::any_of(std::span(sent).subspan(too_much), is_coarser));
  EXPECT_LT(manifest.levels.back(), kCoarsest);
  EXPECT_THAT(manifest.events, IsEmpty());
}

TEST_F(Overload, APassThatTheDisksBoundIsMendedAndNotGivenUp) {
  add_test_holders(scheduler.fleet(), 1e9);
  for (HolderModel& holder : scheduler.fleet().holders()) holder.reads.cold[0] = {1e-7, 0, 1};
  request(1);
  run_for(20ms, only_draw([](const SentTask& task) { return task.finest() == kCoarsest; }));
  const size_t planned = sent.size();
  run_for(300ms, [&](const SentTask& task) {
    return task.index < planned ? std::optional(ResultKind::declined) : std::nullopt;
  });
  ASSERT_GT(sent.size(), planned);
  EXPECT_LT(sent[planned].task.id - sent[planned - 1].task.id, sent.size()) << "it is of another pass";
}

TEST_F(Overload, AFinerPassIsRecoveredFromAStalledHolderThatAlsoOwesTheSketch) {
  add_test_holders(scheduler.fleet(), 1e9);
  for (const HolderId holder : {0, 3, 6}) scheduler.fleet().add_region(timestep.facts->region(kCoarsest, 0), holder);
  request(1);
  const Manifest& manifest = run_to_end(only_draw([](const SentTask& task) { return task.holder % 3 != 0; }));
  EXPECT_THAT(manifest.levels, Each(0));
}

// As holders do that have memory for only one block.
TEST_F(Overload, ATaskThatIsTooLargeForItsHoldersIsSplit) {
  const FrameRequest request{
      .limit_ms = 2000, .view = {.width = 320, .height = 320, .camera = kTestCamera}, .full_detail = true};
  scheduler.request(stream, request, timestep, std::nullopt, now, now);
  const Manifest& manifest = run_to_end([](const SentTask& task) {
    return std::ranges::count(*task.task.levels, 0) > 1 ? ResultKind::declined : ResultKind::drawn;
  });
  EXPECT_THAT(manifest.levels, Each(0));
}

TEST_F(Overload, APassThatIsWidelyHandedBackNearTheEndSendsNoRetries) {
  request(1);
  run_for(1300ms, only_draw([](const SentTask& task) {
            return task.finest() == kCoarsest && task.task.priority == Priority::urgent;
          }));
  for (const SentTask& task : open_tasks()) answer(task, ResultKind::declined);
  const size_t before = sent.size();
  run_for(50ms, none_answers);
  for (const SentTask& task : std::span(sent).subspan(before)) EXPECT_NE(pass_of(task.task.id), 1);
}

// Its first tries are lost with the holders' connections, so the pass does not count as handed back.
TEST_F(Overload, APassWhoseLastResortsAreHandedBackIsGivenUp) {
  request(1);
  run_for(20ms, only_draw([](const SentTask& task) { return task.finest() == kCoarsest; }));
  const auto first_tries = std::ssize(open_tasks());
  for (HolderId id = 0; id < kTestHolders; ++id) scheduler.lose(id, now);
  run_to_end([](const SentTask&) { return ResultKind::declined; });
  const auto is_last_resort = [](const SentTask& task) {
    return pass_of(task.task.id) == 1 && task.finest() == kCoarsest;
  };
  EXPECT_THAT(std::ranges::count_if(sent, is_last_resort),
              testing::AllOf(testing::Gt(0), testing::Le(2 * first_tries)));
}

TEST_F(Overload, OnePieceThatIsHandedBackAgainAndAgainDoesNotEndItsPass) {
  request(1);
  run_for(20ms, only_draw([](const SentTask& task) { return task.finest() == kCoarsest; }));
  const BlockId heavy = ranked_view->ranking().front().id;
  const auto is_heavy = [&](const SentTask& task) { return level_in(task, heavy) != kMissing; };
  run_for(1700ms, [&](const SentTask& task) { return is_heavy(task) ? ResultKind::declined : ResultKind::drawn; });
  ASSERT_GT(
      std::ranges::count_if(sent, [&](const SentTask& task) { return task.declined && task.finest() == kCoarsest; }),
      8);
  EXPECT_EQ(pass_of(sent.back().task.id), 1);
  EXPECT_THAT(run_to_end(all_draw).levels, testing::Contains(0));
}

}  // namespace
}  // namespace dlvr
