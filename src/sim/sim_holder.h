#pragma once

#include <unordered_set>

#include "queue/draw_queue.h"
#include "sim/world.h"

namespace dlvr {

class SimGateway;

// A holder's real queue, with modelled drawing, disk, link and faults.
class SimHolder {
 public:
  SimHolder(SimWorld& world, HolderId id, std::deque<SimGateway>& gateways);

  void take_order(Requester gateway, Order order, double bytes);
  void take_cancel(Requester gateway, FrameId frame, std::vector<TaskId> tasks);

  void start();
  void kill();
  void slow(double factor) { further_ = factor; }
  void stall(double seconds);
  void lose_copies() { lost_share_ = 0.3; }

  double busy_s() const { return busy_s_; }
  const DrawTotals& totals() const { return queue_.totals(); }

 private:
  // Happens unless the holder is killed first, and waits for the end of a stall.
  void at(Time when, std::function<void()> action);
  void tell_gateways(double delay_s, const std::function<void(SimGateway&)>& tell);
  double speed() const;
  void warm();
  void beat();
  void work();
  double draw(Slice& slice);
  double cold_bytes(const Subject& subject, const Task& task, bool keep);
  void answer();

  SimWorld& world_;
  const HolderId id_;
  std::deque<SimGateway>& gateways_;
  DrawQueue queue_{1};
  SimPipe in_, out_;
  std::unordered_set<uint64_t> cached_;
  double cached_bytes_ = 0, further_ = 1, lost_share_ = 0, busy_s_ = 0;
  uint64_t life_ = 0;  // Odd while it runs.
  bool working_ = false;
  Time stalled_until_, last_measured_;
};

}  // namespace dlvr
