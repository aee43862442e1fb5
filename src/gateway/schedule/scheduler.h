// A gateway's frames, from request to ending. It does no I/O and reads no clock: events and the time come in, and its
// host does what it asks. docs/internals/refusals.md has the diagram of a frame's states.
#pragma once

#include <deque>
#include <map>
#include <stop_token>

#include "gateway/delivery/delivery.h"
#include "gateway/schedule/drag_pace.h"
#include "gateway/schedule/frame_work.h"
#include "gateway/schedule/frames.h"
#include "gateway/schedule/plan_queue.h"

namespace dlvr {

// None of these may call back into the scheduler before it returns.
class SchedulerHost {
 public:
  virtual ~SchedulerHost() = default;
  // Answer with Scheduler::ranked.
  virtual void rank(FrameId frame, const View& view, const ReadyTimestep& timestep) = 0;
  // Have it run, and answer with Scheduler::planned, even if the frame has ended.
  virtual void plan(FrameId frame, std::shared_ptr<Planning> planning) = 0;
  virtual void order(HolderId holder, const Order& order) = 0;
  virtual void cancel(HolderId holder, FrameId frame, const std::vector<TaskId>& tasks) = 0;
  // Answer with Scheduler::composed.
  virtual void compose(FrameId frame, Picture picture) = 0;
};

// Why a frame cannot have a whole picture in time.
struct Shortfall {
  enum Cause : uint8_t { gateway, holders, link, catalog };

  // It has had this long, and has no true picture to show.
  static Shortfall of_time_up(Cause cause, Duration age) { return {cause, age, age, true}; }

  Cause cause = holders;
  Duration lacking{}, needed{};  // Of its limit, and for its sketch. A forecast counts only if it lacks any.
  bool is_certain = false;       // Otherwise it is a forecast, and ends the frame only while a refusal is in time.
};

class Scheduler {
 public:
  // While there are frames, tick this often. Otherwise ten times a second will do.
  static constexpr Duration kTick = std::chrono::milliseconds(5);

  Scheduler(SchedulerHost& host, const SchedulePolicy& policy, uint64_t seed)
      : host_(host), policy_(policy), seed_(seed) {
    fleet_.tuning = policy.tuning;
  }

  FleetModel& fleet() { return fleet_; }
  const FleetModel& fleet() const { return fleet_; }
  const WorkTotals& totals() const { return totals_; }
  size_t frame_count() const { return frames_.size(); }
  Time pngs_sent_by() const { return delivery_.sent_by(); }
  bool has_ended(FrameId frame) const { return !frames_.contains(frame); }
  // Those that a task was ordered with. Nothing if its result would be ignored.
  std::optional<Size> rays_of(FrameId frame, TaskId task) const;

  // See FrameSource and FrameStream.
  StreamId open(const std::string& user, FrameSink& sink, Time now);
  void close(StreamId stream);
  void request(StreamId stream, FrameRequest request, ReadyTimestep timestep, std::optional<int64_t> seq, Time arrived,
               Time now);

  void ranked(FrameId frame, std::shared_ptr<const RankedView> ranked_view, Time now);
  void planned(FrameId frame, const Planning& planning, Time now);
  // Its packed stripes must be well formed. Tell the link's model of it first.
  void take(HolderId holder, TaskResult result, Time now);
  // All that the holder was asked is lost. Update its standing first.
  void lose(HolderId holder, Time now);
  void composed(FrameId frame, Png png, Time now);
  void tick(Time now);

 private:
  friend class FrameHandle;

  // On the gateway's link. A dearer picture is shown only as the first or the last.
  static constexpr Duration kCheapPreview = std::chrono::milliseconds(30);

  // Its sketch is drawn only to learn the size, and is refused unless that proves small enough.
  struct Trial {
    Time end;
    Duration lacking;  // For twice the size that was guessed.
  };
  struct Frame {
    FrameId id = 0;
    StreamId stream = 0;
    FrameRequest request;
    ReadyTimestep timestep;
    std::optional<int64_t> seq;
    FrameTimes times;
    Time not_before, refine_from;
    bool has_started = false;  // Until then it waits behind an older view of its stream, or for memory.
    bool is_shown = false;
    bool owes_preview = false;  // Unless the plan that is being made shows its PNG to be the last.
    bool is_forced = false;     // It lacked time, but its refusal would have been late.
    std::optional<Trial> trial;
    Delivery::Source composing;
    std::array<std::shared_ptr<const Subject>, kRayGrids> subjects;  // Of the grids that it has used.
    std::unique_ptr<FrameWork> applicant;                            // While its first sketch is planned.
    std::unique_ptr<FrameWork> work;                                 // Once it has been admitted.
    std::stop_source ending;                                         // Stops whatever other threads are doing for it.

    FrameWork* any_work() const { return work ? work.get() : applicant.get(); }
  };
  struct Stream {
    std::string user;
    FrameSink* sink = nullptr;
    DragPace pace;
    std::deque<FrameId> frames;  // The oldest first.
    FrameId newest = 0;          // The others are outdated, and only owe a first picture.
    Time answered;               // When it last got a picture or a refusal.
    Time last_superseded;        // When the newest request that ended so had arrived.
    View last_view;              // Of its last picture.
    ViewBias last_bias;
  };

  Frame* find(FrameId frame);
  bool is_outdated(const Frame& frame) const { return streams_.at(frame.stream).newest != frame.id; }
  // A picture can no longer be in time, but a notice can.
  bool is_last_moment(const Frame& frame, Time now) const {
    return now + Reserve::kSafety / 2 >= delivery_.due(frame.id);
  }
  void outdate(Frame& frame);
  void start_if_due(Frame& frame, Time now);
  FrameTerms terms_of(const Frame& frame, Style style) const;
  std::unique_ptr<FrameWork> make_work(Frame& frame, std::shared_ptr<const RankedView> ranked_view, Time now);
  void admit(Frame& frame, PassPlan sketch, Time now);
  void begin_pass(Frame& frame, PlanKind kind, PassPlan plan, Time now);
  void queue_plan(const Frame& frame);
  void begin_plans(Time now);
  void update_times(Frame& frame);
  void sample_load(Time now);
  void refine(Frame& frame, Time now);
  void advance(Frame& frame, Time now);
  void deliver(Time now);
  static const std::shared_ptr<const Subject>& subject_of(Frame& frame, RayGrid grid);
  void send_orders(Frame& frame);
  void supersede(Frame& frame);
  void end(Frame& frame);

  // These are in refusals.cpp.
  std::optional<Shortfall> shortfall_before_work(const Frame& frame, Time now) const;
  std::optional<Shortfall> shortfall_at_work(const Frame& frame, Time now) const;
  std::optional<Shortfall> shortfall_of_png(const Frame& frame, bool has_failed_trial, Time now) const;
  bool is_needless(const Frame& frame) const;
  // The only place that refuses a frame. Tells whether it has ended.
  bool ends_for(Frame& frame, const std::optional<Shortfall>& shortfall, Time now);

  SchedulerHost& host_;
  const SchedulePolicy policy_;
  const uint64_t seed_;
  FleetModel fleet_;
  WorkTotals totals_;
  Delivery delivery_{[this] { return fleet_.link.bytes_per_s(); }};
  PlanQueue plans_;
  std::map<StreamId, Stream> streams_;
  std::map<FrameId, Frame> frames_;
  uint64_t last_id_ = 0;
  Time sampled_;
  Time speeds_known_from_;  // Finer passes wait for it, for up to a third of their frames' time.
  Time abandoned_;          // When a user last left a frame that was under way.
};

}  // namespace dlvr
