// How long a frame's floor will take, for admission: by its plan, and by what its holders have answered.
#include <algorithm>

#include "gateway/schedule/frame_work.h"

namespace dlvr {

// Other gateways admit floors at the same time, which this one cannot see yet. The fuller the queues, the more they do.
// The floor's own part of the backlog is no sign of them. It counts once, since holders tell of a surprise only from
// twice the forecast on.
Duration FrameWork::with_margin(double own_s, const Seconds& more, Priority priority, Time now,
                                double own_backlog_s) const {
  Seconds backlog = fleet_.backlog(priority, now);
  backlog[kHolders] -=
      std::min(own_backlog_s, backlog[kHolders]) * (1 - 1 / std::max(fleet_.tuning.backlog_margin, 1.0));
  return from_seconds(std::max({own_s + fleet_.tuning.backlog_margin * std::max(backlog[kHolders], backlog[kDisks]),
                                own_s + fleet_.tuning.delay_margin * fleet_.floor_delay_s,
                                fleet_.link.filler_s(now) + backlog[kGatewayLink] + more[kGatewayLink],
                                own_s + fleet_.tuning.hope * fleet_.link.queue_s(now) + more[kGatewayLink],
                                backlog[kGatewayLoop] + more[kGatewayLoop]}));
}

std::optional<Duration> FrameWork::time_for_scattered_floor(Time now) {
  constexpr size_t kManyTasks = 4000;
  if (ranked_view_->whole().size() < kManyTasks) return std::nullopt;
  const Assigner& assigner = dispatcher_.assigner();
  const double tasks = least_pieces(assigner, ranked_view_->whole());
  if (tasks < kManyTasks) return std::nullopt;
  const double effort =
      tasks * kEffortPerTask + assigner.effort(assigner.estimate(ranked_view_->whole(), {.grid = wishes_.sparsest}));
  return with_margin(effort / fleet_.capacity(), {0, 0, 0, tasks * fleet_.loop.task_s()}, Priority::urgent, now);
}

Duration FrameWork::time_needed(const PassPlan& floor, double caution, Time now) const {
  if (floor.assignments.empty()) return {};
  Seconds demand = floor.demand;
  for (double& seconds : demand) seconds *= caution;
  return with_margin(caution * to_seconds(floor.finish - now), demand, floor.priority, now);
}

// A holder that is silent may have stalled, which says nothing of the load.
Duration FrameWork::floor_delay() const {
  Duration delay{};
  if (passes_.plan(0).priority != Priority::urgent || is_first_pass_over()) return delay;
  for (const Attempt& attempt : dispatcher_.attempts()) {
    if (is_owed_to_floor(attempt))
      delay = std::max(delay, fleet_.holders()[attempt.holder].last_heard - attempt.expected);
  }
  return delay;
}

Duration FrameWork::time_still_needed(Time now) const {
  if (is_first_pass_over()) return {};
  double own_s = 0, unforeseen_bytes = 0, effort_out = 0;
  std::map<HolderId, double> unforeseen_by_holder;
  for (const Attempt& attempt : dispatcher_.attempts()) {
    const PieceSlot& slot = passes_.slot(passes_.slot_of(attempt.drawing));
    if (slot.pass > 0 || !slot.open) continue;
    if (!attempt.owed) {
      // What was handed back, and has gone to nobody else for lack of hope, is still to be done.
      if (dispatcher_.unclaimed(attempt.drawing) & attempt.stripes) {
        const double again_s = attempt.effort / fleet_.holders()[attempt.holder].speed;
        own_s = std::max(own_s, std::max(dispatcher_.effort_surprise(), 1.0) * again_s);
      }
      continue;
    }
    effort_out += std::max(attempt.effort - attempt.effort_seen, 0.0);
    unforeseen_bytes += dispatcher_.bytes_surprise() * attempt.bytes - std::max(attempt.bytes, attempt.bytes_seen);
    double& unforeseen_s = unforeseen_by_holder[attempt.holder];
    unforeseen_s += (dispatcher_.effort_surprise() - 1) * attempt.effort / fleet_.holders()[attempt.holder].speed;
    // What is overdue has mostly as far to go as half of its way so far.
    own_s = std::max({own_s, to_seconds(attempt.expected - now) + unforeseen_s,
                      now > attempt.expected ? to_seconds(now - attempt.sent) / 2 : 0});
  }
  return with_margin(fleet_.tuning.hope * own_s, {0, 0, unforeseen_bytes / fleet_.link.bytes_per_s()},
                     passes_.plan(0).priority, now, effort_out / fleet_.capacity());
}

}  // namespace dlvr
