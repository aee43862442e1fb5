// A gateway's frames, from request to ending. It does no I/O and reads no clock: events and the time come in, and its
// host does what it asks.
#pragma once

#include <deque>
#include <map>

#include "schedule/frame_work.h"
#include "schedule/frames.h"
#include "schedule/inlet.h"
#include "schedule/opening.h"
#include "schedule/outlet.h"
#include "schedule/stream_pace.h"

namespace dlvr {

// None of these may call back into the scheduler before it returns.
class SchedulerHost {
 public:
  virtual ~SchedulerHost() = default;
  // Answer with Scheduler::lined_up.
  virtual void line_up(FrameId frame, const View& view, const ReadyTimestep& timestep) = 0;
  virtual void order(HolderId holder, const Order& order) = 0;
  virtual void cancel(HolderId holder, FrameId frame, const std::vector<TaskId>& tasks) = 0;
  // Answer with Scheduler::composed.
  virtual void compose(FrameId frame, Picture picture) = 0;
};

using StreamId = uint64_t;

class Scheduler {
 public:
  // While there are frames, tick this often. Otherwise ten times a second will do.
  static constexpr Duration kTick = std::chrono::milliseconds(5);

  Scheduler(SchedulerHost& host, const SchedulePolicy& policy, uint64_t seed)
      : host_(host), policy_(policy), seed_(seed) {}

  FleetModel& fleet() { return fleet_; }
  const FleetModel& fleet() const { return fleet_; }
  const WorkTotals& totals() const { return totals_; }
  size_t frame_count() const { return frames_.size(); }
  // Null once the frame has ended.
  const View* view_of(FrameId frame) const;

  // See FrameSource and FrameStream.
  StreamId open(const std::string& user, FrameSink& sink, Time now);
  void close(StreamId stream);
  void request(StreamId stream, FrameRequest request, ReadyTimestep timestep, std::optional<int64_t> seq, Time arrived,
               Time now);

  void lined_up(FrameId frame, std::shared_ptr<const Lineup> lineup, Time now);
  // Its packed stripes must be well formed. Tell the link's model of it first.
  void take(HolderId holder, TaskResult result, Time now);
  // All that the holder was asked is lost. Update its standing first.
  void lose(HolderId holder, Time now);
  void composed(FrameId frame, bool final, std::string png, Time now);
  void tick(Time now);

 private:
  // With a longer limit, refinement goes to the background.
  static constexpr int kLongestInteractiveMs = 5000;

  struct Frame {
    FrameId id = 0;
    StreamId stream = 0;
    FrameRequest request;
    ReadyTimestep timestep;
    std::optional<int64_t> seq;
    FrameTimes times;
    Duration client_time{};               // For its PNG to cross the client's own link.
    std::optional<Time> refine_at;        // Until its refinement has been planned or dropped.
    std::optional<Time> promised_finish;  // Once admitted: the soonest that later frames may make it stop.
    bool started = false;                 // Otherwise it waits behind an older view's picture.
    bool outdated = false;                // A newer view has come, and this one only owes its floor.
    bool shown = false;
    std::optional<Time> preview_begun, final_begun;
    std::shared_ptr<const Subject> subject;
    std::unique_ptr<FrameWork> work;
  };

  struct Stream {
    std::string user;
    FrameSink* sink = nullptr;
    StreamPace pace;
    std::deque<FrameId> frames;   // The oldest first.
    Time sent_by;                 // When its last PNG will have crossed the gateway's link. A notice cannot pass it.
    double png_excess_bytes = 0;  // How far its recent PNGs were above the usual allowance.
  };

  Frame* find(FrameId frame);
  bool is_one_pass(const Frame& frame) const;
  void outdate(Frame& frame);
  void start_if_due(Frame& frame, Time now);
  bool are_others_about(StreamId own, Time now) const;
  bool is_beyond_share(const Frame& frame) const;
  uint64_t seed_for(const Frame& frame) const { return seed_ + (frame.id << 16); }
  Opener opener_for(const Frame& frame, Time now) const;
  void begin(Frame& frame, const Opener& opener, PassPlan floor, Time now);
  void advance(Frame& frame, Time now);
  void compose(Frame& frame, Picture picture, bool final);
  void deliver(Time now);
  void post(Frame& frame);
  void supersede(Frame& frame);
  void end(Frame& frame);

  // In admission.cpp.
  static Outlet::Ticket ticket_of(const Frame& frame);
  Time latest_finish(const Frame& frame) const;
  void ask_client_time(Frame& frame);
  bool shed(Frame& frame, Time now);
  Duration reserve_slot(const Frame& frame);
  bool admit(Frame& frame, Duration needed, Time now);
  bool refuse(Frame& frame, Duration lacking, Time now);
  void refuse_unranked(Time now);

  SchedulerHost& host_;
  const SchedulePolicy policy_;
  const uint64_t seed_;
  FleetModel fleet_;
  WorkTotals totals_;
  Inlet inlet_{fleet_};
  Outlet outlet_{fleet_};
  std::map<StreamId, Stream> streams_;
  std::map<FrameId, Frame> frames_;
  uint64_t last_id_ = 0;
  Time sampled_, ticked_;
};

}  // namespace dlvr
