// Whether a frame is refused. The first functions find what it lacks at each point of its life, and change nothing.
// Scheduler::ends_for alone decides, and answers.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/base/check.h"
#include "gateway/schedule/scheduler.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr std::array kCauses{"gateway", "holders", "link", "catalog"};

}  // namespace

std::optional<Shortfall> Scheduler::shortfall_before_work(const Frame& frame, Time now) const {
  if (delivery_.has_png(frame.id)) return std::nullopt;
  if (is_last_moment(frame, now)) return Shortfall::of_time_up(Shortfall::gateway, now - frame.times.arrived);
  if (!frame.has_started || now + 4 * kTick < delivery_.last_refusal(frame.id)) return std::nullopt;
  // Its ranking has taken this long, and its drawing will take no less.
  const Duration waited = now - frame.times.arrived;
  return Shortfall{Shortfall::gateway, now + waited - frame.times.finish, 2 * waited};
}

std::optional<Shortfall> Scheduler::shortfall_at_work(const Frame& frame, Time now) const {
  if (delivery_.has_png(frame.id)) return std::nullopt;
  const FrameWork& work = *frame.work;
  const Duration age = now - frame.times.arrived, limit = frame.request.limit_ms * 1ms;
  if (frame.trial && (now >= frame.trial->end || is_outdated(frame))) return Shortfall{Shortfall::link, {}, age, true};
  // Even late, this is of more use than holes that blame healthy holders: clients take it to another gateway.
  if (work.sketch_lacks_places()) return Shortfall{Shortfall::catalog, {}, {}, true};
  if (const std::optional<Duration> needed = work.failing_sketch()) {
    const Duration lacking = std::max(frame.times.arrived + *needed, now + *needed / 2) - frame.times.finish;
    return Shortfall{Shortfall::holders, std::max(lacking, frame.times.finish - now), *needed};
  }
  // This is the last moment at which it can end without holes.
  const bool is_last_chance = delivery_.can_refuse(frame.id, now) && !delivery_.can_refuse(frame.id, now + 2 * kTick);
  const Time heard = fleet_.heard_until(now);
  if (is_last_chance && work.is_sketch_overdue(heard) &&
      (age > limit || work.is_sketch_behind(limit, heard) || work.sketch_lacks_receipts(heard)))
    return Shortfall{Shortfall::holders, age, age};
  return std::nullopt;
}

// A sketch's size was a guess. If it is far too large, even a late refusal is of more use, since it names a limit.
std::optional<Shortfall> Scheduler::shortfall_of_png(const Frame& frame, bool has_failed_trial, Time now) const {
  if (frame.is_shown || (is_outdated(frame) && !has_failed_trial)) return std::nullopt;
  const Duration lateness = std::max<Duration>(delivery_.lateness(frame.id, now), 0s);
  const bool is_far_too_large =
      std::min(lateness, delivery_.time_for_larger_png(frame.id)) > kGraceMs * 1ms && !policy_.one_level;
  return Shortfall{Shortfall::link, lateness, now - frame.times.arrived, has_failed_trial || is_far_too_large};
}

// An outdated view, whose stream has had an answer since it came, and since any that it stands in for.
bool Scheduler::is_needless(const Frame& frame) const {
  const Stream& stream = streams_.at(frame.stream);
  return is_outdated(frame) && stream.answered > std::max(frame.times.arrived, stream.last_superseded);
}

bool Scheduler::ends_for(Frame& frame, const std::optional<Shortfall>& shortfall, Time now) {
  if (!shortfall) return false;
  const auto [cause, lacking, needed, is_certain] = *shortfall;
  if (!is_certain && (lacking <= 0s || policy_.one_level || !delivery_.can_refuse(frame.id, now))) return false;
  // A client that has a picture is never told that none can be had.
  DLVR_CHECK(!frame.is_shown);
  if (is_certain && is_needless(frame)) return supersede(frame), true;

  spdlog::debug("refused after {} ms for its {}: the sketch needs {} ms, {} ms too many",
                (now - frame.times.arrived) / 1ms, kCauses[cause], needed / 1ms, lacking / 1ms);
  // The limit that it suggests allows for the sketch to take far longer than it seems to need, and to be twice as
  // large.
  const Duration more =
      lacking + (frame.trial ? frame.trial->lacking : 0s) + 4 * needed + delivery_.time_for_larger_png(frame.id);
  const int64_t limit_ms = frame.request.limit_ms;
  const int64_t retry_limit_ms =
      limit_ms == kMaxLimitMs ? 0 : std::min<int64_t>(limit_ms + more / 1ms + 50, kMaxLimitMs);
  const std::optional<int64_t> seq = frame.seq;
  Stream& stream = streams_.at(frame.stream);
  stream.answered = now;
  if (cause == Shortfall::holders) stream.sink->note_too_slow_for(frame.times.finish - frame.times.arrived);
  if (frame.work) frame.work->withdraw_sketch(now);
  end(frame);
  cause == Shortfall::catalog ? stream.sink->refused_from_memory(seq) : stream.sink->refused(seq, retry_limit_ms);
  return true;
}

}  // namespace dlvr
