// For tests: a scheduler whose holders, client and clock do only what the test tells them to.
#pragma once

#include <gmock/gmock.h>

#include <functional>

#include "common/protocol/task_blocks.h"
#include "gateway/plan/test_fleet.h"
#include "gateway/schedule/scheduler.h"
#include "tools/verify/manifest_checks.h"

namespace dlvr {

struct SentTask {
  HolderId holder = 0;
  FrameId frame = 0;
  Task task;
  size_t index = 0;  // Among all that were sent. It stands for the packed stripes.
  Size rays;
  bool answered = false, declined = false, cancelled = false;

  bool is_open() const { return !answered && !cancelled; }
  Level finest() const {
    return std::ranges::min(*task.levels, {}, [](Level level) { return level == kMissing ? kLevels : level; });
  }
};

// What the client got, and when.
struct Received {
  enum Kind { preview, final, refusal, superseded };
  Kind kind = preview;
  std::optional<int64_t> seq;
  Time at;
  Manifest manifest;
  int retry_limit_ms = 0;
};

class ScriptedScheduler : public testing::Test, public SchedulerHost, public FrameSink {
 protected:
  // How a holder answers an open task at this moment, if it does.
  using Script = std::function<std::optional<ResultKind>(const SentTask&)>;

  static std::optional<ResultKind> all_draw(const SentTask&) { return ResultKind::drawn; }
  static std::optional<ResultKind> none_answers(const SentTask&) { return std::nullopt; }
  static Script only_draw(const std::function<bool(const SentTask&)>& draws) {
    return [draws](const SentTask& sent) { return draws(sent) ? all_draw(sent) : std::nullopt; };
  }

  ScriptedScheduler() { add_test_holders(scheduler.fleet()); }

  void request(std::optional<int64_t> seq, int limit_ms = 2000) { request_on(stream, seq, limit_ms, 320); }
  void request_on(StreamId on, std::optional<int64_t> seq, int limit_ms, int side) {
    const FrameRequest request{.limit_ms = limit_ms, .view = {.width = side, .height = side, .camera = kTestCamera}};
    scheduler.request(on, request, timestep, seq, now, now);
    settle();
  }

  void answer(const SentTask& task, ResultKind kind = ResultKind::drawn) {
    sent[task.index].answered = true;
    sent[task.index].declined = kind == ResultKind::declined;
    TaskResult result{task.frame, task.task.id, kind};
    if (kind == ResultKind::drawn) {
      result.stripes = task.task.stripes;
      result.packed = std::to_string(task.index);
      result.effort = task.task.effort;
    }
    scheduler.take(task.holder, std::move(result), now);
  }

  // Gives the scheduler the answers that a host may give only after its call has returned.
  void settle() {
    if (plans) std::ranges::move(std::exchange(held_plans_, {}), std::back_inserter(pending_));
    for (; !pending_.empty(); pending_.pop_front()) pending_.front()();
  }

  void kill(HolderId holder) {
    set_standing(scheduler.fleet(), holder, Standing::failed);
    scheduler.lose(holder, now);
  }

  void run_for(Duration duration, const Script& script) {
    for (const Time end = now + duration; now < end;) {
      now += Scheduler::kTick;
      for (const SentTask& task : open_tasks()) {
        if (const auto kind = script(task); kind && sent[task.index].is_open()) answer(task, *kind);
      }
      scheduler.tick(now);
      settle();
    }
  }

  // Runs until the frames have had their time, and gives the last final frame.
  const Manifest& run_to_end(const Script& script) {
    run_for(std::chrono::milliseconds(2000 + kGraceMs), script);
    EXPECT_EQ(scheduler.frame_count(), 0);
    EXPECT_THAT(open_tasks(), testing::IsEmpty());
    EXPECT_EQ(delivered.at(delivered.size() - 1).kind, Received::final);
    return delivered.back().manifest;
  }

  std::vector<SentTask> open_tasks() const {
    std::vector<SentTask> open;
    std::ranges::copy_if(sent, std::back_inserter(open), &SentTask::is_open);
    return open;
  }

  std::vector<Received::Kind> kinds_for(std::optional<int64_t> seq) const {
    std::vector<Received::Kind> kinds;
    for (const Received& delivery : delivered) {
      if (delivery.seq == seq) kinds.push_back(delivery.kind);
    }
    return kinds;
  }

  bool is_home(HolderId holder, BlockId block) const { return std::ranges::count((*timestep.replicas)[block], holder); }

  Level level_in(const SentTask& task, BlockId block) const {
    Level level = kMissing;
    for_each_drawn_block(timestep.facts->geometry, task.task, [&](const DrawnBlock& drawn) {
      if (drawn.id == block) level = drawn.level;
    });
    return level;
  }

  ReadyTimestep timestep = test_timestep();
  std::shared_ptr<const RankedView> ranked_view = std::make_shared<const RankedView>(test_ranked_view(timestep));
  Scheduler scheduler{*this, {.tuning = {.poor = 1e15}}, 1};
  const StreamId stream = scheduler.open("", *this, kTestStart);
  Time now = kTestStart;
  Time drained;  // When the client will have all that was sent.
  Duration send_time{}, ask_time{};
  Duration next_compose_time{};  // The clock jumps by this while the next picture is composed.
  double client_bytes_per_s = INFINITY;
  double link_is_wider_by = 1;  // Than that, which is all that the scheduler knows.
  size_t png_bytes = 0;
  double png_bytes_per_ray = 0;  // On top of those.
  double ray_error = 0;          // What each picture shows.
  bool composes = true;
  bool ranks = true;
  bool plans = true;  // Those that are asked for meanwhile are made once it is true again.
  std::vector<SentTask> sent;
  std::vector<Received> delivered;

 private:
  void rank(FrameId frame, const View&, const ReadyTimestep&) override {
    if (ranks) pending_.emplace_back([this, frame] { scheduler.ranked(frame, ranked_view, now); });
  }

  void plan(FrameId frame, std::shared_ptr<Planning> planning) override {
    (plans ? pending_ : held_plans_).emplace_back([this, frame, planning] {
      planning->run();
      scheduler.planned(frame, *planning, now);
    });
  }

  void order(HolderId holder, const Order& order) override {
    for (const Task& task : order.tasks)
      sent.push_back({holder, order.frame, task, sent.size(), order.subject->view.rays()});
  }

  void cancel(HolderId holder, FrameId frame, const std::vector<TaskId>& tasks) override {
    for (SentTask& task : sent) {
      task.cancelled |= task.holder == holder && task.frame == frame && std::ranges::count(tasks, task.task.id);
    }
  }

  void compose(FrameId frame, Picture picture) override {
    for (Rank rank = 0; rank < picture.manifest.ids.size(); ++rank) expect_drawn_as_listed(frame, picture, rank);
    if (!composes) return;
    const Time arrived = picture.due - std::chrono::milliseconds(picture.manifest.request.limit_ms + kGraceMs);
    pending_.emplace_back([this, frame, arrived, manifest = std::move(picture.manifest)] {
      std::string png = std::to_string(composed_.size());
      png.resize(std::max<size_t>(png.size(), png_bytes + png_bytes_per_ray * manifest.rays().area()));
      composed_.emplace_back(manifest, arrived);
      now += std::exchange(next_compose_time, {});
      scheduler.composed(frame, {png.size(), [png](bool) { return png; }, ray_error}, now);
    });
  }

  // Each stripe of a drawn block is blended once, from this frame's work at the listed level.
  void expect_drawn_as_listed(FrameId frame, const Picture& picture, Rank rank) const {
    const RankedBlock& block = ranked_view->ranking()[rank];
    const Level listed = picture.manifest.levels[rank];
    const auto [first, end] = ranked_view->stripes_in(picture.cuts.grid, block.first_stripe, block.end_stripe);
    for (int stripe = first; stripe < end; ++stripe) {
      int times_blended = 0;
      for (const PackedPart& part : picture.parts) {
        const SentTask& task = sent[std::stoul(*part.packed)];
        if (level_in(task, block.id) == kMissing || !(part.stripes & stripe_bit(stripe))) continue;
        ++times_blended;
        ASSERT_TRUE(task.frame == frame && level_in(task, block.id) == listed) << "block " << block.id;
        ASSERT_EQ(task.task.bits, picture.manifest.bits);
        ASSERT_EQ(task.rays, picture.manifest.rays());
      }
      ASSERT_EQ(times_blended, listed == kMissing ? 0 : 1) << "block " << block.id << ", stripe " << stripe;
    }
  }

  // Unless its holder gave up, only 250 ms and twice the time that the delivery took may be left.
  void expect_no_early_timeout(const Event& event, const FrameRequest& request, Time arrived) const {
    const auto is_handed_back = [&](const SentTask& task) {
      return task.declined && "h" + std::to_string(task.holder) == event.holder &&
             level_in(task, event.blocks.front()) == event.level;
    };
    if (event.kind != EventKind::timeout || std::ranges::any_of(sent, is_handed_back)) return;
    const double delivery_ms = 1000 * to_seconds(drained + send_time - arrived) - event.ended_ms;
    EXPECT_GE(event.ended_ms, request.limit_ms + kGraceMs - 250 - 2 * delivery_ms);
  }

  void frame(std::optional<int64_t> seq, bool final, std::string png) override {
    drained = std::max(drained, now) + from_seconds(png.size() / client_bytes_per_s / link_is_wider_by);
    const auto& [manifest, arrived] = composed_[std::stoul(png)];
    Violations violations;
    check_order_rule(manifest, violations);
    for (const Violation& violation : violations) ADD_FAILURE() << violation.detail;
    for (const Event& event : manifest.events) expect_no_early_timeout(event, manifest.request, arrived);
    delivered.push_back({final ? Received::final : Received::preview, seq, now, manifest});
  }
  void refused(std::optional<int64_t> seq, int retry_limit_ms) override {
    delivered.push_back({Received::refusal, seq, now, {}, retry_limit_ms});
  }
  void superseded(int64_t seq) override { delivered.push_back({Received::superseded, seq, now}); }
  Duration time_to_send(size_t bytes) const override { return send_time + from_seconds(bytes / client_bytes_per_s); }
  Duration time_to_ask() const override { return ask_time; }
  Duration time_to_drain() const override { return std::max(drained - now, Duration()); }

  std::deque<std::function<void()>> pending_, held_plans_;
  std::vector<std::pair<Manifest, Time>> composed_;  // With its request's arrival. Each PNG begins with its index here.
};

}  // namespace dlvr
