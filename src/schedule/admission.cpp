// The scheduler's promise of time: when a frame's drawing must stop, and whether it is refused.
#include <algorithm>

#include "schedule/scheduler.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// A refusal must leave within this, or the frame has to be drawn as well as it can be.
constexpr Duration kLatestRefusal = 140ms;
// A view that is still being ranked at about that time is refused, unless this much would be left to draw it.
constexpr Duration kShortestDrawing = 300ms;

// Later frames' slots on the link may take this share of an admitted frame's time. Beyond it they are refused.
constexpr double kShareForLaterFrames = 0.25;

// With no more frames than this, a lagging loop is not their doing.
constexpr size_t kFewFrames = 4;

}  // namespace

Outlet::Ticket Scheduler::ticket_of(const Frame& frame) {
  return {frame.times.arrived + std::chrono::milliseconds(frame.request.limit_ms + kGraceMs), frame.id};
}

Time Scheduler::latest_finish(const Frame& frame) const {
  return outlet_.latest_finish(ticket_of(frame), frame.request.view, frame.client_time);
}

void Scheduler::ask_client_time(Frame& frame) {
  const Stream& stream = streams_.at(frame.stream);
  // A short limit cannot afford the whole allowance for loss: a distant user would only get refusals.
  const Duration most_to_mend = std::chrono::milliseconds(frame.request.limit_ms) / 8;
  const double usual_bytes = Outlet::png_bytes(frame.request.view);
  // Not even noise takes more than twice the usual.
  frame.client_time = stream.sink->time_to_send(usual_bytes + std::min(stream.png_excess_bytes, usual_bytes)) +
                      std::min(stream.sink->time_to_mend(), most_to_mend);
}

// While the loop lags, even to plan a frame would make the others late. A long limit can bear the lag.
bool Scheduler::shed(Frame& frame, Time now) {
  return outlet_.is_lagging() && frames_.size() > kFewFrames && frame.request.limit_ms <= kLongestInteractiveMs &&
         refuse(frame, kLongestInteractiveMs * 1ms, now);
}

// Gives the most by which the slot cuts into the time that an admitted frame was promised.
Duration Scheduler::reserve_slot(const Frame& frame) {
  std::vector<std::pair<const Frame*, Time>> promises;
  for (const auto& [id, other] : frames_) {
    if (!other.promised_finish || other.final_begun) continue;
    promises.emplace_back(&other, std::min(*other.promised_finish, latest_finish(other)));
  }
  outlet_.reserve(ticket_of(frame), frame.request.view, frame.client_time);
  Duration taken{};
  for (const auto& [other, finish] : promises) taken = std::max(taken, finish - latest_finish(*other));
  return taken;
}

bool Scheduler::admit(Frame& frame, Duration needed, Time now) {
  const Duration taken = reserve_slot(frame);
  const Duration lacking = std::max(now + needed - frame.times.finish, taken > 0s ? taken : Duration::min());
  frame.promised_finish =
      frame.times.finish - from_seconds(kShareForLaterFrames * to_seconds(frame.times.finish - now));
  using enum StreamPace::Admission;
  StreamPace& pace = streams_.at(frame.stream).pace;
  if (lacking > 0s && refuse(frame, lacking + needed / 2, now)) {
    pace.note_admission(refused);
    return false;
  }
  // If it was too late to refuse this view, it will be for the next ones, and they had better wait to be superseded.
  pace.note_admission(lacking <= 0s && lacking + needed > 0s ? tight : easy);
  return true;
}

// Gives false, and does nothing, if a refusal would be late.
bool Scheduler::refuse(Frame& frame, Duration lacking, Time now) {
  const Stream& stream = streams_.at(frame.stream);
  FrameSink& sink = *stream.sink;
  const Time leaves = std::max(now + sink.time_to_drain(), stream.sent_by);
  if (policy_.one_level || leaves > frame.times.arrived + kLatestRefusal) return false;
  const int64_t retry_limit_ms = frame.request.limit_ms + lacking / 1ms + 50;
  const std::optional<int64_t> seq = frame.seq;
  end(frame);
  sink.refused(seq, std::min<int64_t>(retry_limit_ms, kMaxLimitMs));
  return true;
}

void Scheduler::refuse_unranked(Time now) {
  for (auto next = frames_.begin(); next != frames_.end();) {
    Frame& frame = next++->second;
    const Duration lacking = now + kShortestDrawing - frame.times.finish;
    const bool is_last_chance = now >= frame.times.arrived + kLatestRefusal - 4 * kTick;
    if (frame.started && !frame.work && is_last_chance && lacking > 0s) refuse(frame, lacking, now);
  }
}

}  // namespace dlvr
