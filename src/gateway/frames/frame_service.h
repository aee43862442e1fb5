#pragma once

#include <boost/asio/steady_timer.hpp>

#include "common/node/node.h"
#include "common/protocol/work_wire.h"
#include "gateway/frames/composer.h"
#include "gateway/frames/link_probe.h"
#include "gateway/frames/loan_desk.h"
#include "gateway/frames/order_pacer.h"
#include "gateway/frames/order_receipts.h"
#include "gateway/frames/reader_ahead.h"
#include "gateway/schedule/scheduler.h"
#include "gateway/sharing/shared_frames.h"

namespace dlvr {

// Runs the scheduler on a gateway's real connections, clock and threads.
class FrameService : public FrameSource, private SchedulerHost {
 public:
  explicit FrameService(Node& node);

  std::unique_ptr<FrameStream> open(const std::string& user, FrameSink& sink) override;
  double link_bytes_per_s() const override { return scheduler_.fleet().link.bytes_per_s(); }
  bool is_link_busy() const override {
    return scheduler_.fleet().link.is_full(Clock::now()) || scheduler_.pngs_sent_by() > Clock::now();
  }
  void find_timesteps_with(ReaderAhead::FindTimestep find) { reader_ahead_.find_timesteps_with(std::move(find)); }

 private:
  class Stream;

  // What lasts as long as one connection to a holder.
  struct Line {
    OrderEncoder encoder;
    TransitMeter transit;
    OrderReceipts receipts;
    std::vector<std::unique_ptr<Protobuf>> waiting;  // For a new holder's first dial to end.
  };

  // They are the frames' own, so that no upload stands before a frame.
  struct Workers {
    explicit Workers(asio::io_context& loop);

    DeadlinePool planners;  // They rank too.
    Composer composer;
  };

  void rank(FrameId frame, const View& view, const ReadyTimestep& timestep) override;
  void plan(FrameId frame, std::shared_ptr<Planning> planning) override;
  void order(HolderId holder, const Order& order) override;
  void cancel(HolderId holder, FrameId frame, const std::vector<TaskId>& tasks) override;
  void compose(FrameId frame, Picture picture) override;

  Workers& workers_for(const ReadyTimestep& timestep);
  void watch_fleet();
  void add_metrics(Metrics& metrics);
  void note_standing(const FleetMember& member);
  void take_news(const FleetMember& from, HolderNews& news);
  void take_result(const FleetMember& from, TaskResult result);
  template <class Message>
  void send(HolderId holder, const Message& message, size_t paced_bytes = 0);
  void write(HolderId holder, Connection& to, const Protobuf& message);
  void note_receipts(HolderId holder);
  void note_silences(Time now);
  void note_stall(Time now);
  void read_on();
  void tick();
  Async<> keep_ticking();

  Node& node_;
  Fleet& fleet_;
  Scheduler scheduler_;
  SharedFrames sharing_{scheduler_, static_cast<size_t>(node_.config().gateway.recent_frames_mb) << 20};
  LinkProbe link_probe_;
  LoanDesk loan_desk_{node_, scheduler_.fleet().loans};
  std::deque<Line> lines_;  // By HolderId.
  bool is_behind_ = false;  // The last tick could not judge up to its own time.
  Time stalled_;            // When it last found that answers might long have lain unread.
  Time silences_noted_, listening_since_;
  OrderPacer pacer_;
  Counter &results_, &result_bytes_;
  asio::steady_timer tick_timer_;
  // A job cannot be put down, and one for a huge timestep takes a tenth of a second. So those have threads apart.
  Workers workers_, workers_for_huge_;
  ReaderAhead reader_ahead_{node_.loop(), workers_.planners, scheduler_.fleet(),
                            std::bind_front(&FrameService::order, this)};
};

}  // namespace dlvr
