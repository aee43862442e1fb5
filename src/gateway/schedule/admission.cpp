// Whether a frame is refused. A forecast can be wrong either way, so a frame that might fit begins its floor, and the
// verdict waits for the holders' first answers, for as long as the contract lets a refusal wait.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "gateway/schedule/scheduler.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestTrial = 65ms;

// A floor that has not been tried can take this many times its forecast. See journal/admission.md.
constexpr int kMostSurprise = 5;

// For a floor that gets no trial, since its own tasks keep the loop busy until a refusal would be late.
constexpr double kScatteredCaution = 1.5;

constexpr size_t kTellingStreams = 3;

// Each frame that is drawn without the time for it makes the loop lag more, and so the next refusal late too.
constexpr int kMostForcedFrames = 4;

}  // namespace

// The forecasts miss whatever nobody reports: a holder that waits for a core, a queue in a switch, the slowest of many.
// But every such wait makes floors overdue. One or two may be so for reasons of their own.
void Scheduler::measure_floor_delay() {
  std::vector<Duration> delays(kTellingStreams);
  for (const auto& [id, stream] : streams_) {
    Duration delay{};
    for (const FrameId frame_id : stream.frames) {
      const Frame& frame = frames_.at(frame_id);
      if (frame.is_drawing()) delay = std::max(delay, frame.work->floor_delay());
    }
    if (delay > 0s) delays.push_back(delay);
  }
  std::ranges::sort(delays, std::greater());
  fleet_.floor_delay_s = to_seconds(delays[kTellingStreams - 1]);
}

// Under overload, even to plan a frame would make the others late. With only a few frames, the loop's lag is not their
// doing, and a long limit can bear it.
bool Scheduler::survives_overload(Frame& frame, Time now) {
  const bool is_shed = delivery_.is_lagging(fleet_.prices.is_overrun()) && frames_.size() > 4 &&
                       frame.request.limit_ms <= kLongestInteractiveMs;
  if (is_shed) return survives(frame, kLongestInteractiveMs * 1ms, {}, now);
  const Duration needed = from_seconds(fleet_.tuning.delay_margin * fleet_.floor_delay_s);
  return needed == 0s || survives(frame, now + needed - frame.times.finish, kMostSurprise * needed, now);
}

// Without regions a floor may have a task for each block. Even to plan it would then make its refusal late.
bool Scheduler::survives_task_count(Frame& frame, Time now) {
  const std::optional<Duration> needed = frame.work->time_for_scattered_floor(now);
  if (!needed) return true;
  const Time ready = now + from_seconds(kScatteredCaution * to_seconds(*needed));
  return survives(frame, ready - frame.times.finish, kMostSurprise * *needed, now);
}

bool Scheduler::admit(Frame& frame, const Ranking& ranking, const PassPlan& floor, Time now) {
  const FrameWork& work = *frame.work;
  const bool has_trial = now + floor.ordering + kShortestTrial < verdict_time(frame);
  const double caution = has_trial ? 1 / std::pow(fleet_.tuning.hope, 2) : fleet_.tuning.hope;
  size_t lost_blocks = 0;
  for (const Assignment& assignment : floor.assignments) {
    if (assignment.sharing.shares.empty()) lost_blocks += assignment.estimate.piece.size();
  }
  Duration lacking = delivery_.admit(frame.id, ranking, lost_blocks, work.time_needed(floor, caution, now), now);
  // Its user's other frames hold too much memory. They will have ended by the time of a longer limit.
  if (!delivery_.hold(frame.id, floor.bytes)) lacking = std::max(lacking, frame.times.finish - now);
  // The verdict on a second request will count the floor's own work among the holders' backlog.
  const Duration own_backlog = from_seconds(kMostSurprise * floor.demand[kHolders]);
  return survives(frame, lacking, work.time_needed(floor, kMostSurprise, now) + own_backlog, now);
}

bool Scheduler::survives_verdict(Frame& frame, Time now) {
  const Time verdict = verdict_time(frame);
  // Only a view that has been ranked can be told what limit would do, so that is waited for.
  if (now < (frame.state == State::ranking ? verdict : std::min(verdict, frame.times.finish))) return true;
  if (frame.state == State::ranking) {
    // Its ranking has taken this long, and its drawing will take no less.
    const Duration needed = now - frame.times.arrived;
    return survives(frame, now + needed - frame.times.finish, kMostSurprise * needed, now);
  }
  if (frame.state != State::on_trial) return true;
  frame.state = State::drawing;
  frame.work->commit();
  const Duration needed = frame.work->time_still_needed(now);
  const Duration lacking = now + needed - frame.times.finish;
  // A further frame's floor may have failed only for its user's other work.
  const bool is_own_fault = !frame.work->wishes().beyond_share || refused_trials_.is_repeat(frame.trial, now);
  if (lacking > 0s && is_own_fault && frame.work->has_heavy_floor()) refused_trials_.note(frame.trial, now);
  return survives(frame, lacking, now + needed - frame.times.arrived, now);
}

// A short frame's time can run out before its verdict, and between two ticks.
bool Scheduler::survives_its_deadline(Frame& frame, Time now) {
  if (now < frame.times.finish || now > verdict_time(frame) || frame.work->is_first_pass_over()) return true;
  const Duration needed = std::max(frame.work->time_still_needed(now), kTick);
  return survives(frame, now + needed - frame.times.finish, now + needed - frame.times.arrived, now);
}

// A floor's size was a guess. One that is quickly drawn can still be refused if it proves too large for its link.
bool Scheduler::survives_its_size(Frame& frame, Time now) {
  if (is_outdated(frame) || frame.preview == Preview::shown || !delivery_.can_refuse(frame.id, now)) return true;
  return survives(frame, delivery_.floor_lacks(frame.id, now), now - frame.times.arrived, now);
}

// A frame that was drawn only because its refusal would have been late had no hope as a whole, whatever its tasks had.
bool Scheduler::survives_its_holes(Frame& frame, const Picture& final, Time now) {
  const bool was_hopeless =
      frame.is_forced && !frame.work->is_first_pass_over() && std::ranges::count(final.manifest.levels, kMissing) > 0;
  if (final.is_excused && !was_hopeless) return true;
  give_up(frame, now);
  return false;
}

// Ends a frame that has no true picture to show. Its stream needs a refusal unless it has had another answer meanwhile.
void Scheduler::give_up(Frame& frame, Time now) {
  if (is_outdated(frame) && streams_.at(frame.stream).answered > frame.times.arrived) return supersede(frame);
  const Duration needed = frame.is_drawing() ? std::max(frame.work->time_still_needed(now), kTick) : kTick;
  refuse(frame, std::max(needed, delivery_.floor_lacks(frame.id, now)), now + needed - frame.times.arrived, now);
}

// Refuses a frame that lacks time, unless the refusal itself would be late and the frame can still be borne.
bool Scheduler::survives(Frame& frame, Duration lacking, Duration needed, Time now) {
  if (lacking <= 0s || policy_.one_level) return true;
  if (!delivery_.can_refuse(frame.id, now)) {
    const auto forced = std::ranges::count_if(frames_, [](const auto& entry) { return entry.second.is_forced; });
    frame.is_forced |= forced < kMostForcedFrames || !delivery_.is_lagging() || frame.is_drawing();
    if (frame.is_forced) return true;
  }
  refuse(frame, lacking, needed, now);
  return false;
}

// The limit that it suggests allows for the floor to take twice as long as it seems to need, and to be twice as large.
void Scheduler::refuse(Frame& frame, Duration lacking, Duration needed, Time now) {
  spdlog::debug("refused in state {} after {} ms: the floor needs {} ms, {} ms too many", static_cast<int>(frame.state),
                (now - frame.times.arrived) / 1ms, needed / 1ms, lacking / 1ms);
  Stream& stream = streams_.at(frame.stream);
  stream.answered = now;
  const Duration more = lacking + needed * 3 / 2 + delivery_.time_for_larger_floor(frame.id);
  const int64_t retry_limit_ms = frame.request.limit_ms + more / 1ms + 50;
  const std::optional<int64_t> seq = frame.seq;
  const bool has_longest = frame.request.limit_ms == kMaxLimitMs;
  end(frame);
  stream.sink->refused(seq, has_longest ? 0 : std::min<int64_t>(retry_limit_ms, kMaxLimitMs));
}

}  // namespace dlvr
