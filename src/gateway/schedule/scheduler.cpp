#include "gateway/schedule/scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/base/timing.h"
#include "common/protocol/receipts.h"
#include "common/volume/far_places.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Holders' backlogs can show cancelled work until their next heartbeat.
constexpr Duration kCancelledWorkShows = kTellingSilence;
// A sketch's task is overdue by less for many small reasons.
constexpr Duration kFarBehind = 100ms;

// The same thing in the same colours, from about as far.
bool is_turned(const View& before, const View& view) {
  const auto zoom = [](const Camera& camera) { return camera.opening * length(camera.position - camera.target); };
  return before.transfer == view.transfer && before.clip == view.clip && before.has_figure_of(view) &&
         before.camera.target == view.camera.target &&
         std::abs(zoom(before.camera) - zoom(view.camera)) < zoom(view.camera) / 4;
}

void log_load(const FleetModel& fleet, Time now) {
  spdlog::debug("load: backlogs {:.2f}, hidden {:.2f}, log prices {:.1f}, urgent {:.2f}, speed {:.0f}M",
                fmt::join(fleet.backlog(Priority::normal, now), " "), fleet.hidden_wait_s(),
                fmt::join(fleet.prices.log_prices(), " "), fleet.urgent_share(), fleet.capacity() / 1e6);
}

}  // namespace

Scheduler::Frame* Scheduler::find(FrameId frame) {
  const auto found = frames_.find(frame);
  return found == frames_.end() ? nullptr : &found->second;
}

std::optional<Size> Scheduler::rays_of(FrameId frame, TaskId task) const {
  const auto found = frames_.find(frame);
  if (found == frames_.end() || !found->second.work) return std::nullopt;
  const std::optional<RayGrid> grid = found->second.work->grid_of(task);
  const Size pixels = found->second.request.view.pixels();
  return grid ? std::optional(fewer_rays_of(pixels, *grid).value_or(pixels)) : std::nullopt;
}

StreamId Scheduler::open(const std::string& user, FrameSink& sink, Time /*now*/) {
  streams_.emplace(++last_id_, Stream{user, &sink});
  delivery_.open(last_id_, user, sink);
  return last_id_;
}

void Scheduler::close(StreamId id) {
  const std::deque<FrameId>& frames = streams_.at(id).frames;
  if (!frames.empty()) abandoned_ = sampled_;
  while (!frames.empty()) end(frames_.at(frames.front()));
  streams_.erase(id);
  delivery_.close(id);
}

void Scheduler::request(StreamId stream_id, FrameRequest request, ReadyTimestep timestep, std::optional<int64_t> seq,
                        Time arrived, Time now) {
  Stream& stream = streams_.at(stream_id);
  if (!stream.frames.empty()) abandoned_ = now;
  for (const FrameId older : std::deque(stream.frames)) outdate(frames_.at(older));

  Frame& frame = frames_[stream.newest = ++last_id_];
  frame = {last_id_, stream_id, std::move(request), std::move(timestep), seq};
  note_timing("request frame={} seq={} eye={} age={:.5f}", frame.id, seq.value_or(-1),
              frame.request.view.camera.position[0], to_seconds(now - arrived));
  delivery_.add(frame.id, stream_id, frame.request, seq.has_value(), arrived, now);
  frame.times = {.arrived = arrived, .rescue_factor = fleet_.tuning.rescue};
  update_times(frame);
  frame.refine_from = stream.pace.note_request(arrived, frame.times.finish - arrived);
  stream.frames.push_back(frame.id);
  start_if_due(frame, now);
}

// An outdated view that has begun and has shown nothing yet finishes its sketch, so that a dragging user sees pictures.
// Only one of them awaits its ranking, however far the rankings are behind. A pressed gateway keeps only one at all.
void Scheduler::outdate(Frame& frame) {
  const auto stands_in = [&](FrameId id) {
    return id < frame.id && delivery_.due(id) <= delivery_.due(frame.id) &&
           (delivery_.is_pressed(frame.id) || (!frame.work && !frames_.at(id).work));
  };
  const bool has_stand_in = std::ranges::any_of(streams_.at(frame.stream).frames, stands_in);
  if (!frame.has_started || frame.is_shown || has_stand_in) return supersede(frame);
  if (!frame.work) return;
  frame.work->stop_refining();
  send_orders(frame);
}

// Waiting is safe only behind a sketch that will come in time to stand in for this view, and only for as long as the
// view can still be refused afterwards. An overloaded gateway has no time for views that the next will outdate, so
// there it waits for longer than a drag's step.
void Scheduler::start_if_due(Frame& frame, Time now) {
  if (now < frame.not_before) return;
  const Stream& stream = streams_.at(frame.stream);
  const auto stands_in = [&](FrameId id) { return id != frame.id && delivery_.due(id) <= delivery_.due(frame.id); };
  const auto ahead = std::ranges::count_if(stream.frames, stands_in);
  const Time latest = delivery_.is_overloaded() ? frame.times.arrived + DragPace::kLongestDragGap
                                                : delivery_.last_refusal(frame.id) - 7 * kTick;
  const bool can_wait = now < std::min(latest, frame.times.arrived + (frame.times.finish - frame.times.arrived) / 4);
  if (ahead > 0 && can_wait && (ahead > 2 || delivery_.is_pressed(frame.id) || stream.pace.is_too_soon(now))) return;
  frame.has_started = true;
  note_timing("start frame={}", frame.id);
  host_.rank(frame.id, frame.request.view, frame.timestep);
}

// A frame that waits for interactive ones does not take their share.
FrameTerms Scheduler::terms_of(const Frame& frame, Style style) const {
  const FrameRequest& request = frame.request;
  FrameTerms terms{request.full_detail, request.needs_every_ray(),
                   request.full_detail || request.limit_ms > kLongestInteractiveMs};
  const std::string& user = streams_.at(frame.stream).user;
  std::set<StreamId> others;
  for (const auto& [id, other] : frames_) {
    const FrameWork* work = other.any_work();
    if (user.empty() || other.stream == frame.stream || !work || streams_.at(other.stream).user != user) continue;
    if (terms.is_patient || !work->terms().is_patient) others.insert(other.stream);
  }
  terms.others = std::ssize(others);
  terms.bias.ray_error = fleet_.rates.of(style)->ray_error;
  if (const Stream& own = streams_.at(frame.stream); is_turned(own.last_view, request.view)) terms.bias = own.last_bias;
  // What made the last forecast too high may not hold from this side, and too low a forecast loses pieces.
  terms.bias.effort = std::max(terms.bias.effort, 1.0);
  return terms;
}

std::unique_ptr<FrameWork> Scheduler::make_work(Frame& frame, std::shared_ptr<const RankedView> ranked_view, Time now) {
  const Style style = ranked_view->style();
  fleet_.rates.meet(style);
  // Cancelled work is no load, and nor are its own stream's sketches.
  const auto is_anothers = [&](const auto& other) {
    return other.second.any_work() && other.second.stream != frame.stream;
  };
  const bool is_alone = now < abandoned_ + kCancelledWorkShows && std::ranges::none_of(frames_, is_anothers);
  if (streams_.at(frame.stream).pace.is_at_rest())
    fleet_.prices.note_arrival(is_alone ? Seconds() : fleet_.backlog(Priority::normal, now));
  FrameTerms terms = terms_of(frame, style);
  terms.bits = bit_options_for(frame.request, *ranked_view, policy_.one_bits);
  return std::make_unique<FrameWork>(
      PassContext{std::move(ranked_view), frame.timestep, frame.times, fleet_, totals_, seed_ + (frame.id << 16)},
      policy_, std::move(terms));
}

void Scheduler::ranked(FrameId id, std::shared_ptr<const RankedView> ranked_view, Time now) {
  Frame* frame = find(id);
  if (!frame) return;
  note_timing("ranked frame={} blocks={}", id, ranked_view->ranking().size());
  frame->applicant = make_work(*frame, std::move(ranked_view), now);
  frame->applicant->want_sketch();
  queue_plan(*frame);
  begin_plans(now);
}

void Scheduler::queue_plan(const Frame& frame) {
  const FrameWork& work = *frame.any_work();
  const std::optional<PlanKind> kind = work.plan_to_begin();
  if (!kind) return;
  const std::string& user = streams_.at(frame.stream).user;
  plans_.add({*kind, work.terms().is_patient, frame.times.arrived, frame.id,
              user.empty() ? fmt::format("#{}", frame.stream) : user});
}

void Scheduler::begin_plans(Time now) {
  while (const std::optional<PlanQueue::Wish> wish = plans_.begin_next(now)) {
    const Frame* frame = find(wish->frame);
    FrameWork* work = frame ? frame->any_work() : nullptr;
    if (work && work->plan_to_begin() == wish->kind) {
      host_.plan(wish->frame, work->begin_planning(now));
    } else {
      plans_.end(wish->frame, wish->kind);
    }
  }
}

void Scheduler::planned(FrameId id, const Planning& planning, Time now) {
  plans_.end(id, planning.kind());
  Frame* frame = find(id);
  FrameWork* work = frame ? frame->any_work() : nullptr;
  if (work && work->awaits(planning)) {
    std::optional<PassPlan> plan = work->end_planning(now);
    if (frame->applicant) {
      admit(*frame, std::move(plan).value(), now);
    } else {
      if (plan) begin_pass(*frame, planning.kind(), std::move(*plan), now);
      if (std::exchange(frame->owes_preview, false)) delivery_.show(id);
      advance(*frame, now);
      deliver(now);
    }
  }
  begin_plans(now);
}

void Scheduler::begin_pass(Frame& frame, PlanKind kind, PassPlan plan, Time now) {
  if (kind == PlanKind::sketch) return frame.work->begin_sketch(std::move(plan), now);
  if (!delivery_.hold(frame.id, plan.bytes)) return;
  delivery_.expect_pass(frame.id, plan.cuts.grid, now);
  update_times(frame);
  frame.work->begin_pass(std::move(plan), now);
}

void Scheduler::admit(Frame& frame, PassPlan sketch, Time now) {
  const FrameId id = frame.id;
  std::unique_ptr<FrameWork> work = std::move(frame.applicant);
  // Its user's other frames may hold too much memory. One that can wait does, for up to half of its time.
  const bool is_held = delivery_.hold(id, sketch.bytes);
  if (!is_held && work->terms().is_patient && now - frame.times.arrived < frame.times.finish - now) {
    frame.has_started = false;
    frame.not_before = now + 50 * kTick;
    return;
  }
  size_t lost_blocks = 0;
  for (const Assignment& assignment : sketch.assignments)
    lost_blocks += assignment.sharing.shares.empty() ? assignment.estimate.piece.size() : 0;
  const Duration needed = work->time_needed(sketch, now);
  Duration lacking = delivery_.admit(id, work->ranking(), lost_blocks, sketch.cuts.grid, needed, now);
  if (!is_held) lacking = std::max(lacking, frame.times.finish - now);
  if (lacking > 0s && is_held && !policy_.one_level && streams_.at(frame.stream).frames.size() == 1) {
    const Duration for_larger = delivery_.time_for_larger_png(id);
    if (const std::optional<Time> end = delivery_.begin_trial(id, lacking, needed, now))
      frame.trial = {*end, std::exchange(lacking, 0s) + for_larger};
  }
  const Shortfall::Cause cause = needed > lacking ? Shortfall::holders : Shortfall::link;
  if (ends_for(frame, Shortfall{cause, lacking, needed}, now)) return;
  frame.is_forced = lacking > 0s;

  Seconds demand = sketch.demand;
  demand[kGatewayLink] = std::max(demand[kGatewayLink], to_seconds(delivery_.time_on_outlet(id)));
  streams_.at(frame.stream).pace.note_sketch(demand, fleet_.backlog(Priority::urgent, now), now);
  update_times(frame);
  // The sketch goes alone at first, since holders that have just slowed down would spend its time on the next pass's
  // orders and loans. A heavy or hurried one stays alone.
  const Duration all = frame.times.finish - frame.times.arrived;
  const bool stays_alone = from_seconds(sketch.demand[kHolders]) > all / 16 || frame.times.is_hurried();
  const Duration head_start = stays_alone ? all : all / 8;
  work->allow_refining(frame.refine_from, std::max(now + sketch.ordering, frame.times.arrived + head_start));
  work->begin_sketch(std::move(sketch), now);
  if (is_outdated(frame)) work->stop_refining();
  frame.work = std::move(work);
  send_orders(frame);
  refine(frame, now);
  advance(frame, now);
}

void Scheduler::take(HolderId holder, TaskResult result, Time now) {
  Frame* frame = find(result.frame);
  if (!frame || !frame->work) return;
  frame->work->take(holder, std::move(result), now);
  advance(*frame, now);
}

void Scheduler::lose(HolderId holder, Time now) {
  for (auto& [id, frame] : frames_) {
    if (frame.work) frame.work->lose(holder, now);
  }
}

void Scheduler::tick(Time now) {
  delivery_.tick(now);
  fleet_.loop.set_lag(delivery_.lag());
  deliver(now);
  if (now >= sampled_ + 10 * kTick) sample_load(now);
  for (auto next = frames_.begin(); next != frames_.end();) {
    Frame& frame = next++->second;
    update_times(frame);
    if (is_outdated(frame) && now >= delivery_.last_notice(frame.id)) {
      supersede(frame);
    } else if (frame.work) {
      frame.work->tick(now);
      refine(frame, now);
      advance(frame, now);
    } else if (!ends_for(frame, shortfall_before_work(frame, now), now) && !frame.has_started) {
      start_if_due(frame, now);
    }
  }
  deliver(now);
  begin_plans(now);
}

// When most holders are far behind with sketches, the fleet is not what its last reports say. Passes that were planned
// by those would be handed back task by task, in the time that the sketches need.
void Scheduler::sample_load(Time now) {
  Overdue overdue, of_sketches;
  std::set<HolderId> far_behind;
  for (const auto& [id, frame] : frames_) {
    if (!frame.work) continue;
    overdue += frame.work->overdue();
    if (const Pass* sketch = frame.work->urgent_sketch()) {
      of_sketches += sketch->overdue();
      sketch->add_debtors(now - kFarBehind, far_behind);
    }
  }
  // If none of them is heard, the fault may lie on the way.
  const auto is_heard = [&](HolderId id) { return fleet_.holders()[id].last_heard > now - kFarBehind; };
  if (std::ranges::any_of(far_behind, is_heard) &&
      2 * std::ssize(far_behind) > std::ranges::count(fleet_.holders(), Standing::well, &HolderModel::standing))
    speeds_known_from_ = now + kMissedHeartbeat;
  fleet_.sample(overdue, of_sketches, sampled_ = now);
  if (fleet_.prices.is_contended() && spdlog::should_log(spdlog::level::debug)) log_load(fleet_, now);
}

void Scheduler::update_times(Frame& frame) {
  if (frame.times.last_joined) return;
  frame.times.finish = delivery_.drawing_deadline(frame.id);
  frame.times.earliest_timeout = delivery_.earliest_timeout(frame.id);
  frame.times.surely_up = delivery_.surely_up(frame.id);
}

void Scheduler::refine(Frame& frame, Time now) {
  const Time longest_wait = frame.times.arrived + (frame.times.finish - frame.times.arrived) / 3;
  if (delivery_.stays_overloaded(frame.times.rescue()) && delivery_.has_png(frame.id) &&
      !frame.work->terms().is_patient)
    frame.work->begin_no_more();
  if (frame.trial || now < std::min(speeds_known_from_, longest_wait) || !frame.work->is_pass_due(now)) return;
  if (delivery_.is_pressed(frame.id) && now < frame.times.rescue()) return;
  const RayGrid densest = delivery_.expect_pass(frame.id, 0, now);
  update_times(frame);
  frame.work->want_pass(densest, now);
}

void Scheduler::advance(Frame& frame, Time now) {
  FrameWork& work = *frame.work;
  send_orders(frame);
  const bool has_png = delivery_.has_png(frame.id);
  if (ends_for(frame, shortfall_at_work(frame, now), now)) return;
  const auto give_up = [&] {
    ends_for(frame, Shortfall::of_time_up(Shortfall::holders, now - frame.times.arrived), now);
  };
  if (std::optional<Picture> picture = work.take_picture(now)) {
    // Holes that no fault explains are not shown if the frame has another way to end, or should have had one.
    const bool is_unfinished = picture->has_holes && picture->has_timeouts && !has_png;
    if (is_unfinished && (is_needless(frame) || delivery_.can_refuse(frame.id, now))) return give_up();
    if (is_unfinished && frame.is_forced) {
      work.note_png(false, 0, now);
      if (work.is_over()) give_up();
      return;
    }
    frame.composing = {picture->cuts.grid, picture->cuts.is_coarsest() && !has_png, now, picture->has_timeouts,
                       picture->says_time_is_up};
    picture->due = delivery_.due(frame.id);
    picture->manifest.request = frame.request;
    picture->manifest.seq = frame.seq;
    delivery_.begin_composing(frame.id, picture->cuts.grid, now);
    host_.compose(frame.id, std::move(*picture));
  } else if (work.is_over() && !has_png) {
    return give_up();
  } else if (work.is_over() && !is_outdated(frame)) {
    work.cancel_all();
    delivery_.finish(frame.id);
  }
  queue_plan(frame);
  send_orders(frame);
}

void Scheduler::composed(FrameId id, Png png, Time now) {
  Frame* frame = find(id);
  if (!frame) return;
  delivery_.end_composing(id, frame->composing, now);
  const double ray_error = png.ray_error;
  // A frame that draws for others goes on for those whose time is not yet up.
  const bool draws_on = frame->times.last_joined && frame->composing.has_timeouts;
  const bool fails_trial = std::exchange(frame->trial, {}) && !delivery_.make_room(id, png.bytes, now);
  const bool is_kept = !draws_on && delivery_.put(id, std::move(png), frame->composing, now);
  if (is_kept) note_timing("kept frame={}", id);
  frame->work->note_png(is_kept, ray_error, now);
  Stream& stream = streams_.at(frame->stream);
  stream.last_view = frame->request.view;
  stream.last_bias = frame->work->bias();
  update_times(*frame);
  if (ends_for(*frame, shortfall_of_png(*frame, fails_trial, now), now)) return;
  // A first picture does not wait for the next plan, unless that may show it to be the last.
  const bool is_first = frame->seq && !frame->is_shown && frame->composing.is_sketch;
  if (!is_first || delivery_.is_overloaded()) refine(*frame, now);
  const bool shows = is_kept && frame->seq && (is_first || delivery_.time_on_outlet(id) < kCheapPreview);
  frame->owes_preview = shows && !is_first && frame->work->wants_plan();
  if (shows && !frame->owes_preview) delivery_.show(id);
  advance(*frame, now);
  deliver(now);
  begin_plans(now);
}

void Scheduler::deliver(Time now) {
  while (std::optional<Delivery::Departure> departure = delivery_.take(now)) {
    Frame& frame = frames_.at(departure->frame);
    Stream& stream = streams_.at(frame.stream);
    if (!departure->png.empty()) {
      while (stream.frames.front() != frame.id) supersede(frames_.at(stream.frames.front()));
      frame.is_shown = true;
      stream.answered = now;
      note_timing("leave frame={} final={:d} bytes={}", frame.id, departure->final, departure->png.size());
      stream.sink->frame(frame.seq, departure->final, std::move(departure->png));
      if (departure->final) {
        end(frame);
        continue;
      }
    }
    if (is_outdated(frame)) supersede(frame);
  }
}

const std::shared_ptr<const Subject>& Scheduler::subject_of(Frame& frame, RayGrid grid) {
  if (frame.subjects[grid]) return frame.subjects[grid];
  const TimestepFacts& facts = *frame.timestep.facts;
  // Holders would move the fine tiers near zero and not the coarse ones, and these could then disagree on a ray in a
  // face.
  const NearZero near(facts.tree.geometry(facts.tree.finest_tier()), frame.request.view);
  const bool is_moved = !facts.tree.is_uniform();
  const Geometry geometry = is_moved ? facts.tree.moved_to(near.geometry().origin).geometry() : facts.geometry;
  View view = is_moved ? near.view() : frame.request.view;
  view.fewer_rays = fewer_rays_of(view.pixels(), grid);
  std::optional<ColourField> colours;
  if (const auto& second = frame.timestep.colours) colours = {second->facts->key, second->facts->content};
  return frame.subjects[grid] =
             std::make_shared<const Subject>(facts.key, geometry, std::move(view), facts.content, colours);
}

void Scheduler::send_orders(Frame& frame) {
  Outgoing outgoing = frame.work->take_outgoing();
  for (auto& [to, tasks] : outgoing.tasks)
    host_.order(to.first, {frame.id, subject_of(frame, to.second), std::move(tasks), false, fleet_.prices.market()});
  for (const auto& [holder, tasks] : outgoing.cancels) host_.cancel(holder, frame.id, tasks);
}

void Scheduler::supersede(Frame& frame) {
  Stream& stream = streams_.at(frame.stream);
  stream.last_superseded = std::max(stream.last_superseded, frame.times.arrived);
  const int64_t seq = *frame.seq;
  end(frame);
  stream.sink->superseded(seq);
}

void Scheduler::end(Frame& frame) {
  frame.ending.request_stop();
  if (frame.work) {
    frame.work->cancel_all();
    send_orders(frame);
  }
  delivery_.release(frame.id);
  std::erase(streams_.at(frame.stream).frames, frame.id);
  frames_.erase(FrameId{frame.id});
}

}  // namespace dlvr
