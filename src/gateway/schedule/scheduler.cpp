#include "gateway/schedule/scheduler.h"

#include <algorithm>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// A second tab or thread is no flood. So this many of a user's further floors rank with other users' detail.
constexpr int kMostFurtherFloors = 2;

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
  while (!frames.empty()) end(frames_.at(frames.front()));
  streams_.erase(id);
  delivery_.close(id);
}

void Scheduler::request(StreamId stream_id, FrameRequest request, ReadyTimestep timestep, std::optional<int64_t> seq,
                        Time arrived, Time now) {
  Stream& stream = streams_.at(stream_id);
  for (const FrameId older : std::deque(stream.frames)) outdate(frames_.at(older));

  Frame& frame = frames_[stream.newest = ++last_id_];
  frame = {last_id_, stream_id, std::move(request), std::move(timestep), seq};
  delivery_.add(frame.id, stream_id, frame.request, seq.has_value(), arrived, now);
  frame.times = {.arrived = arrived, .rescue_factor = fleet_.tuning.rescue};
  update_times(frame);
  frame.refine_from = stream.pace.note_request(arrived, frame.times.finish - arrived);
  stream.frames.push_back(frame.id);
  if (survives_overload(frame, now)) start_if_due(frame, now);
}

// An outdated view that has begun and has shown nothing yet finishes its first pass, so that a dragging user sees
// pictures.
void Scheduler::outdate(Frame& frame) {
  if (frame.state == State::composing) return;
  if (frame.state == State::waiting || frame.preview == Preview::shown) return supersede(frame);
  if (!frame.work) return;
  frame.work->stop_refining();
  send_orders(frame);
}

// Waiting is safe only behind a floor that will come in time to stand in for this view, and only for as long as the
// view can still be refused afterwards.
void Scheduler::start_if_due(Frame& frame, Time now) {
  if (now < frame.not_before) return;
  Stream& stream = streams_.at(frame.stream);
  const auto stands_in = [&](FrameId id) {
    const Frame& older = frames_.at(id);
    return id != frame.id && older.times.finish <= frame.times.finish;
  };
  const auto ahead = std::ranges::count_if(stream.frames, stands_in);
  const bool can_wait = now < std::min(verdict_time(frame) - 3 * kTick,
                                       frame.times.arrived + (frame.times.finish - frame.times.arrived) / 4);
  if (ahead > 0 && can_wait && (ahead > 2 || stream.pace.is_too_soon(now, fleet_.tuning))) return;
  frame.state = State::ranking;
  host_.rank(frame.id, frame.request.view, frame.timestep);
}

// The densest that it may have, and that of its floor.
std::pair<RayGrid, RayGrid> Scheduler::grids_of(const Frame& frame, const RankedView& ranked_view) {
  if (frame.request.needs_every_ray()) return {0, 0};
  if (policy_.one_grid || policy_.one_level) {
    const RayGrid only = std::min(policy_.one_grid.value_or(0), ranked_view.sparsest_grid());
    return {only, only};
  }
  const RayGrid densest =
      frame.request.allow_smaller ? delivery_.shrink_to_link(frame.id, frame.request.view.pixels()) : 0;
  return {densest, std::max(densest, ranked_view.floor_grid())};
}

FrameWork::Wishes Scheduler::wishes_of(const Frame& frame, const RankedView& ranked_view, Time now) {
  const std::string& user = streams_.at(frame.stream).user;
  const bool patient = frame.request.full_detail || frame.request.limit_ms > kLongestInteractiveMs;
  bool is_further = false;
  int further_floors = 0;
  for (const auto& [id, other] : frames_) {
    if (user.empty() || other.stream == frame.stream || !other.work || streams_.at(other.stream).user != user) continue;
    const FrameWork::Wishes& wishes = other.work->wishes();
    // A frame that waits for interactive ones does not take their share.
    is_further |= !wishes.beyond_share && (patient || !wishes.patient);
    further_floors += wishes.floor == Priority::normal;
  }
  const bool is_repeat = refused_trials_.is_repeat(frame.trial, now);
  const bool floor_waits = is_repeat || (is_further && (patient || further_floors >= kMostFurtherFloors));
  const auto [densest, sparsest] = grids_of(frame, ranked_view);
  return {.full_detail = frame.request.full_detail,
          .densest = densest,
          .sparsest = sparsest,
          .patient = patient,
          .beyond_share = is_further || is_repeat,
          .floor = floor_waits  ? Priority::background
                   : is_further ? Priority::normal
                                : Priority::urgent,
          .refine_from = is_outdated(frame) ? std::nullopt : std::optional(frame.refine_from),
          .may_hold = [this, id = frame.id](double bytes) { return delivery_.hold(id, bytes); }};
}

void Scheduler::ranked(FrameId id, std::shared_ptr<const RankedView> ranked_view, Time now) {
  Frame* frame = find(id);
  if (!frame) return;
  fleet_.rates.meet(ranked_view->style());
  const Seconds backlog = fleet_.backlog(Priority::normal, now);
  fleet_.prices.note_arrival(backlog);
  frame->trial = {streams_.at(frame->stream).user, frame->stream, ranked_view->style(), frame->request.limit_ms};
  for (const RankedBlock& block : ranked_view->ranking()) frame->trial.effort += block.effort[kCoarsest];
  frame->work = std::make_unique<FrameWork>(ranked_view, frame->timestep, frame->times, fleet_, policy_, totals_,
                                            wishes_of(*frame, *ranked_view, now), seed_ + (id << 16));
  if (!survives_task_count(*frame, now)) return;
  PassPlan floor = frame->work->plan_floor(now);
  Seconds demand = floor.demand;
  demand[kGatewayLink] = std::max(demand[kGatewayLink], delivery_.expected_png_bytes(id) / fleet_.link.bytes_per_s());
  // Its user's other frames hold too much memory. One that can wait does, for up to half of its time.
  const bool may_wait = frame->work->wishes().patient && now - frame->times.arrived < frame->times.finish - now;
  if (may_wait && !delivery_.hold(id, floor.bytes)) {
    frame->work.reset();
    frame->state = State::waiting;
    frame->not_before = now + 50 * kTick;
    return;
  }
  if (!admit(*frame, ranked_view->ranking(), floor, now)) return;
  streams_.at(frame->stream).pace.note_floor(demand, fleet_.backlog(Priority::urgent, now), fleet_.tuning, now);
  update_times(*frame);
  frame->work->begin(std::move(floor), now);
  frame->state = State::on_trial;
  send_orders(*frame);
}

void Scheduler::take(HolderId holder, TaskResult result, Time now) {
  Frame* frame = find(result.frame);
  if (!frame || !frame->is_drawing()) return;
  frame->work->take(holder, std::move(result), now);
  advance(*frame, now);
}

void Scheduler::lose(HolderId holder, Time now) {
  for (auto& [id, frame] : frames_) {
    if (frame.is_drawing()) frame.work->lose(holder, now);
  }
}

void Scheduler::tick(Time now) {
  delivery_.tick(now);
  deliver(now);
  measure_floor_delay();
  if (now >= sampled_ + 10 * kTick) fleet_.sample(sampled_ = now);
  for (auto next = frames_.begin(); next != frames_.end();) {
    Frame& frame = next++->second;
    // Its picture can no longer be in time, but this notice can.
    if (is_outdated(frame) && now + Reserve::kSafety / 2 >= delivery_.due(frame.id)) {
      supersede(frame);
      continue;
    }
    if (frame.state == State::waiting) start_if_due(frame, now);
    if (frame.state != State::composing) update_times(frame);
    if (!survives_verdict(frame, now) || !frame.is_drawing()) continue;
    if (now < frame.times.finish) frame.work->tick(now);
    advance(frame, now);
  }
}

void Scheduler::update_times(Frame& frame) {
  frame.times.finish = delivery_.drawing_deadline(frame.id);
  frame.times.earliest_timeout = delivery_.earliest_timeout(frame.id);
}

void Scheduler::advance(Frame& frame, Time now) {
  FrameWork& work = *frame.work;
  send_orders(frame);
  if (work.is_first_pass_over()) frame.state = State::drawing;
  const Delivery::Draft draft = delivery_.wants_draft(frame.id, work.is_first_pass_over(), now);
  const bool is_news =
      draft == Delivery::Draft::best && std::exchange(frame.passes_drafted, work.passes_over()) < work.passes_over();
  if (draft == Delivery::Draft::floor || is_news)
    compose(frame, draft == Delivery::Draft::floor ? work.floor_picture(now) : work.best_picture(now), PngKind::draft,
            now);

  update_times(frame);
  if (!survives_its_deadline(frame, now)) return;
  const bool only_owes_floor = is_outdated(frame);
  if ((work.is_over() && !only_owes_floor && !delivery_.needs_floor(frame.id, now)) || now >= frame.times.finish) {
    Picture picture = work.best_picture(now);
    if (!survives_its_holes(frame, picture, now)) return;
    frame.state = State::composing;
    compose(frame, std::move(picture), PngKind::final, now);
    work.drop_all();
    send_orders(frame);
  } else if (work.is_first_pass_over() && frame.seq && frame.preview == Preview::none &&
             (only_owes_floor || delivery_.has_room_for_preview(frame.id, now))) {
    frame.preview = Preview::composing;
    compose(frame, work.preview(now), PngKind::preview, now);
  }
}

void Scheduler::compose(Frame& frame, Picture picture, PngKind kind, Time now) {
  const Size size = frame.request.allow_smaller ? picture.manifest.fewer_rays.value_or(frame.request.view.pixels())
                                                : frame.request.view.pixels();
  delivery_.begin_compose(frame.id, kind, size.area(), now);
  picture.kind = kind;
  picture.due = delivery_.due(frame.id);
  picture.manifest.request = frame.request;
  picture.manifest.seq = frame.seq;
  picture.manifest.final = kind != PngKind::preview;
  host_.compose(frame.id, std::move(picture));
}

void Scheduler::composed(FrameId id, PngKind kind, std::string png, Time now) {
  Frame* frame = find(id);
  if (!frame) return;
  delivery_.put({id, kind, std::move(png)}, now);
  survives_its_size(*frame, now);
  deliver(now);
}

void Scheduler::deliver(Time now) {
  while (std::optional<Delivery::Png> png = delivery_.take(now)) {
    Frame& frame = frames_.at(png->frame);
    if (png->kind == PngKind::superseded) {
      supersede(frame);
      continue;
    }
    if (png->is_unfinished) {
      give_up(frame, now);
      continue;
    }
    const bool final = png->kind == PngKind::final;
    Stream& stream = streams_.at(frame.stream);
    while (stream.frames.front() != frame.id) supersede(frames_.at(stream.frames.front()));
    frame.preview = Preview::shown;
    stream.answered = now;
    stream.sink->frame(frame.seq, final, std::move(png->bytes));
    if (final) {
      end(frame);
    } else if (is_outdated(frame)) {
      supersede(frame);
    }
  }
}

const std::shared_ptr<const Subject>& Scheduler::subject_of(Frame& frame, RayGrid grid) {
  if (frame.subjects[grid]) return frame.subjects[grid];
  const TimestepFacts& facts = *frame.timestep.facts;
  View view = frame.request.view;
  view.fewer_rays = fewer_rays_of(view.pixels(), grid);
  return frame.subjects[grid] =
             std::make_shared<const Subject>(facts.key, facts.geometry, std::move(view), facts.content);
}

void Scheduler::send_orders(Frame& frame) {
  Outgoing outgoing = frame.work->take_outgoing();
  for (auto& [to, tasks] : outgoing.tasks)
    host_.order(to.first, {frame.id, subject_of(frame, to.second), std::move(tasks)});
  for (const auto& [holder, tasks] : outgoing.cancels) host_.cancel(holder, frame.id, tasks);
}

void Scheduler::supersede(Frame& frame) {
  FrameSink& sink = *streams_.at(frame.stream).sink;
  const int64_t seq = *frame.seq;
  end(frame);
  sink.superseded(seq);
}

void Scheduler::end(Frame& frame) {
  if (frame.work) {
    frame.work->drop_all();
    send_orders(frame);
  }
  delivery_.release(frame.id);
  std::erase(streams_.at(frame.stream).frames, frame.id);
  frames_.erase(FrameId{frame.id});
}

}  // namespace dlvr
