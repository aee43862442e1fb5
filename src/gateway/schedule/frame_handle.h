// One of a scheduler's frames, for code that gives it the pictures of other frames. Until Scheduler::ranked has been
// called for it, or `draw_on`, a frame orders nothing, but is delivered, superseded and timed like any other.
#pragma once

#include "gateway/schedule/scheduler.h"

namespace dlvr {

// What a frame needs to know of a picture to go on from it.
struct GivenPicture {
  Picture picture;  // Without its parts.
  Delivery::Source source;
  Duration composing{};
  ViewBias bias;

  bool has_full_detail() const { return !picture.manifest.limited_by; }
  bool is_last() const { return has_full_detail() || source.has_timeouts; }
};

// Any call that takes the time may end the frame, and then the handle is void.
class FrameHandle {
 public:
  // Nothing if it has ended.
  static std::optional<FrameHandle> of(Scheduler& scheduler, FrameId frame);
  // Call it after giving pictures.
  static void deliver(Scheduler& scheduler, Time now) { scheduler.deliver(now); }

  const FrameRequest& request() const { return frame_.request; }
  const ReadyTimestep& timestep() const { return frame_.timestep; }
  std::optional<int64_t> seq() const { return frame_.seq; }
  const FrameTimes& times() const { return frame_.times; }
  Time due() const { return scheduler_.delivery_.due(frame_.id); }  // At the client.
  // Is stopped when the frame ends. Any thread may ask it.
  std::stop_token ending() const { return frame_.ending.get_token(); }
  const std::string& user() const { return stream().user; }
  const ClientLink& link() const { return *stream().sink; }
  bool is_outdated() const { return scheduler_.is_outdated(frame_); }
  // Whether it may yet draw a better picture, with a whole share of the fleet.
  bool is_drawing() const;
  // Whether its sketch is being planned, so that it is about to draw or to be refused.
  bool is_applying() const { return frame_.applicant != nullptr; }
  // Whether any block in view has no holder left.
  bool has_lost_blocks(const Ranking& ranking) const;
  std::set<std::string> failed_holders() const;
  // Tells, whenever it is called, what keeps this frame from a better picture. It outlasts the handle.
  std::function<LimitedBy()> limit_on(const Picture& picture) const;

  // Reserves its place on the way out, or refuses it. Gives false if it has done that.
  bool keep_place(const RankedView& ranked_view, Time now);
  // Holders could not draw its view in this time. Refuses it, unless it has clearly more. Tells whether it has.
  bool refuse_unless_it_has_over(Duration time, Time now);
  // Makes this the PNG that it keeps, unless its way out does not allow that. None of its own may be in the making.
  // It then applies no longer.
  bool give(const GivenPicture& given, Png png, Time now);
  // Shows that PNG as a preview, and keeps time for a larger one.
  void expect_better(Time now);
  // Draws whatever is better than the picture that it has been given.
  void draw_on(std::shared_ptr<const RankedView> ranked_view, const GivenPicture& given, Time now);
  // As Scheduler::composed.
  GivenPicture composed(Picture picture, Png png, Time now);
  // Its work goes on for a stream that has no frames. Gives the frame, with no work, that takes its place.
  FrameId move_to(StreamId stream);
  // From now on it takes a picture at the deadline of each of these frames, and holders have until the last.
  void draw_for(const std::vector<FrameId>& followers, Time last_joined, Time now);

 private:
  FrameHandle(Scheduler& scheduler, Scheduler::Frame& frame) : scheduler_(scheduler), frame_(frame) {}
  Scheduler::Stream& stream() const { return scheduler_.streams_.at(frame_.stream); }

  Scheduler& scheduler_;
  Scheduler::Frame& frame_;
};

}  // namespace dlvr
