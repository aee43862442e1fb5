#include "schedule/scheduler.h"

#include <algorithm>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Of the grace, this much is kept for what cannot be measured: stalls here, on the way and at the client.
constexpr Duration kSafety = 125ms;
constexpr double kPngBytesPerPixel = 1.5;
// Frames share the link if they fall due within this time, and the time of so many PNGs.
constexpr Duration kSharedSendTime = 150ms;
constexpr double kSharedSends = 3;

constexpr Duration kRescueTime = 380ms;

// A refusal must leave within this, or the frame has to be drawn as well as it can be.
constexpr Duration kLatestRefusal = 140ms;
// A view that is still being ranked at about that time is refused, unless this much would be left to draw it.
constexpr Duration kShortestDrawing = 300ms;

// A longer gap between ticks means that this gateway itself stood still.
constexpr Duration kStall = 250ms;

// Other gateways admit floors at the same time, which this one cannot see yet. The fuller the queues, the more they do.
constexpr double kIdleMargin = 1.15, kBusyMargin = 2.5, kBusyShareOfTime = 0.25, kLinkMargin = 1.25, kSendingMargin = 3;

// Requests that follow each other this closely are a drag. It starts a picture at most this often while one is out.
constexpr Duration kDragStep = 260ms, kDragPictureStep = 230ms;
constexpr double kDragStepsPerBacklog = 3;
// Long enough for a drag's next view to take a waiting one's place, and short enough to refuse it after all.
constexpr Duration kTightWait = 110ms;

// Refinement goes to the background with a longer limit. So does all the work of a user's further frames.
constexpr int kLongestInteractiveMs = 5000;
constexpr int kInteractiveFramesPerUser = 2;
// The link has no background, so those further frames buy detail as if it were this narrow.
constexpr double kSpareLinkPart = 0.05;

double png_bytes(const View& view) { return kPngBytesPerPixel * view.width * view.height; }

double megapixels(const View& view) { return std::max(view.width * view.height / 1e6, 0.25); }

}  // namespace

Scheduler::Frame* Scheduler::find(FrameId frame) {
  const auto found = frames_.find(frame);
  return found == frames_.end() ? nullptr : &found->second;
}

const View* Scheduler::view_of(FrameId frame) const {
  const auto found = frames_.find(frame);
  return found == frames_.end() ? nullptr : &found->second.request.view;
}

StreamId Scheduler::open(const std::string& user, FrameSink& sink) {
  streams_[++last_id_] = {user, &sink};
  return last_id_;
}

void Scheduler::close(StreamId id) {
  const std::deque<FrameId>& frames = streams_.at(id).frames;
  while (!frames.empty()) end(frames_.at(frames.front()));
  streams_.erase(id);
}

// Works back from the client's deadline, through its link and the making of the PNG. Frames that fall due together
// share the gateway's link.
Time Scheduler::latest_finish(const Frame& frame) const {
  const View& view = frame.request.view;
  const Duration near = kSharedSendTime + from_seconds(kSharedSends * png_bytes(view) / fleet_.link_bytes_per_s);
  double others_bytes = 0;
  for (const auto& [id, other] : frames_) {
    const bool is_near = std::chrono::abs(due(other) - due(frame)) < near;
    if (id != frame.id && (is_near || other.final_begun)) others_bytes += png_bytes(other.request.view);
  }
  const Duration sending = std::max(streams_.at(frame.stream).sink->time_to_send(png_bytes(view)),
                                    from_seconds(png_bytes(view) / fleet_.link_bytes_per_s));
  others_bytes += std::max(to_seconds(sent_by_ - (due(frame) - kSafety - kRescueTime)), 0.0) * fleet_.link_bytes_per_s;
  return due(frame) - kSafety - sending -
         from_seconds(compose_s_per_megapixel_ * megapixels(view) + others_bytes / fleet_.link_bytes_per_s);
}

FrameTimes Scheduler::times_for(const Frame& frame) const {
  const Time arrived = frame.times.arrived, finish = latest_finish(frame);
  const Duration limit = std::chrono::milliseconds(frame.request.limit_ms);
  return {arrived, finish - std::min(std::max(kRescueTime, limit / 10), (finish - arrived) / 3), finish};
}

Time Scheduler::due(const Frame& frame) {
  return frame.times.arrived + std::chrono::milliseconds(frame.request.limit_ms + kGraceMs);
}

void Scheduler::request(StreamId stream_id, FrameRequest request, ReadyTimestep timestep, std::optional<int64_t> seq,
                        Time arrived, Time now) {
  Stream& stream = streams_.at(stream_id);
  for (const FrameId older : std::deque(stream.frames)) outdate(frames_.at(older));

  Frame& frame = frames_[++last_id_];
  frame = {last_id_, stream_id, std::move(request), std::move(timestep), seq, {arrived}};
  frame.times = times_for(frame);
  // In a drag the next view is about to come, so refinement waits to see whether it does.
  const Duration since_last = stream.last_request ? arrived - *stream.last_request : Duration::max();
  const bool is_drag = since_last < kDragStep;
  frame.refine_at = arrived + (is_drag ? std::min(since_last * 3 / 2, (frame.times.finish - arrived) / 4) : 0s);
  stream.last_request = arrived;
  stream.frames.push_back(frame.id);
  start_if_due(frame, now);
}

// An outdated view that has begun and has shown nothing yet finishes its first picture, so that a dragging user sees
// pictures.
void Scheduler::outdate(Frame& frame) {
  if (frame.final_begun || (frame.work && !frame.work->has_floor())) return;
  if (!frame.started || frame.shown) return supersede(frame);
  frame.outdated = true;
  frame.refine_at.reset();
  if (!frame.work) return;
  frame.work->drop_refinement();
  post(frame);
}

void Scheduler::start_if_due(Frame& frame, Time now) {
  Stream& stream = streams_.at(frame.stream);
  // Waiting is safe only behind a picture that will come in time to stand in for this one. A long wait also passes the
  // moment to refuse, so it is for streams whose last view was well within what the fleet can do.
  const Frame& oldest = frames_.at(stream.frames.front());
  const Duration longest_wait = std::min((frame.times.finish - frame.times.arrived) / 4, stream.patience);
  const bool can_wait =
      oldest.id != frame.id && oldest.times.finish <= frame.times.finish && now - frame.times.arrived < longest_wait;
  // On a busy fleet or a slow link, a drag's pictures would crowd out everyone else's.
  const double backlog_s =
      std::max({fleet_.usual_backlog_s(), fleet_.usual_link_backlog_s(), to_seconds(sending_for(now))});
  const Duration step = std::max(kDragPictureStep, from_seconds(kDragStepsPerBacklog * backlog_s));
  const bool is_slow_picture = oldest.work && !oldest.work->has_floor() && stream.frames.size() == 2;
  if (can_wait && !is_slow_picture && (now < *stream.last_start + step || stream.frames.size() > 3)) return;
  frame.started = true;
  stream.last_start = now;
  host_.line_up(frame.id, frame.request.view, frame.timestep);
}

void Scheduler::lined_up(FrameId id, std::shared_ptr<const Lineup> lineup, Time now) {
  Frame* frame = find(id);
  if (!frame) return;
  const TimestepFacts& facts = *frame->timestep.facts;
  frame->subject = std::make_shared<const Subject>(facts.key, facts.geometry, frame->request.view, facts.content);
  frame->work = std::make_unique<FrameWork>(std::move(lineup), frame->timestep, frame->times, fleet_, policy_, totals_,
                                            seed_ + (id << 16),
                                            is_beyond_share(*frame) ? Priority::background : Priority::urgent);
  fleet_.note_arrival(pending_bytes(), now);
  const PassPlan floor = frame->work->plan_floor(now);
  if (!admit(*frame, floor, now)) return;
  const bool may_refine = frame->refine_at && now >= *frame->refine_at;
  if (may_refine && frame->work->start_one_pass(floor, frame->seq.has_value(), refinement_terms(*frame, now))) {
    frame->refine_at.reset();
  } else {
    frame->work->start_floor(floor, now);  // It leaves first, and the next tick plans the rest.
  }
  post(*frame);
}

// The floor must get through the holders and the link in, and its PNG, behind all the others, through the link out.
Duration Scheduler::time_needed(const Frame& frame, const PassPlan& floor, Time now) const {
  const double left_s = std::max(to_seconds(frame.times.finish - now), 1e-3);
  const bool is_urgent = frame.work->floor_priority() == Priority::urgent;
  const double wait_s =
      is_urgent ? fleet_.usual_urgent_backlog_s() : fleet_.backlog_s(Priority::background, left_s, now);
  const double busy = wait_s / (kBusyShareOfTime * left_s);
  double bytes_out = 0;
  for (const auto& [id, other] : frames_)
    bytes_out += other.work && due(other) <= due(frame) ? png_bytes(other.request.view) : 0;
  return from_seconds(
      std::max({std::lerp(kIdleMargin, kBusyMargin, std::min(busy, 1.0)) * to_seconds(floor.finish - now),
                kLinkMargin * (pending_bytes() + floor.bytes) / fleet_.link_bytes_per_s,
                kSendingMargin * to_seconds(sending_for(now)) + bytes_out / fleet_.link_bytes_per_s}));
}

Duration Scheduler::sending_for(Time now) const { return std::max(sent_by_, now) - now; }

bool Scheduler::admit(Frame& frame, const PassPlan& floor, Time now) {
  const Duration needed = time_needed(frame, floor, now);
  const Duration lacking = now + needed - frame.times.finish;
  Stream& stream = streams_.at(frame.stream);
  if (lacking > 0s && refuse(frame, lacking + needed / 2, now)) {
    stream.patience = 0s;
    return false;
  }
  // If it was too late to refuse this view, it will be for the next ones, and they had better wait to be superseded.
  stream.patience = lacking <= 0s && lacking + needed > 0s ? kTightWait : Duration::max();
  return true;
}

// Gives false, and does nothing, if a refusal would be late.
bool Scheduler::refuse(Frame& frame, Duration lacking, Time now) {
  FrameSink& sink = *streams_.at(frame.stream).sink;
  if (policy_.one_level || now + sink.time_to_drain() > frame.times.arrived + kLatestRefusal) return false;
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

bool Scheduler::is_beyond_share(const Frame& frame) const {
  const std::string& user = streams_.at(frame.stream).user;
  const auto competes = [&](const auto& entry) {
    const Frame& other = entry.second;
    return other.stream != frame.stream && other.work && other.work->floor_priority() == Priority::urgent &&
           streams_.at(other.stream).user == user;
  };
  return !user.empty() && std::ranges::count_if(frames_, competes) >= kInteractiveFramesPerUser;
}

RefinementTerms Scheduler::refinement_terms(const Frame& frame, Time now) const {
  const FrameRequest& request = frame.request;
  const bool is_background = request.full_detail || request.limit_ms > kLongestInteractiveMs ||
                             frame.work->floor_priority() == Priority::background;
  return {{is_background ? Priority::background : Priority::normal, now, frame.times.rescue},
          request.full_detail ? 0 : policy_.price_steepness,
          pending_bytes(),
          seed_ + (frame.id << 16),
          policy_.favour,
          frame.work->floor_priority() == Priority::background ? kSpareLinkPart : 1};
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
  if (now > std::exchange(ticked_, now) + kStall) woke_ = now;
  refuse_unranked(now);
  if (now >= sampled_ + 90ms) {
    sampled_ = now;
    fleet_.sample(pending_bytes(), now);
    // Refused frames teach nothing, so an estimate that refuses them all has to fade by itself.
    compose_s_per_megapixel_ -= 0.01 * std::max(compose_s_per_megapixel_ - kUsualComposeSPerMegapixel, 0.0);
  }
  for (auto& [id, frame] : frames_) {
    if (!frame.started) start_if_due(frame, now);
    if (!frame.work || frame.final_begun) continue;
    if (frame.refine_at && now >= *frame.refine_at) {
      frame.refine_at.reset();
      frame.work->start_refinement(refinement_terms(frame, now));
    }
    if (now > frame.times.rescue) frame.times.finish = std::min(frame.times.finish, latest_finish(frame));
    if (now < frame.times.finish) frame.work->tick(now, frame.times.finish);
    advance(frame, now);
  }
}

void Scheduler::advance(Frame& frame, Time now) {
  if (frame.final_begun) return;
  FrameWork& work = *frame.work;
  post(frame);
  const bool more_may_come = frame.refine_at || (work.is_refining() && !work.is_refinement_over());
  const bool is_over = work.is_refinement_whole() || (work.is_floor_over() && !more_may_come && !frame.outdated);
  if (is_over || now >= frame.times.finish) {
    frame.final_begun = now;
    compose(frame, work.best_picture(now), true);
    work.drop_all();
    post(frame);
  } else if (work.has_floor() && work.is_floor_over() && frame.seq && !frame.preview_begun &&
             (frame.outdated || sending_for(now) < kSharedSendTime)) {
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

void Scheduler::learn_compose_time(const View& view, Time begun, Time now) {
  if (begun < woke_ || now > ticked_ + kStall) return;
  const double sample = 1.3 * to_seconds(now - begun) / megapixels(view);
  compose_s_per_megapixel_ += (sample > compose_s_per_megapixel_ ? 0.5 : 0.02) * (sample - compose_s_per_megapixel_);
}

void Scheduler::composed(FrameId id, bool final, std::string png, Time now) {
  Frame* frame = find(id);
  if (!frame) return;
  learn_compose_time(frame->request.view, *(final ? frame->final_begun : frame->preview_begun), now);

  Stream& stream = streams_.at(frame->stream);
  while (stream.frames.front() != id) supersede(frames_.at(stream.frames.front()));
  frame->shown = true;
  sent_by_ = std::max(sent_by_, now) + from_seconds(png.size() / fleet_.link_bytes_per_s);
  stream.sink->frame(frame->seq, final, std::move(png));
  if (final) {
    end(*frame);
  } else if (frame->outdated) {
    supersede(*frame);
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
  std::erase(streams_.at(frame.stream).frames, frame.id);
  frames_.erase(FrameId{frame.id});
}

double Scheduler::pending_bytes() const {
  double bytes = 0;
  for (const auto& [id, frame] : frames_) bytes += frame.work ? frame.work->pending_bytes() : 0;
  return std::max(bytes, 0.0);
}

}  // namespace dlvr
