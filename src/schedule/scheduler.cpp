#include "schedule/scheduler.h"

#include <algorithm>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRescueTime = 430ms;

// A preview is not worth making other frames wait on the link for longer.
constexpr Duration kLongestPreviewWait = 150ms;

// With this many other streams lately opened or used, more frames are likely to come even if the fleet is idle.
constexpr int kFewestOthers = 2;

}  // namespace

Scheduler::Frame* Scheduler::find(FrameId frame) {
  const auto found = frames_.find(frame);
  return found == frames_.end() ? nullptr : &found->second;
}

const View* Scheduler::view_of(FrameId frame) const {
  const auto found = frames_.find(frame);
  return found == frames_.end() ? nullptr : &found->second.request.view;
}

StreamId Scheduler::open(const std::string& user, FrameSink& sink, Time now) {
  streams_.emplace(++last_id_, Stream{user, &sink, StreamPace(now)});
  return last_id_;
}

void Scheduler::close(StreamId id) {
  const std::deque<FrameId>& frames = streams_.at(id).frames;
  while (!frames.empty()) end(frames_.at(frames.front()));
  streams_.erase(id);
}

void Scheduler::request(StreamId stream_id, FrameRequest request, ReadyTimestep timestep, std::optional<int64_t> seq,
                        Time arrived, Time now) {
  if (frames_.empty()) ticked_ = now;
  Stream& stream = streams_.at(stream_id);
  for (const FrameId older : std::deque(stream.frames)) outdate(frames_.at(older));

  Frame& frame = frames_[++last_id_];
  frame = {last_id_, stream_id, std::move(request), std::move(timestep), seq, {arrived}};
  ask_client_time(frame);
  const Time finish = latest_finish(frame);
  const Duration limit = std::chrono::milliseconds(frame.request.limit_ms);
  frame.times = {arrived, finish - std::min(std::max(kRescueTime, limit / 10), (finish - arrived) / 3), finish};
  frame.refine_at = arrived + stream.pace.note_request(arrived, finish - arrived);
  stream.frames.push_back(frame.id);
  if (!shed(frame, now)) start_if_due(frame, now);
}

bool Scheduler::is_one_pass(const Frame& frame) const {
  return frame.work && !inlet_.is_waiting(frame.id) && !frame.work->has_floor();
}

// An outdated view that has begun and has shown nothing yet finishes its first picture, so that a dragging user sees
// pictures.
void Scheduler::outdate(Frame& frame) {
  if (frame.final_begun || is_one_pass(frame)) return;
  if (!frame.started || frame.shown) return supersede(frame);
  frame.outdated = true;
  frame.refine_at.reset();
  if (!frame.work) return;
  frame.work->drop_refinement();
  post(frame);
}

void Scheduler::start_if_due(Frame& frame, Time now) {
  Stream& stream = streams_.at(frame.stream);
  // Waiting is safe only behind a picture that will come in time to stand in for this one.
  const Frame& oldest = frames_.at(stream.frames.front());
  const bool can_wait = oldest.id != frame.id && oldest.times.finish <= frame.times.finish &&
                        now - frame.times.arrived < stream.pace.longest_wait(frame.times.finish - frame.times.arrived);
  const bool is_slow_picture = is_one_pass(oldest) && stream.frames.size() == 2;
  const bool is_too_soon = stream.pace.is_too_soon(fleet_, outlet_.backlog(now), now) || stream.frames.size() > 3;
  if (can_wait && !is_slow_picture && is_too_soon) return;
  frame.started = true;
  stream.pace.note_start(now);
  host_.line_up(frame.id, frame.request.view, frame.timestep);
}

void Scheduler::lined_up(FrameId id, std::shared_ptr<const Lineup> lineup, Time now) {
  Frame* frame = find(id);
  if (!frame) return;
  const TimestepFacts& facts = *frame->timestep.facts;
  frame->subject = std::make_shared<const Subject>(facts.key, facts.geometry, frame->request.view, facts.content);
  fleet_.rates.meet(lineup->style());
  frame->work =
      std::make_unique<FrameWork>(std::move(lineup), frame->timestep, frame->times, fleet_, policy_.hedging, totals_,
                                  seed_for(*frame), is_beyond_share(*frame) ? Priority::background : Priority::urgent);
  const Opener opener = opener_for(*frame, now);
  PassPlan floor = opener.plan_floor();
  const double link_bytes = std::max<double>(floor.bytes, Outlet::png_bytes(frame->request.view));
  streams_.at(frame->stream).pace.note_cost({floor.effort, link_bytes}, fleet_);
  if (!admit(*frame, std::max(opener.time_needed(floor), outlet_.time_to_clear(ticket_of(*frame), now)), now)) return;
  if (floor.priority == frame->work->floor_priority())
    fleet_.note_arrival({floor.effort, floor.bytes}, are_others_about(frame->stream, now), now);

  if (!inlet_.enter(id, floor, frame->times.rescue, now)) begin(*frame, opener, std::move(floor), now);
}

void Scheduler::begin(Frame& frame, const Opener& opener, PassPlan floor, Time now) {
  Opening opening{std::move(floor)};
  if (frame.refine_at && now >= *frame.refine_at) {
    frame.refine_at.reset();
    opening = opener.plan_both(std::move(*opening.floor));
  }
  if (opening.floor) frame.work->start_floor(*opening.floor, now);
  frame.work->start_refinement(std::move(opening.refinement), now);
  post(frame);
}

Opener Scheduler::opener_for(const Frame& frame, Time now) const {
  const FrameRequest& request = frame.request;
  const Opener::Wishes wishes{.preview = frame.seq.has_value(),
                              .full_detail = request.full_detail,
                              .in_background = request.full_detail || request.limit_ms > kLongestInteractiveMs,
                              .beyond_share = frame.work->floor_priority() == Priority::background};
  return {frame.work->lineup(), frame.timestep, fleet_, policy_, frame.times, wishes, seed_for(frame), now};
}

bool Scheduler::are_others_about(StreamId own, Time now) const {
  const auto is_about = [&](const auto& entry) { return entry.first != own && entry.second.pace.is_about(now); };
  return std::ranges::count_if(streams_, is_about) >= kFewestOthers;
}

bool Scheduler::is_beyond_share(const Frame& frame) const {
  const std::string& user = streams_.at(frame.stream).user;
  const auto competes = [&](const auto& entry) {
    const Frame& other = entry.second;
    return other.stream != frame.stream && other.work && other.work->floor_priority() == Priority::urgent &&
           streams_.at(other.stream).user == user;
  };
  return !user.empty() && std::ranges::any_of(frames_, competes);
}

void Scheduler::take(HolderId holder, TaskResult result, Time now) {
  Frame* frame = find(result.frame);
  if (!frame || !frame->work || inlet_.is_waiting(frame->id)) return;
  frame->work->take(holder, std::move(result), now);
  advance(*frame, now);
}

void Scheduler::lose(HolderId holder, Time now) {
  for (auto& [id, frame] : frames_) {
    if (frame.work) frame.work->lose(holder, now);
  }
}

void Scheduler::tick(Time now) {
  if (!frames_.empty()) outlet_.note_tick(now - std::exchange(ticked_, now), now);
  refuse_unranked(now);
  deliver(now);
  if (now >= sampled_ + 90ms) {
    outlet_.fade(now - std::exchange(sampled_, now));
    fleet_.sample(now);
  }
  for (auto& [id, frame] : frames_) {
    if (!frame.started) start_if_due(frame, now);
    if (!frame.work || frame.final_begun) continue;
    if (now > frame.times.rescue) ask_client_time(frame);
    frame.times.finish_by(latest_finish(frame));
    if (inlet_.is_waiting(id)) {
      if (!inlet_.is_turn(id, now) && now < frame.times.rescue) continue;
      inlet_.leave(id);
      const Opener opener = opener_for(frame, now);
      begin(frame, opener, opener.plan_floor(), now);
    }
    if (frame.refine_at && now >= *frame.refine_at) {
      frame.refine_at.reset();
      frame.work->start_refinement(opener_for(frame, now).plan_refinement(), now);
    }
    if (now < frame.times.finish) frame.work->tick(now);
    advance(frame, now);
  }
}

void Scheduler::advance(Frame& frame, Time now) {
  if (frame.final_begun) return;
  FrameWork& work = *frame.work;
  post(frame);
  const bool more_may_come = frame.refine_at || work.is_refining();
  const bool is_over = work.is_refinement_whole() || (work.is_floor_over() && !more_may_come && !frame.outdated);
  if (is_over || now >= frame.times.finish) {
    frame.final_begun = now;
    compose(frame, work.best_picture(now), true);
    work.drop_all();
    post(frame);
  } else if (work.has_floor() && work.is_floor_over() && frame.seq && !frame.preview_begun &&
             (frame.outdated || outlet_.backlog(now) < kLongestPreviewWait)) {
    frame.preview_begun = now;
    compose(frame, work.floor_picture(now), false);
  }
}

void Scheduler::compose(Frame& frame, Picture picture, bool final) {
  picture.manifest.request = frame.request;
  picture.manifest.seq = frame.seq;
  picture.manifest.final = final;
  host_.compose(frame.id, std::move(picture));
}

void Scheduler::composed(FrameId id, bool final, std::string png, Time now) {
  const Frame* frame = find(id);
  if (!frame) return;
  outlet_.note_composed(frame->request.view, *(final ? frame->final_begun : frame->preview_begun), now);
  outlet_.put(ticket_of(*frame), {id, final, std::move(png)});
  deliver(now);
}

void Scheduler::deliver(Time now) {
  while (std::optional<Outlet::Png> png = outlet_.take(now)) {
    Frame& frame = frames_.at(png->frame);
    Stream& stream = streams_.at(frame.stream);
    while (stream.frames.front() != frame.id) supersede(frames_.at(stream.frames.front()));
    frame.shown = true;
    stream.sent_by = outlet_.sent_by();
    const double excess = static_cast<double>(png->bytes.size()) - Outlet::png_bytes(frame.request.view);
    if (png->final) stream.png_excess_bytes = std::max(excess, 0.9 * stream.png_excess_bytes);
    stream.sink->frame(frame.seq, png->final, std::move(png->bytes));
    if (png->final) {
      end(frame);
    } else if (frame.outdated) {
      supersede(frame);
    }
  }
}

void Scheduler::post(Frame& frame) {
  Post post = frame.work->take_post();
  for (auto& [holder, tasks] : post.tasks) host_.order(holder, {frame.id, frame.subject, std::move(tasks)});
  for (const auto& [holder, tasks] : post.cancels) host_.cancel(holder, frame.id, tasks);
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
    post(frame);
  }
  inlet_.leave(frame.id);
  outlet_.release(ticket_of(frame));
  std::erase(streams_.at(frame.stream).frames, frame.id);
  frames_.erase(FrameId{frame.id});
}

}  // namespace dlvr
