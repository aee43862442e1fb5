// What holders' faults do to a frame. The stage checks every picture against its manifest and the order rule.
#include <set>

#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Each;
using testing::Field;
using testing::IsEmpty;
using testing::Ne;

class HolderFaults : public ScriptedScheduler {
 protected:
  static std::vector<Event> events_of(const Manifest& manifest, BlockId block) {
    std::vector<Event> events;
    std::ranges::copy_if(manifest.events, std::back_inserter(events),
                         [&](const Event& event) { return std::ranges::count(event.blocks, block) > 0; });
    return events;
  }

  void expect_really_sent(const Event& event, BlockId block) const {
    const auto is_that_work = [&](const SentTask& task) {
      return "h" + std::to_string(task.holder) == event.holder && level_in(task, block) == event.level;
    };
    EXPECT_TRUE(std::ranges::any_of(sent, is_that_work));
    EXPECT_TRUE(event.sent_ms && event.sent_ms <= event.ended_ms);
  }

  // Holders 0 to 2 have cost their blocks detail, and nobody else's.
  void expect_excused_fallbacks(const Manifest& manifest) const {
    for (Rank rank = 0; rank < manifest.ids.size(); ++rank) {
      const BlockId block = manifest.ids[rank];
      const std::vector<Event> events = events_of(manifest, block);
      EXPECT_NE(manifest.levels[rank], kMissing);
      EXPECT_EQ(manifest.levels[rank] > 0, is_home(0, block));
      EXPECT_EQ(!events.empty(), is_home(0, block));
      EXPECT_THAT(events, Each(AllOf(Field(&Event::kind, EventKind::timeout), Field(&Event::level, 0))));
      for (const Event& event : events) expect_really_sent(event, block);
    }
  }
};

// A task of the sketch, and the twin that another holder got when the first fell silent.
class Hedges : public HolderFaults {
 protected:
  void SetUp() override {
    request(1);
    first = sent.at(0);
    set_standing(scheduler.fleet(), first.holder, Standing::doubtful);
    run_for(20ms, none_answers);
    const auto found = std::ranges::find_if(sent, [&](const SentTask& task) {
      return task.holder != first.holder && task.task.levels == first.task.levels &&
             task.task.stripes == first.task.stripes;
    });
    ASSERT_NE(found, sent.end());
    twin = *found;
  }

  void expect_whole_sketch() {
    run_for(100ms, only_draw([](const SentTask& task) { return task.finest() == kCoarsest; }));
    EXPECT_THAT(delivered.at(0).manifest.levels, Each(kCoarsest));
  }

  SentTask first, twin;
};

TEST_F(Hedges, TheFirstAnswerCancelsTheOtherWhichIsIgnoredIfItComes) {
  answer(twin);
  EXPECT_TRUE(sent[first.index].cancelled);
  answer(first);
  expect_whole_sketch();
}

TEST_F(Hedges, StripesThatBothHaveSentAreBlendedOnce) {
  const StripeMask some = first.task.stripes & 0x5555'5555'5555'5555;
  scheduler.take(twin.holder, {twin.frame, twin.task.id, ResultKind::progress, some, std::to_string(twin.index)}, now);
  answer(first);
  EXPECT_TRUE(sent[twin.index].cancelled);
  expect_whole_sketch();
}

TEST_F(HolderFaults, ALongFrameFindsBlocksThatRepairHasMovedMeanwhile) {
  auto moved = std::make_shared<std::vector<Replicas>>(*timestep.replicas);
  std::ranges::replace(*moved, Replicas{0, 1, 2}, Replicas{3, 4, 8});
  timestep.newest_replicas = [moved] { return moved; };
  const FrameRequest request{
      .limit_ms = 60'000, .view = {.width = 320, .height = 320, .camera = kTestCamera}, .full_detail = true};
  scheduler.request(stream, request, timestep, std::nullopt, now, now);
  run_for(6s, only_draw([](const SentTask& task) { return task.finest() == kCoarsest || task.holder > 2; }));
  run_for(5s, [](const SentTask& task) { return task.holder > 2 ? ResultKind::drawn : ResultKind::absent; });
  ASSERT_EQ(delivered.size(), 1);
  EXPECT_THAT(delivered[0].manifest.levels, Each(0));
  EXPECT_THAT(delivered[0].manifest.events, IsEmpty());
}

TEST_F(HolderFaults, RepeatedAndMisaddressedResultsAreIgnored) {
  request(1);
  run_for(20ms, none_answers);
  for (const SentTask& task : open_tasks()) {
    const TaskResult forged{task.frame, task.task.id, ResultKind::drawn, task.task.stripes, "0"};
    scheduler.take((task.holder + 1) % kTestHolders, forged, now);
    scheduler.take(task.holder, {task.frame, 1'000'000, ResultKind::drawn, task.task.stripes, "0"}, now);
    answer(task);
    answer(task);
  }
  EXPECT_THAT(run_to_end(all_draw).levels, Each(0));
}

TEST_F(HolderFaults, TheWorkOfTwoDeadHoldersMovesToTheThird) {
  request(1);
  run_for(20ms, none_answers);
  kill(0);
  kill(1);
  const Manifest& manifest = run_to_end(only_draw([](const SentTask& task) { return task.holder > 1; }));
  EXPECT_THAT(manifest.levels, Each(0));
  EXPECT_THAT(manifest.events, IsEmpty());
}

class ThreeDeadHolders : public HolderFaults, public testing::WithParamInterface<bool> {};

TEST_P(ThreeDeadHolders, LoseOnlyTheirOwnBlocksAndAreEachBlamed) {
  const bool die_before = GetParam();
  if (!die_before) request(1);
  for (const HolderId holder : {0, 1, 2}) kill(holder);
  if (die_before) request(1);
  const Manifest& manifest = run_to_end(only_draw([](const SentTask& task) { return task.holder > 2; }));
  for (Rank rank = 0; rank < manifest.ids.size(); ++rank) {
    const bool is_lost = is_home(0, manifest.ids[rank]);
    EXPECT_EQ(manifest.levels[rank], is_lost ? kMissing : 0);
    std::set<std::string> blamed;
    for (const Event& event : events_of(manifest, manifest.ids[rank])) {
      EXPECT_EQ(event.kind, EventKind::failure);
      if (die_before) {
        EXPECT_EQ(event.sent_ms, std::nullopt);
      }
      blamed.insert(event.holder);
    }
    EXPECT_EQ(blamed, (is_lost ? std::set<std::string>{"h0", "h1", "h2"} : std::set<std::string>{}));
  }
}

TEST_F(HolderFaults, LostBlocksAreNotGoneThroughOneByOne) {
  for (HolderId holder = 0; holder < kTestHolders; ++holder) kill(holder);
  request(std::nullopt);
  const Manifest& manifest = run_to_end(none_answers);
  EXPECT_EQ(manifest.events.size(), kTestHolders);
  for (const BlockId block : manifest.ids) {
    std::multiset<std::string> blamed, homes;
    for (const Event& event : events_of(manifest, block)) blamed.insert(event.holder);
    for (const HolderId home : (*timestep.replicas)[block]) homes.insert("h" + std::to_string(home));
    EXPECT_EQ(blamed, homes);
  }
}

INSTANTIATE_TEST_SUITE_P(BeforeOrDuring, ThreeDeadHolders, testing::Bool());

TEST_F(HolderFaults, ACoarseFrameSaysWhatLimitedIt) {
  request(1);
  EXPECT_FALSE(run_to_end(all_draw).limited_by);
  add_test_holders(scheduler.fleet(), 7e5);
  request(2);
  const LimitedBy slow = run_to_end(all_draw).limited_by.value_or(LimitedBy());
  EXPECT_EQ(slow.cause, "limit");
  for (const HolderId holder : {0, 1, 2}) kill(holder);
  request(3, 2100);
  EXPECT_EQ(run_to_end(all_draw).limited_by.value_or(LimitedBy()).cause, "failed_holders");
}

TEST_F(HolderFaults, ACoarseFrameBlamesHoldersThatAreOnlySilentSoFar) {
  add_test_holders(scheduler.fleet(), 7e5);
  set_standing(scheduler.fleet(), 0, Standing::doubtful);
  scheduler.fleet().holders()[1].is_silent = true;
  request(1);
  EXPECT_EQ(run_to_end(all_draw).limited_by.value_or(LimitedBy()).cause, "failed_holders");
}

TEST_F(HolderFaults, ACoarseFrameBlamesHoldersThatHaveMissedAHeartbeatSinceTheirOrders) {
  add_test_holders(scheduler.fleet(), 7e5);
  auto& holders = scheduler.fleet().holders();
  for (const HolderId id : {0, 1}) holders[id].last_heard = holders[id].unconfirmed_from = now - 400ms;
  holders[2].last_heard = now;
  request(1);
  EXPECT_EQ(run_to_end(all_draw).limited_by.value_or(LimitedBy()).cause, "failed_holders");
}

TEST_F(HolderFaults, AFullDetailFrameKeepsTryingUntilItsTimeIsUp) {
  const FrameRequest wish{
      .limit_ms = 60'000, .view = {.width = 320, .height = 320, .camera = kTestCamera}, .full_detail = true};
  scheduler.request(stream, wish, timestep, 1, now, now);
  run_for(52s, [](const SentTask& task) { return task.finest() == 0 ? ResultKind::declined : ResultKind::drawn; });
  run_for(6s, all_draw);
  EXPECT_THAT(run_to_end(all_draw).levels, Each(0));
}

TEST_F(HolderFaults, AFullDetailFrameGetsTheBlocksOfHoldersThatReturnWhileItIsDrawn) {
  const FrameRequest wish{
      .limit_ms = 600'000, .view = {.width = 320, .height = 320, .camera = kTestCamera}, .full_detail = true};
  for (const bool come_back : {false, true}) {
    for (HolderId id = 0; id < kCopies; ++id) kill(id);
    scheduler.request(stream, wish, timestep, std::nullopt, now, now);
    run_for(1s, only_draw([](const SentTask& task) { return task.finest() > 0; }));
    for (HolderId id = 0; come_back && id < kCopies; ++id) set_standing(scheduler.fleet(), id, Standing::well);
    const Manifest& manifest = run_to_end(all_draw);
    EXPECT_EQ(std::ranges::count(manifest.levels, 0) == 64, come_back);
    EXPECT_EQ(manifest.events.empty(), come_back);
  }
}

TEST_F(HolderFaults, AFrameThatHadOnlyItsSketchIsRefinedOnceTheLoadHasPassed) {
  for (HolderId id = 0; id < kTestHolders; ++id)
    scheduler.fleet().note_load(id, {.speed = 1e7, .backlog_s = {0, 9, 9, 9}}, now);
  request(1);
  run_for(500ms, all_draw);
  EXPECT_THAT(sent, Each(testing::Property(&SentTask::finest, kCoarsest)));
  for (HolderId id = 0; id < kTestHolders; ++id) scheduler.fleet().note_load(id, {.speed = 1e7}, now);
  EXPECT_EQ(run_to_end(all_draw).levels.front(), 0);
}

TEST_F(HolderFaults, AStalledBlockThatCannotBeSeenCostsNoOtherBlockItsDetail) {
  Ranking ranking = ranked_view->ranking();
  std::ranges::stable_partition(ranking, [&](const RankedBlock& block) { return !is_home(0, block.id); });
  for (RankedBlock& block : ranking) {
    if (is_home(0, block.id)) block.missing_error = 1e-6F, block.error = {};
  }
  ranked_view = std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, ranking);
  request(1);
  run_for(20ms, only_draw([](const SentTask& task) { return task.finest() == kCoarsest; }));
  const Manifest& manifest = run_to_end(only_draw([](const SentTask& task) { return task.holder > 2; }));
  for (Rank rank = 0; rank < manifest.ids.size(); ++rank)
    EXPECT_EQ(manifest.levels[rank] == 0, !is_home(0, manifest.ids[rank]));
}

TEST_F(HolderFaults, AnIdleFleetWithNoFaultGivesItsSketchRatherThanHolesThatCannotBeSeen) {
  Ranking ranking = ranked_view->ranking();
  std::ranges::stable_partition(ranking, [&](const RankedBlock& block) { return !is_home(0, block.id); });
  for (RankedBlock& block : ranking) {
    if (is_home(0, block.id)) block.missing_error = 1e-6F, block.error = {};
  }
  ranked_view = std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, ranking);
  // The sketch is one region, so the finer pass's pieces inherit nothing from it.
  add_test_holders(scheduler.fleet(), 1e9);
  for (const HolderId holder : {6, 7, 8}) scheduler.fleet().add_region(timestep.facts->region(kCoarsest, 0), holder);
  request(1);
  run_for(20ms, only_draw([](const SentTask& task) { return task.finest() == kCoarsest; }));
  const auto declines = [](const SentTask& task) { return task.holder <= 2 || task.finest() > 0; };
  const Manifest& manifest =
      run_to_end([&](const SentTask& task) { return declines(task) ? ResultKind::declined : ResultKind::drawn; });
  EXPECT_THAT(manifest.levels, Each(kCoarsest));
}

TEST_F(HolderFaults, APieceThatIsStillOutAtTheEndGetsLevel3FromARegion) {
  scheduler.fleet().add_region(timestep.facts->region(kCoarsest, 0), 8);
  request(1);
  const auto others_draw = only_draw([](const SentTask& task) { return task.holder > 2; });
  const Manifest& manifest = run_to_end(others_draw);
  for (Rank rank = 0; rank < manifest.ids.size(); ++rank)
    EXPECT_EQ(manifest.levels[rank], is_home(0, manifest.ids[rank]) ? kCoarsest : 0);
}

TEST_F(HolderFaults, AFewStalledPiecesGetLevel3InTimeThoughThatIsSlowToo) {
  for (const HolderId holder : {7, 8}) scheduler.fleet().add_region(timestep.facts->region(kCoarsest, 0), holder);
  for (HolderModel& holder : scheduler.fleet().holders()) holder.processor.book(Priority::normal, 0.05, now);
  request(1);
  std::map<size_t, Time> first_seen;
  const Manifest& manifest = run_to_end(only_draw([&](const SentTask& task) {
    return task.holder > 2 && now >= first_seen.try_emplace(task.index, now).first->second + 500ms;
  }));
  for (Rank rank = 0; rank < manifest.ids.size(); ++rank)
    EXPECT_EQ(manifest.levels[rank], is_home(0, manifest.ids[rank]) ? kCoarsest : 0);
}

TEST_F(HolderFaults, ARegionStandsInForThreeDeadHolders) {
  scheduler.fleet().add_region(timestep.facts->region(2, 0), 8);
  for (const HolderId holder : {0, 1, 2}) kill(holder);
  request(1);
  const Manifest& manifest = run_to_end(all_draw);
  for (Rank rank = 0; rank < manifest.ids.size(); ++rank) {
    EXPECT_EQ(manifest.levels[rank], is_home(0, manifest.ids[rank]) ? 2 : 0);
  }
}

TEST_F(HolderFaults, TwoStalledHoldersMakeNoHolesThoughTheyAloneHaveARegion) {
  for (const HolderId holder : {0, 3}) scheduler.fleet().add_region(timestep.facts->region(3, 0), holder);
  request(1);
  run_to_end(only_draw([](const SentTask& task) { return task.holder != 0 && task.holder != 3; }));
  EXPECT_THAT(kinds_for(1), testing::ElementsAre(Received::preview, Received::final));
  for (const Received& received : delivered) EXPECT_THAT(received.manifest.levels, Each(Ne(kMissing)));
}

TEST_F(HolderFaults, AShortFrameIsWholeThoughTheNearestGroupStalls) {
  FleetModel& fleet = scheduler.fleet();
  const auto is_near = [](HolderId holder) { return holder % 3 == 0; };
  for (HolderId id = 0; id < kTestHolders; ++id) {
    fleet.set_group(id, std::to_string(id % 3));
    fleet.add_region(timestep.facts->region(kCoarsest, 0), id);
    fleet.holders()[id].round_trip = is_near(id) ? 0ms : 80ms;
  }
  request(std::nullopt, 500);
  std::map<size_t, Time> first_seen;
  const Manifest& manifest = run_to_end([&](const SentTask& task) -> std::optional<ResultKind> {
    if (is_near(task.holder) || now < first_seen.try_emplace(task.index, now).first->second + 120ms) {
      fleet.note_load(1, {}, now);
      fleet.note_load(2, {}, now);
      return std::nullopt;
    }
    return ResultKind::drawn;
  });
  EXPECT_THAT(manifest.levels, Each(Ne(kMissing)));
}

TEST_F(HolderFaults, AGatewayThatHasItselfStalledTakesNoGroupForSilent) {
  FleetModel& fleet = scheduler.fleet();
  for (HolderId id = 0; id < kTestHolders; ++id) {
    fleet.set_group(id, std::to_string(id % 3));
    fleet.holders()[id].round_trip = 40ms;
  }
  request(std::nullopt);
  const size_t tasks = sent.size();
  fleet.note_read(now);
  fleet.note_load(0, {}, now += 150ms);
  run_for(20ms, none_answers);
  EXPECT_EQ(sent.size(), tasks);
}

TEST_F(HolderFaults, AWholeSketchIsShownRatherThanAFinerPassThatStalledHoldersHaveLeftHolesIn) {
  Ranking ranking = ranked_view->ranking();
  std::ranges::stable_partition(ranking, [&](const RankedBlock& block) { return !is_home(0, block.id); });
  for (RankedBlock& block : ranking) {
    if (is_home(0, block.id)) block.missing_error = 1e-6F;
  }
  ranked_view = std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, ranking);
  // The sketch is one region, so the finer pass's pieces inherit nothing from it.
  add_test_holders(scheduler.fleet(), 1e9);
  for (const HolderId holder : {6, 7, 8}) scheduler.fleet().add_region(timestep.facts->region(kCoarsest, 0), holder);
  request(1);
  run_for(20ms, only_draw([](const SentTask& task) { return task.finest() == kCoarsest; }));
  const auto draws = [](const SentTask& task) { return task.holder > 2 && task.finest() == 0; };
  EXPECT_THAT(run_to_end(only_draw(draws)).levels, Each(kCoarsest));
}

TEST_F(HolderFaults, AHolderThatHasLostARegionStillDrawsItsOwnBlocks) {
  for (HolderId holder = 0; holder < kTestHolders; ++holder)
    scheduler.fleet().add_region(timestep.facts->region(3, 0), holder);
  request(1);
  run_to_end([](const SentTask& task) { return task.task.region ? ResultKind::absent : ResultKind::drawn; });
  for (const Received& received : delivered) {
    EXPECT_THAT(received.manifest.levels, Each(Ne(kMissing)));
    EXPECT_THAT(received.manifest.events, testing::IsEmpty());
  }
}

TEST_F(HolderFaults, DeclinedWorkFallsBackWithTrueEventsAfterALimitedNumberOfTries) {
  request(1);
  const auto is_declined = [](const SentTask& task) { return task.holder <= 2 && task.finest() == 0; };
  expect_excused_fallbacks(
      run_to_end([&](const SentTask& task) { return is_declined(task) ? ResultKind::declined : ResultKind::drawn; }));
  EXPECT_LT(std::ranges::count_if(sent, is_declined), 100);
}

TEST_F(HolderFaults, WorkThatNeverComesFallsBackWithTrueEvents) {
  request(1);
  expect_excused_fallbacks(
      run_to_end(only_draw([](const SentTask& task) { return task.holder > 2 || task.finest() > 0; })));
}

TEST_F(HolderFaults, HoldersThatDeclineEverythingAreNotAskedForEver) {
  request(1);
  EXPECT_THAT(run_to_end([](const SentTask&) { return ResultKind::declined; }).levels, Each(kMissing));
  EXPECT_LT(sent.size(), 2000);
}

TEST_F(HolderFaults, NotEvenALastTryIsSentWithoutHope) {
  add_test_holders(scheduler.fleet(), 1e6);
  request(1);
  run_for(200ms, none_answers);
  run_to_end([](const SentTask&) { return ResultKind::declined; });
  for (const SentTask& task : sent) EXPECT_LT(task.task.effort / 1e6, 2 * to_seconds(task.task.time_left));
}

TEST_F(HolderFaults, NoSoundBlockIsBlamedOnAHolderThatLacksAnother) {
  for (HolderModel& holder : scheduler.fleet().holders()) holder.round_trip = 40ms;
  request(std::nullopt, 500);
  run_for(sent.at(0).task.time_left - FrameTimes::kOvertime + 15ms, none_answers);
  for (const SentTask& task : open_tasks()) {
    if (sent[task.index].is_open()) answer(task, ResultKind::absent);
  }
  EXPECT_THAT(run_to_end(none_answers).events, Each(Field(&Event::kind, EventKind::timeout)));
}

TEST_F(HolderFaults, CopiesThatProveAbsentAtTheLastMomentAreBlamedAloneAndNotAskedForAgain) {
  for (HolderModel& holder : scheduler.fleet().holders()) holder.round_trip = 40ms;
  request(std::nullopt, 500);
  run_for(sent.at(0).task.time_left - FrameTimes::kOvertime + 15ms, none_answers);
  const auto is_lost = [&](BlockId block) { return block == 0 || is_home(3, block); };
  for (const SentTask& task : open_tasks()) {
    if (!sent[task.index].is_open()) continue;
    sent[task.index].answered = true;
    TaskResult result{task.frame, task.task.id, ResultKind::absent};
    for (BlockId block = 0; block < timestep.replicas->size(); ++block) {
      if (is_lost(block) && level_in(task, block) != kMissing) result.lacking.push_back(block);
    }
    scheduler.take(task.holder, result, now);
  }
  const Manifest& manifest = run_to_end(none_answers);
  for (const SentTask& task : sent) EXPECT_GT(task.task.time_left, 0s);
  for (const BlockId block : manifest.ids) {
    const EventKind kind = is_lost(block) ? EventKind::failure : EventKind::timeout;
    EXPECT_THAT(events_of(manifest, block), testing::Contains(Field(&Event::kind, kind))) << block;
    EXPECT_TRUE(is_lost(block) ||
                std::ranges::count(events_of(manifest, block), EventKind::failure, &Event::kind) == 0);
  }
}

TEST_F(HolderFaults, ATinyFirstTryIsNotDueAtOnce) {
  add_test_holders(scheduler.fleet(), 1e11);
  for (HolderModel& holder : scheduler.fleet().holders()) holder.round_trip = 100ms;
  request(std::nullopt, 100);
  run_for(Scheduler::kTick, all_draw);
  ASSERT_TRUE(std::ranges::any_of(sent, [](const SentTask& task) { return task.finest() == 0; }));
  for (const SentTask& task : sent) EXPECT_GE(task.task.time_left, 5ms);
}

TEST_F(HolderFaults, AFrameThatHadNoHopeShowsNoHolesThoughItsSecondTriesHadSome) {
  ask_time = 200ms;  // So a refusal would be late.
  add_test_holders(scheduler.fleet(), 1e3);
  request(std::nullopt);
  run_for(100ms, [](const SentTask&) { return ResultKind::declined; });
  add_test_holders(scheduler.fleet());
  run_for(2050ms, none_answers);
  EXPECT_THAT(kinds_for(std::nullopt), testing::ElementsAre(Received::refusal));
}

TEST_F(HolderFaults, ATryThatHadNoHopeIsNoEvent) {
  request(std::nullopt);
  run_for(200ms, only_draw([](const SentTask& task) { return task.finest() == kCoarsest || task.holder > 2; }));
  add_test_holders(scheduler.fleet(), 1e3);
  const size_t hopeful = sent.size();
  const Manifest& manifest = run_to_end(
      [&](const SentTask& task) { return task.index < hopeful ? std::optional(ResultKind::absent) : std::nullopt; });
  ASSERT_GT(sent.size(), hopeful);
  EXPECT_THAT(manifest.events, IsEmpty());
  EXPECT_THAT(manifest.levels, Each(kCoarsest));
}

TEST_F(HolderFaults, AFrameWhoseTransferFunctionCannotReachItsHoldersInTimeIsRefused) {
  ranked_view =
      std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, ranked_view->ranking(), 7, 200'000);
  scheduler.fleet().link.limit_to(1e6);
  request_on(stream, std::nullopt, 500, 32);
  ASSERT_THAT(kinds_for(std::nullopt), testing::ElementsAre(Received::refusal));
  EXPECT_THAT(sent, IsEmpty()) << "the refusal would wait behind them";

  request_on(stream, std::nullopt, delivered[0].retry_limit_ms, 32);
  run_for(delivered[0].retry_limit_ms * 1ms, all_draw);
  request_on(stream, std::nullopt, 500, 32);
  EXPECT_THAT(run_to_end(all_draw).levels, Each(Ne(kMissing))) << "they have it now";
}

TEST_F(HolderFaults, ASpellOfDecliningLeavesNoHolesIfItEndsInTime) {
  request(std::nullopt);
  run_for(1s, [](const SentTask&) { return ResultKind::declined; });
  EXPECT_THAT(run_to_end(all_draw).levels, Each(Ne(kMissing)));
}

TEST_F(HolderFaults, BlocksAreFoundOneByOneWhenEachHolderLacksAnother) {
  const std::array<BlockId, kCopies> lacked{0, 1, 4};  // Of one cube, by holders 0 to 2.
  request(1);
  const Manifest& manifest = run_to_end([&](const SentTask& task) {
    const bool lacks_one = task.holder < kCopies && level_in(task, lacked[task.holder]) != kMissing;
    return lacks_one ? ResultKind::absent : ResultKind::drawn;
  });
  EXPECT_THAT(manifest.levels, Each(0));
  EXPECT_THAT(delivered[0].manifest.levels, Each(Ne(kMissing)));
}

}  // namespace
}  // namespace dlvr
