#include "gateway/sharing/shared_frames.h"

#include "common/protocol/frame_json.h"
#include "gateway/schedule/test_stage.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

struct Client : FrameSink {
  Client(Scheduler& scheduler, const Time& now) : now(now), stream(scheduler.open("", *this, now)) {}

  void frame(std::optional<int64_t> seq, bool final, std::string png) override {
    const Manifest manifest = manifest_of(png);
    EXPECT_EQ(manifest.seq, seq);
    EXPECT_EQ(manifest.final, final);
    Violations violations;
    check_order_rule(manifest, violations);
    for (const Violation& violation : violations) ADD_FAILURE() << violation.detail;
    got.push_back({final ? Received::final : Received::preview, seq, now + time_to_send(png.size()), manifest});
  }
  void refused(std::optional<int64_t> seq, int) override { got.push_back({Received::refusal, seq, now}); }
  void superseded(int64_t seq) override { got.push_back({Received::superseded, seq, now}); }
  Duration time_to_send(size_t bytes) const override { return from_seconds(bytes / bytes_per_s); }
  Duration time_to_drain() const override { return {}; }

  const Manifest& last() const {
    EXPECT_EQ(got.at(got.size() - 1).kind, Received::final);
    EXPECT_LE(got.back().at, asked + (got.back().manifest.request.limit_ms + kGraceMs) * 1ms);
    return got.back().manifest;
  }

  const Time& now;
  const StreamId stream;
  double bytes_per_s = 1e9;
  Time asked;
  std::vector<Received> got;
};

class Sharers : public ScriptedScheduler {
 protected:
  static constexpr size_t kRecentBytes = 1 << 20;

  static std::optional<ResultKind> only_sketches(const SentTask& task) {
    return task.finest() == kCoarsest ? all_draw(task) : std::nullopt;
  }

  Sharers() { png_bytes_per_ray = 1; }

  Client& connect() { return clients_.emplace_back(scheduler, now); }
  Client& ask(std::optional<int64_t> seq = 1) { return ask(connect(), seq); }
  Client& ask(Client& client, std::optional<int64_t> seq) {
    scheduler.request(client.stream, wanted, timestep, seq, client.asked = now, now);
    answer_calls();
    return client;
  }
  void hang_up(Client& client) { scheduler.close(client.stream); }
  void run(Duration duration, const Script& script) {
    for (const Time end = now + duration; now < end;) {
      for (HolderId id = 0; id < kTestHolders; ++id) scheduler.fleet().holders()[id].last_heard = now;
      run_for(Scheduler::kTick, script);
      sharing.tick(now);
      answer_calls();
    }
  }
  void expect_full_detail(const Client& client) {
    EXPECT_THAT(client.last().levels, Each(0));
    EXPECT_FALSE(client.last().fewer_rays);
  }
  size_t frames_drawn() const {
    std::set<FrameId> frames;
    for (const SentTask& task : sent) frames.insert(task.frame);
    return frames.size();
  }

  FrameRequest wanted{.dataset = "nova",
                      .limit_ms = 2000,
                      .view = {.width = 320, .height = 320, .camera = kTestCamera, .transfer = {.points = {{}}}}};

 private:
  void answer_calls() {
    for (settle(); !calls_.empty(); calls_.pop_front(), settle()) calls_.front()();
  }
  void rank(FrameId frame, const View&, const ReadyTimestep&) override {
    calls_.emplace_back([this, frame, key = sharing_key(FrameHandle::of(scheduler, frame)->request())] {
      sharing.ranked(frame, key, ranked_view, now);
    });
  }
  void compose(FrameId frame, Picture picture) override {
    sharing.note_composing(frame, picture);
    const auto parts = std::make_shared<PngParts>();
    parts->manifest = DeflatedText(json_after_start(picture.manifest));
    // Empty chunks, of twelve bytes each.
    parts->bands = {
        {std::string(static_cast<size_t>(png_bytes_per_ray * picture.manifest.rays().area()) / 12 * 12, 0)}};
    const Png png{parts->bytes(), [parts](bool final) { return parts->assemble(json_start(final)); }};
    calls_.emplace_back([this, frame, png, parts] {
      now += std::exchange(next_compose_time, {});
      sharing.composed(frame, png, parts, now);
    });
  }

  std::deque<std::function<void()>> calls_;
  std::deque<Client> clients_;

 protected:
  SharedFrames sharing{scheduler, kRecentBytes};
};

TEST_F(Sharers, APassThatEndsWhileTheSketchIsComposedIsSharedWhole) {
  const Client& first = ask(std::nullopt);
  run(100ms, all_draw);
  const Client& second = ask();
  run(100ms, all_draw);
  EXPECT_EQ(frames_drawn(), 1);
  EXPECT_EQ(second.last().ids, first.last().ids);
}

TEST_F(Sharers, EqualRequestsAreDrawnOnceAndEachHasItsOwnManifest) {
  std::vector<Client*> clients;
  for (int n = 0; n < 30; ++n) {
    wanted.limit_ms = 2000 - n;
    wanted.shorthand = dump(Json{{"camera", n}});
    clients.push_back(&ask(n % 2 ? std::optional(n) : std::nullopt));
    run(10ms, n < 20 ? none_answers : only_sketches);
  }
  run(2s, all_draw);
  EXPECT_EQ(frames_drawn(), 1);
  EXPECT_EQ(sharing.served(), 29);
  for (int n = 0; n < 30; ++n) {
    expect_full_detail(*clients[n]);
    EXPECT_EQ(clients[n]->last().request.limit_ms, 2000 - n);
    EXPECT_EQ(clients[n]->last().request.shorthand, dump(Json{{"camera", n}}));
    EXPECT_EQ(clients[n]->got.front().kind, n % 2 ? Received::preview : Received::final);
  }
}

TEST_F(Sharers, EqualRequestsThatComeWhileTheFirstIsPlannedAreDrawnOnce) {
  plans = false;
  const std::array clients{&ask(), &ask(), &ask()};
  plans = true;
  run(2s, all_draw);
  EXPECT_EQ(frames_drawn(), 1);
  for (const Client* client : clients) expect_full_detail(*client);
}

TEST_F(Sharers, AnAudienceBooksTheEncoderOnce) {
  add_test_holders(scheduler.fleet(), 1e10);
  scheduler.fleet().link.set_peak(1e11);
  wanted.view.width = wanted.view.height = 3072;
  for (int n = 0; n < 45; ++n) EXPECT_THAT(ask().got, IsEmpty());
}

TEST_F(Sharers, ARecentPictureComesAtOnceWhateverTheLimit) {
  wanted.view.transfer.points.clear();
  for (int n = 0; n < 1024; ++n) wanted.view.transfer.points.push_back({n / 7.0, {1 / 3.0, 1 / 7.0, 1 / 9.0}, n / 3.0});
  ask();
  run(3s, all_draw);
  wanted.limit_ms = 100;
  const Client& later = ask(9);
  expect_full_detail(later);
  EXPECT_EQ(later.got.size(), 1);
  EXPECT_EQ(later.last().request.view.transfer, wanted.view.transfer);
  EXPECT_EQ(frames_drawn(), 1);
}

TEST_F(Sharers, ARequestThatDiffersInAnythingElseIsDrawn) {
  const std::vector<std::function<void()>> changes{[&] { wanted.dataset_id = "made again"; },
                                                   [&] { wanted.data = "other voxels"; },
                                                   [&] { ++wanted.timestep; },
                                                   [&] { wanted.view.camera.position[0] += 1e-12; },
                                                   [&] { wanted.view.background[1] = 1; },
                                                   [&] { wanted.allow_smaller = true; },
                                                   [&] { wanted.every_ray = true; },
                                                   [&] { wanted.every_bit = true; }};
  ask();
  for (const auto& change : changes) {
    run(3s, all_draw);
    change();
    ask();
  }
  EXPECT_EQ(frames_drawn(), changes.size() + 1);
  EXPECT_EQ(sharing.served(), 0);
}

TEST_F(Sharers, APoorRecentPictureIsDrawnAgain) {
  const Client& first = ask();
  run(5s, only_sketches);
  ASSERT_THAT(first.last().levels, Each(kCoarsest));
  const Client& second = ask();
  run(3s, all_draw);
  expect_full_detail(second);
}

TEST_F(Sharers, ALongerLimitGoesOnFromTheRecentPictureAndTheSameLimitDoesNot) {
  add_test_holders(scheduler.fleet(), 6e5);
  const Client& first = ask();
  run(10s, all_draw);
  ASSERT_TRUE(first.last().limited_by);
  add_test_holders(scheduler.fleet(), 5e5);
  const Client& same = ask();
  run(10s, all_draw);
  EXPECT_EQ(same.last().levels, first.last().levels);
  EXPECT_EQ(frames_drawn(), 1);

  const size_t before = sent.size();
  wanted.limit_ms = 30'000;
  const Client& patient = ask();
  run(30s, all_draw);
  EXPECT_EQ(patient.got.front().manifest.levels, first.last().levels);
  expect_full_detail(patient);
  for (const SentTask& task : std::span(sent).subspan(before)) EXPECT_EQ(task.task.priority, Priority::background);
}

TEST_F(Sharers, ARecentPictureSaysWhatLimitsTheRequestThatGetsIt) {
  add_test_holders(scheduler.fleet(), 1e6);
  const Client& first = ask();
  run(3s, all_draw);
  ASSERT_EQ(first.last().limited_by.value().cause, "limit");
  for (int task = 0; task < 10'000; ++task) {
    scheduler.fleet().loop.open(Priority::normal);
    scheduler.fleet().loop.end(Priority::normal);
  }
  scheduler.fleet().loop.note_busy(1e5);
  const Client& second = ask();
  run(3s, all_draw);
  EXPECT_EQ(frames_drawn(), 1);
  EXPECT_EQ(second.last().limited_by.value().cause, "gateway");
}

TEST_F(Sharers, ALinkThatSeemsNarrowDoesNotEndAFollowersTimeAtAnothersDeadline) {
  const BlockId stuck = ranked_view->ranking().front().id;
  const Script script = only_draw([&](const SentTask& task) { return level_in(task, stuck) != 0; });
  // Their PNG seems to need 50 ms, and then 165. The timeouts hold even if it needs none.
  for (const double measured : {2e6, 625e3}) {
    Client &first = connect(), &second = connect();
    first.bytes_per_s = second.bytes_per_s = measured;
    ask(first, 1);
    run(100ms, none_answers);
    ask(second, 1);
    run(3s, script);
    for (const Client* client : {&first, &second}) {
      EXPECT_TRUE(measured < 1e6 || !client->last().events.empty());
      EXPECT_THAT(client->last().levels, testing::Not(testing::Contains(kMissing)));
      EXPECT_THAT(client->last().events, testing::Each(testing::Field(&Event::ended_ms, testing::Ge(1950))));
    }
  }
}

TEST_F(Sharers, ASketchThatComesInItsOvertimeServesAll) {
  Client &first = ask(), &second = ask();
  run(2s, none_answers);
  for (HolderModel& holder : scheduler.fleet().holders()) holder.last_heard = now;
  run(105ms, none_answers);
  next_compose_time = 35ms;
  run(100ms, all_draw);
  for (const Client* client : {&first, &second}) EXPECT_THAT(client->last().levels, Each(kCoarsest));
}

TEST_F(Sharers, TheWorkOutlivesTheClientThatBeganIt) {
  Client &first = ask(), &second = ask();
  run(100ms, only_sketches);
  hang_up(first);
  run(2s, all_draw);
  expect_full_detail(second);
  EXPECT_EQ(frames_drawn(), 1);
  EXPECT_EQ(first.got.size(), 1);
}

TEST_F(Sharers, TheWorkOutlivesItsOwnStreamsNewerView) {
  Client &first = ask(), &second = ask();
  run(100ms, only_sketches);
  ++wanted.timestep;
  ask(first, 2);
  EXPECT_EQ(first.got.back().kind, Received::superseded);
  const size_t ending = first.got.size();
  run(3s, all_draw);
  expect_full_detail(first);
  expect_full_detail(second);
  for (const Received& later : std::span(first.got).subspan(ending)) EXPECT_EQ(later.seq, 2);
  EXPECT_EQ(frames_drawn(), 2);
}

TEST_F(Sharers, TheWorkEndsWithTheLastClient) {
  Client &first = ask(), &second = ask();
  hang_up(first);
  run(20ms, none_answers);
  ASSERT_FALSE(open_tasks().empty());
  hang_up(second);
  run(5ms, none_answers);
  EXPECT_THAT(open_tasks(), IsEmpty());
  EXPECT_EQ(scheduler.frame_count(), 0);
}

TEST_F(Sharers, AWaitingViewThatIsOutdatedStillGivesItsStreamAPicture) {
  Client &first = ask(), &second = ask();
  ++wanted.timestep;
  ask(second, 2);
  const FrameId newer = sent.back().frame;
  hang_up(first);
  run(300ms, only_draw([&](const SentTask& task) { return task.frame != newer; }));
  ASSERT_EQ(second.got.size(), 2);
  EXPECT_EQ(second.got[0].kind, Received::preview);
  EXPECT_EQ(second.got[1].kind, Received::superseded);
}

class SharersOfAStuckPiece : public Sharers, public testing::WithParamInterface<std::optional<ResultKind>> {};
INSTANTIATE_TEST_SUITE_P(SilentOrHandedBack, SharersOfAStuckPiece, testing::Values(std::nullopt, ResultKind::declined));

TEST_P(SharersOfAStuckPiece, EachHasThePassWithTriesThatWereSentAfterItAsked) {
  const BlockId stuck = ranked_view->ranking()[0].id;
  std::map<size_t, Time> tries;
  const Script script = [&](const SentTask& task) {
    if (level_in(task, stuck) != 0) return now < kTestStart + 700ms ? only_sketches(task) : all_draw(task);
    tries.emplace(task.index, now - Scheduler::kTick);
    return GetParam();
  };
  std::vector<const Client*> clients;
  for (const Duration gap : {20ms, 130ms, 500ms, 3000ms}) {
    clients.push_back(&ask());
    run(gap, script);
  }
  EXPECT_EQ(frames_drawn(), 1);
  for (const Client* client : clients) {
    EXPECT_THAT(client->last().levels, testing::Contains(0));
    ASSERT_FALSE(client->last().events.empty());
    for (const Event& event : client->last().events) {
      EXPECT_GE(event.sent_ms, 0);
      EXPECT_THAT(tries, testing::Contains(testing::Pair(testing::_, client->asked + *event.sent_ms * 1ms)));
      EXPECT_GE(event.ended_ms, GetParam() ? 0 : 1949);
    }
  }
}

TEST_F(Sharers, LostBlocksAreMissingForAllAndNoRecentPictureHidesThat) {
  ask();
  run(5s, all_draw);
  for (const HolderId holder : {0, 1, 2}) kill(holder);
  const Client& first = ask();
  run(50ms, none_answers);
  const Client& second = ask();
  run(3s, all_draw);
  EXPECT_THAT(second.last().levels, testing::Contains(kMissing));
  EXPECT_EQ(second.last().levels, first.last().levels);
  EXPECT_EQ(second.last().events.at(0).ended_ms, std::max(first.last().events.at(0).ended_ms - 50, 0));
  EXPECT_EQ(frames_drawn(), 2);
}

TEST_F(Sharers, ANarrowLinkNeitherIsLateNorHoldsAWideOneBack) {
  wanted.allow_smaller = true;
  png_bytes_per_ray = 3;
  Ranking ranking = ranked_view->ranking();
  for (RankedBlock& block : ranking) block.pitch = 0.3F;
  ranked_view =
      std::make_shared<const RankedView>(timestep.facts->geometry, kTestCamera, ranking, 0, 0, wanted.view.pixels());
  Client &narrow = connect(), &later = connect();
  narrow.bytes_per_s = later.bytes_per_s = 120e3;
  ask(narrow, 1);
  const Client& wide = ask();
  run(3s, all_draw);
  ask(later, 1);
  run(3s, all_draw);
  expect_full_detail(wide);
  EXPECT_TRUE(narrow.last().fewer_rays);
  EXPECT_EQ(later.last().rays(), narrow.last().rays());
}

TEST_F(Sharers, AllAreRefusedInTimeIfTheHoldersHandTheSketchBack) {
  add_test_holders(scheduler.fleet(), 1.5e5);
  Client &first = ask(), &second = ask();
  run(100ms, none_answers);
  const FrameId leader = sent.at(0).frame;
  run(100ms,
      [&](const SentTask& task) { return task.frame == leader ? std::optional(ResultKind::declined) : std::nullopt; });
  for (const Client* client : {&first, &second})
    EXPECT_THAT(client->got, ElementsAre(testing::Field(&Received::kind, Received::refusal)));
}

// A busy client answers pings late, and its link then seems to leave no time.
TEST_F(Sharers, ALinkThatSeemsToNarrowGetsNoOtherUserRefused) {
  add_test_holders(scheduler.fleet(), 5e5);
  Client &busy = ask(), &other = ask();
  busy.bytes_per_s = 55e3;
  run(100ms, none_answers);
  const FrameId leader = sent.at(0).frame;
  run(20ms,
      [&](const SentTask& task) { return task.frame == leader ? std::optional(ResultKind::declined) : std::nullopt; });
  run(2100ms, all_draw);
  EXPECT_THAT(other.last().levels, Each(testing::Ne(kMissing)));
}

class RandomSharers : public Sharers, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomSharers, testing::Range(0, 60));

TEST_P(RandomSharers, EveryRequestHasOneEndingInTimeWithNoHolesAndItsOwnEvents) {
  std::mt19937 dice(GetParam());
  const unsigned rarity = 10 + dice() % 100, slowness = 5 + dice() % 150;
  const Script script = [&](const SentTask& task) -> std::optional<ResultKind> {
    if (dice() % (task.finest() == kCoarsest ? 3 : slowness)) return std::nullopt;
    return task.finest() == 0 && dice() % 8 == 0 ? ResultKind::declined : ResultKind::drawn;
  };
  std::vector<Client*> clients;
  std::generate_n(std::back_inserter(clients), 12, [&] { return &connect(); });
  std::vector<std::tuple<const Client*, Time, Time>> asked;  // By seq.
  for (int step = 0; step < 1200; ++step) {
    Client*& client = clients[dice() % clients.size()];
    if (dice() % (10 * rarity) == 0) hang_up(*std::exchange(client, &connect()));
    if (dice() % rarity == 0) {
      wanted.timestep = step / 500 + dice() % 4 / 3;
      wanted.limit_ms = std::array{400, 1000, 2000, 2000, 2000, 6000}[dice() % 6];
      asked.emplace_back(client, now, now + (wanted.limit_ms + kGraceMs) * 1ms);
      ask(*client, asked.size() - 1);
    }
    run(Scheduler::kTick, script);
  }
  run(7s, script);
  EXPECT_EQ(scheduler.frame_count(), 0);
  EXPECT_THAT(open_tasks(), IsEmpty());
  for (const Client* client : clients) {
    std::set<int64_t> ended;
    int64_t shown = 0;
    for (const Received& one : client->got) {
      const auto [asker, sent_at, due] = asked.at(*one.seq);
      ASSERT_TRUE(asker == client && !ended.contains(*one.seq));
      EXPECT_LE(one.at, due);
      EXPECT_TRUE(one.kind != Received::refusal || (one.at == sent_at && due - sent_at < 1s));
      if (one.kind != Received::preview) ended.insert(*one.seq);
      if (one.kind > Received::final) continue;
      EXPECT_LE(std::exchange(shown, *one.seq), *one.seq);
      EXPECT_THAT(one.manifest.levels, Each(testing::Ne(kMissing)));
      for (const Event& event : one.manifest.events)
        EXPECT_TRUE(0 <= event.sent_ms && event.sent_ms <= event.ended_ms && sent_at + event.ended_ms * 1ms <= one.at);
    }
    EXPECT_EQ(std::ssize(ended), std::ranges::count(asked, client, [](const auto& one) { return std::get<0>(one); }));
  }
}

TEST_F(Sharers, RecentPicturesKeepToTheirBoundAndTheirAge) {
  for (int n = 1; n < 30; ++n) {
    for (const int timestep_asked : {0, n}) {
      wanted.timestep = timestep_asked;
      ask();
      run(3s, all_draw);
      EXPECT_LE(sharing.recent_bytes(), kRecentBytes);
    }
  }
  EXPECT_EQ(frames_drawn(), 30);
  EXPECT_GT(sharing.recent_bytes(), kRecentBytes / 2);
  sharing.tick(now + RecentPictures::kLongestKept);
  EXPECT_EQ(sharing.recent_bytes(), 0);
}

}  // namespace
}  // namespace dlvr
