#include "gateway/schedule/frame_handle.h"

#include <algorithm>

namespace dlvr {

std::optional<FrameHandle> FrameHandle::of(Scheduler& scheduler, FrameId frame) {
  Scheduler::Frame* found = scheduler.find(frame);
  return found ? std::optional(FrameHandle(scheduler, *found)) : std::nullopt;
}

bool FrameHandle::is_drawing() const {
  return frame_.work && !frame_.work->is_over() && frame_.work->terms().others == 0 && !frame_.is_forced &&
         !frame_.trial && !is_outdated();
}

bool FrameHandle::has_lost_blocks(const Ranking& ranking) const {
  const auto& holders = scheduler_.fleet_.holders();
  const auto has_failed = [&](HolderId id) { return id >= holders.size() || holders[id].standing == Standing::failed; };
  return std::ranges::any_of(ranking, [&](const RankedBlock& block) {
    return std::ranges::all_of((*frame_.timestep.replicas)[block.id], has_failed);
  });
}

std::set<std::string> FrameHandle::failed_holders() const {
  const FleetModel& fleet = scheduler_.fleet_;
  std::set<std::string> names;
  for (size_t id = 0; id < fleet.holders().size(); ++id) {
    if (fleet.holders()[id].standing == Standing::failed) names.insert(fleet.name(id));
  }
  return names;
}

std::function<LimitedBy()> FrameHandle::limit_on(const Picture& picture) const {
  return [&scheduler = scheduler_, id = frame_.id, grid = picture.cuts.grid,
          has_events = !picture.manifest.events.empty(), as_drawn = picture.manifest.limited_by.value()] {
    const Scheduler::Frame* frame = scheduler.find(id);
    if (!frame || !frame->work || as_drawn.cause == "failed_holders") return as_drawn;
    const LimitedBy now = frame->work->limited_by({}, grid);
    return has_events && now.cause != "failed_holders" ? as_drawn : now;
  };
}

bool FrameHandle::keep_place(const RankedView& ranked_view, Time now) {
  const RayGrid grid = frame_.request.needs_every_ray() ? 0 : ranked_view.sparsest_grid();
  const Duration lacking = scheduler_.delivery_.admit(frame_.id, ranked_view.ranking(), 0, grid, {}, now);
  scheduler_.update_times(frame_);
  return frame_.is_shown || !scheduler_.ends_for(frame_, Shortfall{Shortfall::link, lacking}, now);
}

bool FrameHandle::refuse_unless_it_has_over(Duration time, Time now) {
  const Duration own = times().finish - times().arrived;
  return own < time + time / 4 &&
         scheduler_.ends_for(frame_, Shortfall{Shortfall::holders, times().finish - now, own}, now);
}

bool FrameHandle::give(const GivenPicture& given, Png png, Time now) {
  Delivery& delivery = scheduler_.delivery_;
  Delivery::Source source = given.source;
  source.is_anothers = true;
  if (!source.has_timeouts) source.taken = now - given.composing;
  // It could make nothing smaller or sooner by itself.
  const bool is_last_hope = source.is_sketch && now >= frame_.times.finish;
  if (!delivery.has_png(frame_.id) && !is_last_hope && !delivery.make_room(frame_.id, png.bytes, now)) return false;
  if (!delivery.put(frame_.id, std::move(png), source, now)) return false;
  frame_.trial.reset();
  frame_.applicant.reset();
  stream().last_view = frame_.request.view;
  stream().last_bias = given.bias;
  if (frame_.work) {
    frame_.work->adopt(given.picture, now);
    scheduler_.send_orders(frame_);
  }
  if (given.has_full_detail()) delivery.finish(frame_.id);
  return true;
}

void FrameHandle::expect_better(Time now) {
  Delivery& delivery = scheduler_.delivery_;
  if (frame_.seq && (!frame_.is_shown || delivery.time_on_outlet(frame_.id) < Scheduler::kCheapPreview))
    delivery.show(frame_.id);
  if (!frame_.work) delivery.expect_pass(frame_.id, 0, now);
}

void FrameHandle::draw_on(std::shared_ptr<const RankedView> ranked_view, const GivenPicture& given, Time now) {
  frame_.work = scheduler_.make_work(frame_, std::move(ranked_view), now);
  frame_.work->allow_refining(frame_.refine_from, now);
  frame_.work->adopt(given.picture, now);
  scheduler_.refine(frame_, now);
  scheduler_.advance(frame_, now);
  scheduler_.begin_plans(now);
}

GivenPicture FrameHandle::composed(Picture picture, Png png, Time now) {
  const Scheduler::Stream& own = stream();
  const Delivery::Source source = frame_.composing;
  scheduler_.composed(frame_.id, std::move(png), now);
  return {std::move(picture), source, now - source.taken, own.last_bias};
}

FrameId FrameHandle::move_to(StreamId stream_id) {
  const FrameId id = ++scheduler_.last_id_;
  Scheduler::Frame& copy = scheduler_.frames_[id];
  copy = {id, frame_.stream, frame_.request, frame_.timestep, std::exchange(frame_.seq, std::nullopt), frame_.times};
  copy.has_started = true;
  copy.is_shown = frame_.is_shown;
  stream().frames.back() = stream().newest = id;
  frame_.stream = stream_id;
  stream().frames.push_back(stream().newest = frame_.id);
  scheduler_.delivery_.move(frame_.id, stream_id, id);
  return id;
}

// Passes are planned for the first deadline. After that, only the one that is under way goes on.
void FrameHandle::draw_for(const std::vector<FrameId>& followers, Time last_joined, Time now) {
  Delivery& delivery = scheduler_.delivery_;
  FrameTimes& times = frame_.times;
  times.last_joined = last_joined;
  times.finish = Time::max();
  times.earliest_timeout = {};
  Time due = delivery.due(frame_.id);
  for (const FrameId id : followers) {
    const FrameTimes& other = scheduler_.frames_.at(id).times;
    times.finish = std::min(times.finish, other.finish);
    times.earliest_timeout = std::max({times.earliest_timeout, other.earliest_timeout, other.finish});
    due = std::max(due, delivery.due(id));
  }
  const Time own_end = times.arrived + std::chrono::milliseconds(request().limit_ms);
  if (now < FrameTimes{times.arrived, std::min(times.finish, own_end), {}, times.rescue_factor}.rescue()) return;
  frame_.work->begin_no_more();
  delivery.set_due(frame_.id, due);
}

}  // namespace dlvr
