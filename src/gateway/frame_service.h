#pragma once

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>

#include "gateway/link_probe.h"
#include "node/node.h"
#include "protocol/work_wire.h"
#include "schedule/scheduler.h"

namespace dlvr {

// Runs the scheduler on a gateway's real connections, clock and threads.
class FrameService : public FrameSource, private SchedulerHost {
 public:
  explicit FrameService(Node& node);

  std::unique_ptr<FrameStream> open(const std::string& user, FrameSink& sink) override;
  double link_bytes_per_s() const override { return scheduler_.fleet().link.bytes_per_s(); }

 private:
  class Stream;

  void line_up(FrameId frame, const View& view, const ReadyTimestep& timestep) override;
  void order(HolderId holder, const Order& order) override;
  void cancel(HolderId holder, FrameId frame, const std::vector<TaskId>& tasks) override;
  void compose(FrameId frame, Picture picture) override;

  void watch_fleet();
  void add_metrics(Metrics& metrics);
  void note_standing(const FleetMember& member);
  void take_report(const Connection& from, wire::Report report);
  Async<> line_up_when_connected(FrameId frame, View view, std::shared_ptr<const TimestepFacts> facts);
  Async<> keep_ticking();

  Node& node_;
  Fleet& fleet_;
  Scheduler scheduler_;
  LinkProbe link_probe_;
  std::map<HolderId, OrderEncoder> encoders_;
  std::map<HolderId, TransitMeter> transits_;
  asio::steady_timer tick_timer_;
  asio::thread_pool workers_;  // Its own, so that no upload stands before a frame.
};

}  // namespace dlvr
