// An event names only work that its holder got, of voxels that it had.
#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

using TrueEvents = ScriptedScheduler;

void colour_by_a_field_apart(ReadyTimestep& timestep) {
  ReadyTimestep colours = timestep;
  auto apart = std::make_shared<std::vector<Replicas>>(*timestep.replicas);
  for (Replicas& homes : *apart) {
    for (HolderId& home : homes) home = (home + kCopies) % kTestHolders;
  }
  colours.replicas = apart;
  timestep.colours = std::make_shared<const ReadyTimestep>(colours);
}

TEST_F(TrueEvents, NoTimeoutNamesAnOrderThatHasNoReceipt) {
  request(std::nullopt);
  run_for(50ms, only_draw([](const SentTask& task) { return task.finest() == kCoarsest; }));
  const SentTask stuck = open_tasks().at(0);
  const BlockId block = corner_of(timestep.facts->geometry, stuck.task);
  scheduler.fleet().holders()[stuck.holder].unconfirmed_from = kTestStart;
  const Manifest& manifest = run_to_end(only_draw(
      [&](const SentTask& task) { return task.holder != stuck.holder && level_in(task, block) != stuck.finest(); }));
  EXPECT_THAT(manifest.levels, testing::Not(testing::Contains(kMissing)));
  EXPECT_THAT(manifest.events, testing::Not(testing::IsEmpty()));
  for (const Event& event : manifest.events) EXPECT_NE(event.holder, scheduler.fleet().name(stuck.holder));
}

TEST_F(TrueEvents, AWholeFrameNamesOnlyOrdersThatWereConfirmed) {
  for (HolderModel& holder : scheduler.fleet().holders()) holder.unconfirmed_from = kTestStart;
  request(std::nullopt);
  const BlockId block = ranked_view->ranking().front().id;
  const Manifest& manifest = run_to_end(only_draw([&](const SentTask& task) { return level_in(task, block) != 0; }));
  EXPECT_THAT(manifest.levels, testing::Not(testing::Contains(kMissing)));
  EXPECT_THAT(manifest.events, testing::IsEmpty());
}

TEST_F(TrueEvents, HolesAreFailuresOfSilentHoldersAndNoTimeoutsOfOrdersOnTheirWay) {
  for (HolderModel& holder : scheduler.fleet().holders()) holder.unconfirmed_from = holder.last_heard = kTestStart;
  request(std::nullopt);
  run_for(500ms, none_answers);
  for (HolderModel& holder : scheduler.fleet().holders()) holder.is_silent = true;
  const Manifest& manifest = run_to_end(none_answers);
  EXPECT_THAT(manifest.events, testing::Not(testing::IsEmpty()));
  EXPECT_THAT(manifest.events, testing::Each(testing::Field(&Event::kind, EventKind::failure)));
}

TEST_F(TrueEvents, AFrameThatIsTooShortToTellWhyItHasNoReceiptsIsRefusedInTime) {
  for (HolderModel& holder : scheduler.fleet().holders()) holder.unconfirmed_from = holder.last_heard = kTestStart;
  request(std::nullopt, 300);
  run_for(200ms, none_answers);
  EXPECT_THAT(kinds_for(std::nullopt), testing::ElementsAre(Received::refusal));
}

TEST_F(TrueEvents, ItIsRefusedForDistantHoldersOnlyIfTheirReceiptsCouldHaveCome) {
  int seq = 0;
  for (const Duration trip : {60ms, 80ms, 90ms, 140ms}) {
    for (HolderModel& holder : scheduler.fleet().holders()) {
      holder.unconfirmed_from = holder.last_heard = now;
      holder.round_trip = trip;
    }
    request(++seq, 350);
    run_for(170ms, none_answers);
    EXPECT_EQ(kinds_for(seq) == std::vector{Received::refusal}, trip < 140ms) << trip / 1ms;
    run_for(5s, all_draw);
  }
}

// The stage holds each timeout against the time that the delivery really takes.
TEST_F(TrueEvents, NoTimeoutIsEarlyOnALinkThatIsWiderThanMeasured) {
  png_bytes = 200'000;
  link_is_wider_by = 100;
  const BlockId block = ranked_view->ranking().front().id;
  const Script one_block_is_late = only_draw([&](const SentTask& task) { return level_in(task, block) != 0; });
  for (const double measured : {625e3, 4e6}) {
    client_bytes_per_s = measured;
    request(std::nullopt);
    EXPECT_THAT(run_to_end(one_block_is_late).levels, testing::Not(testing::Contains(kMissing)));
    request(std::nullopt);
    run_for(2200ms, none_answers);
    EXPECT_EQ(scheduler.frame_count(), 0);
  }
}

TEST_F(TrueEvents, ASlowLinkKeepsThePassWhoseLateWorkWasHandedBackOnce) {
  png_bytes = 200'000;
  client_bytes_per_s = 625e3;
  const BlockId block = ranked_view->ranking().front().id;
  bool is_first = true;
  request(std::nullopt);
  const Manifest& manifest = run_to_end([&](const SentTask& task) -> std::optional<ResultKind> {
    if (level_in(task, block) != 0) return ResultKind::drawn;
    return std::exchange(is_first, false) ? std::optional(ResultKind::declined) : std::nullopt;
  });
  EXPECT_THAT(manifest.levels, testing::Contains(0));
  EXPECT_THAT(manifest.events, testing::Not(testing::IsEmpty()));
}

TEST_F(TrueEvents, AFailedLoanIsNoTimeoutOfItsBorrower) {
  timestep = test_timestep(256);
  const RankedBlock block{.score = 1,
                          .error = {0, 1e3, 2e3, 3e3},
                          .effort = {3e7, 1e6, 1e5, 1e4},
                          .pixels = 500,
                          .seen = 0.001,
                          .end_stripe = 40};
  ranked_view = std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, Ranking{block});
  for (HolderId id = 0; id < kTestHolders; ++id) scheduler.fleet().loans.add_lender(id);
  request(std::nullopt);
  const Manifest& manifest = run_to_end([](const SentTask& task) -> std::optional<ResultKind> {
    if (task.finest() > 0) return ResultKind::drawn;
    return task.task.lenders.empty() || task.holder % 2 ? std::nullopt : std::optional(ResultKind::declined);
  });
  ASSERT_TRUE(std::ranges::any_of(sent, &SentTask::declined));
  EXPECT_THAT(manifest.events, testing::Not(testing::IsEmpty()));
  for (const Event& event : manifest.events)
    EXPECT_TRUE(is_home(std::stoi(event.holder.substr(1)), event.blocks.front())) << event.holder;
}

TEST_F(TrueEvents, AHolderThatCannotReachTheLendersOfItsColoursHasFailedAndAnotherIsAsked) {
  colour_by_a_field_apart(timestep);
  const BlockId block = ranked_view->ranking().front().id;
  const Replicas homes = (*timestep.replicas)[block];
  const auto cut_off_below = [&](HolderId end) -> Script {
    return [&, end](const SentTask& task) {
      return is_home(task.holder, block) && task.holder < end ? ResultKind::unreadable : ResultKind::drawn;
    };
  };
  request(std::nullopt);
  EXPECT_THAT(run_to_end(cut_off_below(homes.back())).levels, testing::Each(0));
  timestep.is_from_memory = [] { return true; };  // It is no sign of a move either.
  request(std::nullopt);
  const Manifest& manifest = run_to_end(cut_off_below(kTestHolders));
  EXPECT_EQ(manifest.levels.front(), kMissing);
  EXPECT_THAT(manifest.events, testing::Each(testing::Field(&Event::kind, EventKind::failure)));
}

// One block takes its holders 1.8 s, which fits the frame's own time, but not what the large frame leaves of it.
TEST_F(TrueEvents, WorkThatFitsIsNoTimeoutForBeingHandedBackBesideALargeFrame) {
  scheduler.fleet().link.set_peak(20e6);
  png_bytes = 200'000;
  Ranking ranking = made_up_ranking(timestep.facts->geometry, 64, 1);
  ranking.front().effort[0] = 2e6;
  ranked_view = std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, ranking);
  const auto is_heavy = [&](const SentTask& task) { return level_in(task, ranking.front().id) == 0; };
  request_on(stream, 1, 2000, 320);
  run_for(50ms, only_draw([&](const SentTask& task) { return !is_heavy(task); }));
  const std::vector<SentTask> heavy = open_tasks();
  request_on(scheduler.open("", *this, now), 2, 2000, 3000);
  run_for(10ms, none_answers);
  double effort = 0;
  for (const SentTask& task : heavy) effort += task.task.effort + kEffortPerTask;
  for (const HolderId home : (*timestep.replicas)[ranking.front().id]) {
    scheduler.fleet().holders()[home].speed = effort / kCopies / 1.8;
    scheduler.fleet().holders()[home].processor = {};
  }
  for (const SentTask& task : heavy) answer(task, ResultKind::declined);
  run_to_end(only_draw([&](const SentTask& task) { return task.frame == heavy.at(0).frame && !is_heavy(task); }));
  const auto small = std::ranges::find(delivered, Received::final, &Received::kind);
  ASSERT_EQ(small->seq, 1);
  for (const Event& event : small->manifest.events) EXPECT_GT(event.ended_ms, 1900);
}

class SpareCopies : public ScriptedScheduler {
 protected:
  // Its holders on record are down. Another is known to have it from `answered` on.
  void leave_only_a_spare(ReadyTimestep& field) {
    for (const HolderId home : (*field.replicas)[block]) kill(home);
    while (std::ranges::count((*field.replicas)[block], spare) > 0) ++spare;
    field.seek_spares = [this](BlockId) { return now < answered; };
    field.spares_of = [this](BlockId) { return std::vector<HolderId>(now < answered ? 0 : 1, spare); };
  }

  const BlockId block = ranked_view->ranking().front().id;
  HolderId spare = 0;
  Time answered = kTestStart + 100ms;
};

TEST_F(SpareCopies, TheFirstPictureWaitsForThem) {
  leave_only_a_spare(timestep);
  request(1);
  EXPECT_THAT(run_to_end(all_draw).levels, testing::Each(0));
  EXPECT_THAT(delivered[0].manifest.levels, testing::Not(testing::Contains(kMissing)));
}

TEST_F(SpareCopies, ASearchThatStallsCostsOnlyAPartOfTheLimit) {
  answered = Time::max();
  leave_only_a_spare(timestep);
  request(1);
  EXPECT_EQ(run_to_end(all_draw).levels.front(), kMissing);
  EXPECT_LT(delivered[0].at, kTestStart + 800ms);
  EXPECT_THAT(delivered.back().manifest.events, testing::Each(testing::Field(&Event::kind, EventKind::failure)));
}

TEST_F(SpareCopies, ColoursAreBorrowedFromThem) {
  ReadyTimestep colours = timestep;
  auto apart = std::make_shared<std::vector<Replicas>>(*timestep.replicas);
  (*apart)[block] = *std::ranges::find_if(*timestep.replicas, [&](const Replicas& homes) {
    return std::ranges::none_of(homes, [&](HolderId home) { return is_home(home, block); });
  });
  colours.replicas = apart;
  leave_only_a_spare(colours);
  timestep.spares_of = colours.spares_of;  // For the blocks that lay on the same holders.
  timestep.colours = std::make_shared<const ReadyTimestep>(colours);
  request(std::nullopt);
  const Manifest& manifest = run_to_end([&](const SentTask& task) {
    const bool has_them = task.holder == spare || std::ranges::count(task.task.lenders, spare, &Lender::id) > 0;
    return level_in(task, block) == kMissing || has_them ? ResultKind::drawn : ResultKind::absent;
  });
  EXPECT_EQ(manifest.levels.front(), 0);
}

TEST_F(TrueEvents, WithoutTheCatalogWorkThatComesBackForLackOfTimeIsNoSignOfMovedColours) {
  colour_by_a_field_apart(timestep);
  timestep.is_from_memory = [] { return true; };
  const BlockId block = ranked_view->ranking().front().id;
  request(std::nullopt);
  const Manifest& manifest = run_to_end([&](const SentTask& task) {
    return level_in(task, block) == 0 && !task.task.lenders.empty() ? ResultKind::declined : ResultKind::drawn;
  });
  ASSERT_TRUE(std::ranges::any_of(sent, &SentTask::declined));
  EXPECT_THAT(manifest.levels, testing::Contains(0));
  EXPECT_THAT(manifest.events, testing::Contains(testing::Field(&Event::kind, EventKind::timeout)));
}

}  // namespace
}  // namespace dlvr
